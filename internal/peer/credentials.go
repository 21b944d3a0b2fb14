package peer

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/openfiles"
	"github.com/meridian-network/belay/internal/config"
)

// credentials are a validator's certificate and key, and its cluster's authority.
// The files are read for each new connection, so renewing them needs no restart.
type credentials struct {
	files config.TLS

	mu       sync.Mutex
	identity Identity
	texts    fileTexts // as last read
	settings *tls.Config
	expiry   time.Time
	// problem says why peers would refuse the files as they were last read, at readAt.
	problem error
	readAt  time.Time
}

// current returns settings that serve for both ends of a connection, and when they expire.
func (c *credentials) current() (*tls.Config, time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reload()
	return c.settings, c.expiry
}

// reload leaves the last good files in use while these do not fit together, as when they are being replaced, or while
// peers would refuse them. The connections that are open would hide that, until the next pause ended the quorum.
func (c *credentials) reload() {
	texts, err := readFiles(c.files)
	isNew := c.settings == nil || texts != c.texts
	mayHaveMended := c.problem != nil && time.Since(c.readAt) >= time.Second // A certificate may begin only now.
	if (!isNew && !mayHaveMended) || (c.settings != nil && openfiles.RanOut(err)) {
		return
	}
	if err == nil {
		err = c.take(texts)
	}
	if err != nil && isNew && c.settings != nil {
		slog.Warn("the certificate's files are faulty", "error", err)
	}
	c.texts, c.problem, c.readAt = texts, err, time.Now()
}

// take uses even a certificate that peers would refuse, if there is no better. A lone validator needs none.
func (c *credentials) take(texts fileTexts) error {
	settings, err := settingsIn(texts, c.files)
	if err != nil {
		return err
	}
	expiry, err := verify(settings, c.identity)
	if err != nil && c.settings != nil {
		if _, oldErr := verify(c.settings, c.identity); oldErr == nil {
			return fmt.Errorf("the earlier certificate stays in use, as peers would refuse the new one: %w", err)
		}
	}
	if c.settings, c.expiry = settings, expiry; err != nil {
		return fmt.Errorf("peers refuse the certificate: %w", err)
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

// KnownAs says what peers expect of this validator's certificate.
func (t *Transport) KnownAs(identity Identity) {
	if c := t.credentials; c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.identity = identity
		c.problem = c.take(c.texts)
	}
}

// CertificateProblem says what is wrong with the certificate's files, if anything is.
func (t *Transport) CertificateProblem() error {
	c := t.credentials
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reload()
	return c.problem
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
