package peer

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

// Identity is what peers expect of a validator's certificate. They may expect nothing of a part that is empty.
type Identity struct{ Name, Host string }

// CheckCertificate fails if peers would refuse some files' certificate now. Otherwise it returns when they will begin to.
func CheckCertificate(files config.TLS, of Identity) (expiry time.Time, err error) {
	texts, err := readFiles(files)
	if err != nil {
		return expiry, err
	}
	settings, err := settingsIn(texts, files)
	if err != nil {
		return expiry, err
	}
	return verify(settings, of)
}

// fileTexts are those of a certificate, its key and its authority.
type fileTexts [3]string

func readFiles(files config.TLS) (texts fileTexts, err error) {
	for i, path := range []string{files.CertFile, files.KeyFile, files.CAFile} {
		text, failure := os.ReadFile(path)
		texts[i], err = string(text), errors.Join(err, failure)
	}
	if err != nil {
		err = fmt.Errorf("tls: %w", err)
	}
	return texts, err
}

// settingsIn returns settings that serve for both ends of a connection.
func settingsIn(texts fileTexts, files config.TLS) (*tls.Config, error) {
	own, err := tls.X509KeyPair([]byte(texts[0]), []byte(texts[1]))
	if err != nil {
		return nil, fmt.Errorf("tls.cert_file and tls.key_file: %w", err)
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM([]byte(texts[2])) {
		return nil, fmt.Errorf("tls.ca_file: %s holds no PEM certificate", files.CAFile)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{own},
		RootCAs:      authority,
		ClientCAs:    authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}, nil
}

// verify judges a certificate as a peer with the same authority would, at either end of a connection.
// With an error, the expiry is only the certificate's own.
func verify(settings *tls.Config, of Identity) (expiry time.Time, err error) {
	own := settings.Certificates[0]
	options := x509.VerifyOptions{Roots: settings.RootCAs, Intermediates: x509.NewCertPool(), DNSName: of.Host}
	for _, der := range own.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return own.Leaf.NotAfter, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err = own.Leaf.Verify(options)
		if invalid, is := errors.AsType[x509.CertificateInvalidError](err); is && invalid.Reason == x509.IncompatibleUsage {
			err = errors.New("it must be for both servers and clients, as each validator is both")
		}
		if err != nil {
			return own.Leaf.NotAfter, err
		}
	}
	if name := own.Leaf.Subject.CommonName; of.Name != "" && name != of.Name {
		return own.Leaf.NotAfter, fmt.Errorf("its common name is %q, and peers refuse any but %q", name, of.Name)
	}
	for _, chain := range chains { // Any one will do for a peer, and each ends with the first of its certificates that does.
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry, nil
}
