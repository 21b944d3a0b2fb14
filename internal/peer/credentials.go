package peer

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

// credentials are a validator's certificate and key, and its cluster's authority.
// The files are read for each new connection, so renewing them needs no restart.
type credentials struct {
	files config.TLS

	mu       sync.Mutex
	texts    [3][]byte // of the files, as last read
	settings *tls.Config
	expiry   time.Time
}

// current returns settings that serve for both ends of a connection, and when they expire.
// Files that do not fit together, as while they are being replaced, leave the last good ones in use.
func (c *credentials) current() (*tls.Config, time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.reload(); err != nil {
		slog.Warn("going on with the old certificate", "error", err)
	}
	return c.settings, c.expiry
}

func (c *credentials) reload() error {
	var texts [3][]byte
	var errs [3]error
	for i, path := range []string{c.files.CertFile, c.files.KeyFile, c.files.CAFile} {
		texts[i], errs[i] = os.ReadFile(path)
	}
	if c.settings != nil && slices.EqualFunc(texts[:], c.texts[:], bytes.Equal) {
		return nil
	}
	if c.texts = texts; errors.Join(errs[:]...) != nil {
		return fmt.Errorf("tls: %w", errors.Join(errs[:]...))
	}
	own, err := tls.X509KeyPair(texts[0], texts[1])
	if err != nil {
		return fmt.Errorf("tls.cert_file and tls.key_file: %w", err)
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(texts[2]) {
		return fmt.Errorf("tls.ca_file: %s holds no PEM certificate", c.files.CAFile)
	}
	c.expiry = expiryOf(own.Leaf, authority)
	c.settings = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{own},
		RootCAs:      authority,
		ClientCAs:    authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
	return nil
}

// NewcomerName is the server name for which a machine asks that has no certificate yet. It reaches only [Transport.Newcomers].
const NewcomerName = "join.belay.invalid"

// forNewcomers returns settings that demand no certificate, and show the authority's, for a token to be held against.
func forNewcomers(settings *tls.Config) (*tls.Config, error) {
	own := settings.Certificates[0]
	chains, err := own.Leaf.Verify(x509.VerifyOptions{Roots: settings.RootCAs})
	if err != nil {
		return nil, err
	}
	own.Certificate = nil
	for _, c := range chains[0] {
		own.Certificate = append(own.Certificate, c.Raw)
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{own}, SessionTicketsDisabled: true}, nil
}

// expiryOf is when a certificate ends, or its authority if that is sooner.
func expiryOf(leaf *x509.Certificate, authority *x509.CertPool) time.Time {
	expiry := leaf.NotAfter
	if chains, err := leaf.Verify(x509.VerifyOptions{Roots: authority}); err == nil {
		for _, c := range chains[0] {
			if c.NotAfter.Before(expiry) {
				expiry = c.NotAfter
			}
		}
	}
	return expiry
}

// CertificateExpiry returns when peers will begin to refuse this validator. It is zero without TLS.
func (t *Transport) CertificateExpiry() (expiry time.Time) {
	if t.credentials != nil {
		_, expiry = t.credentials.current()
	}
	return expiry
}

// nameIn returns the validator's name in the certificate that a peer has shown.
func nameIn(state *tls.ConnectionState) string { return state.PeerCertificates[0].Subject.CommonName }

func (t *Transport) refuses(name string) bool { return slices.Contains(t.refused.Load(), name) }
