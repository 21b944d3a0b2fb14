package provision

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"time"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
)

const (
	caFile, caKeyFile = "ca.pem", "ca-key.pem"
	certFile, keyFile = "cert.pem", "key.pem"

	authorityYears, memberYears = 10, 2
)

// WriteSecret creates a file with a new JWT secret. It never replaces one.
func WriteSecret(path string) error { return durable.Create(path, newSecret()) }

func newSecret() []byte {
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // it cannot fail
	return []byte(hex.EncodeToString(secret[:]) + "\n")
}

func writeAuthority(dir, cluster string) error {
	template := certificate(cluster+" authority", authorityYears)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	key, err := writeKey(filepath.Join(dir, caKeyFile))
	if err != nil {
		return err
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	return durable.Create(filepath.Join(dir, caFile), certificatePEM(der))
}

// Authority signs members' certificates.
type Authority struct {
	pair tls.Certificate
	// certPath and keyPath are its files.
	certPath, keyPath string
}

func authorityIn(dir string) (*Authority, error) {
	return loadAuthority(filepath.Join(dir, caFile), filepath.Join(dir, caKeyFile))
}

// AuthorityBeside returns the authority that a validator trusts, if its key is in the same folder.
func AuthorityBeside(files *config.TLS) (*Authority, error) {
	if files == nil {
		return nil, errors.New("this cluster has no certificates, as its configuration has no `tls`")
	}
	keyPath := filepath.Join(filepath.Dir(files.CAFile), caKeyFile)
	a, err := loadAuthority(files.CAFile, keyPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("this validator lacks the authority's key. Use another voter, or copy %s from the folder that `belay init` made to %s",
			caKeyFile, keyPath)
	}
	return a, err
}

func loadAuthority(certPath, keyPath string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(certPath, keyPath)
	return &Authority{pair, certPath, keyPath}, err
}

// Certificate returns the authority's own.
func (a *Authority) Certificate() *x509.Certificate { return a.pair.Leaf }

// sign returns a certificate in DER.
func (a *Authority) sign(template *x509.Certificate, key crypto.PublicKey) ([]byte, error) {
	return x509.CreateCertificate(rand.Reader, template, a.pair.Leaf, key, a.pair.PrivateKey)
}

// writeCertificate gives a member a key, and a certificate for it.
func writeCertificate(clusterDir, memberDir string, m Member) error {
	authority, err := authorityIn(clusterDir)
	if err != nil {
		return err
	}
	key, err := writeKey(filepath.Join(memberDir, keyFile))
	if err != nil {
		return err
	}
	der, err := authority.sign(memberCertificate(m), key.Public())
	if err != nil {
		return err
	}
	return durable.Create(filepath.Join(memberDir, certFile), certificatePEM(der))
}

// memberCertificate serves for both ends of a connection.
func memberCertificate(m Member) *x509.Certificate {
	template := certificate(m.Name, memberYears)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if ip := net.ParseIP(m.Host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{m.Host}
	}
	return template
}

func certificate(name string, years int) *x509.Certificate {
	const clockError = 24 * time.Hour
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Now().Add(-clockError), NotAfter: time.Now().AddDate(years, 0, 0),
		BasicConstraintsValid: true,
	}
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// writeKey creates a file with a new key.
func writeKey(path string) (crypto.Signer, error) {
	key, text, err := newKey()
	if err != nil {
		return nil, err
	}
	return key, durable.Create(path, text)
}

func newKey() (key crypto.Signer, text []byte, err error) {
	if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// Reissue writes a new authority in dir, which must not exist, and a folder with a new key and certificate for each member.
func Reissue(dir, cluster string, members []Member) (err error) {
	if err := durable.Mkdir(dir); err != nil {
		return err
	}
	defer removeAfterError(dir, &err)
	if err := writeAuthority(dir, cluster); err != nil {
		return err
	}
	for _, m := range members {
		folder, shared := filepath.Join(dir, m.Name), []string{caFile}
		if m.Voter {
			shared = append(shared, caKeyFile)
		}
		if err := durable.Mkdir(folder); err != nil {
			return err
		}
		if err := errors.Join(copyFiles(dir, folder, shared...), writeCertificate(dir, folder, m)); err != nil {
			return err
		}
	}
	return nil
}
