package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/test/eventually"
)

func (c *cluster) file(member, name string) string { return filepath.Join(c.dir, member, name) }

// certificate returns a member's, or with no member the authority's.
func (c *cluster) certificate(member string) tls.Certificate {
	cert, key := c.file(member, "cert.pem"), c.file(member, "key.pem")
	if member == "" {
		cert, key = c.file("", "ca.pem"), c.file("", "ca-key.pem")
	}
	pair, err := tls.LoadX509KeyPair(cert, key)
	must(c.t, err)
	return pair
}

// expire writes a certificate to some files as it would be near its end, or past it.
func (c *cluster) expire(member string, at time.Time, files ...string) {
	authority, leaf := c.certificate(""), c.certificate(member).Leaf
	leaf.NotAfter = at
	der, err := x509.CreateCertificate(rand.Reader, leaf, authority.Leaf, leaf.PublicKey, authority.PrivateKey)
	must(c.t, err)
	for _, file := range files {
		must(c.t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	}
}

func expiryMetric(at time.Time) string {
	return fmt.Sprint("belay_certificate_expiry_timestamp_seconds ", float64(at.Unix()))
}

func TestCertificatesAreRenewedAndTakenUpWithNoRestart(t *testing.T) {
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 2)
	for _, name := range c.voters { // With that key they would renew their own.
		must(t, os.Remove(c.file(name, "ca-key.pem")))
	}
	soon := time.Now().Add(time.Hour)
	c.expire("v0", time.Now().Add(-time.Hour), c.file("v0", "cert.pem"))
	c.expire("", soon, c.file("", "ca.pem"), c.file("v0", "ca.pem"), c.file("v1", "ca.pem"))
	c.start(c.voters...)
	eventually.Succeeds(t, func() error {
		return expect(strings.Contains(c.running["v1"].said.String(), "certificate has expired"), "v1 has not said what is wrong")
	})
	wantMetrics(t, c.path("v1"), expiryMetric(soon), "belay_ready 0") // its own is good, but not its authority's

	outcome{0, c.file("v1", "cert.pem") + " " + c.file("v1", "ca.pem")}.of(t, "certs", "renew", c.dir)
	for _, name := range c.voters {
		awaitVoters(t, c.path(name), "v0 v1", 2)
		renewed := c.certificate(name).Leaf.NotAfter
		if wantMetrics(t, c.path(name), expiryMetric(renewed)); time.Until(renewed) < 700*24*time.Hour {
			t.Errorf("%s has a certificate until %v", name, renewed)
		}
	}

	// Whoever holds v1's folder must not get v0's name renewed.
	c.expire("v0", soon, c.file("v1", "cert.pem"))
	outcome{exitFailed, "not a certificate that this authority gave it"}.of(t, "certs", "renew", c.dir, c.path("v1"))
	awaitVoters(t, c.path("v0"), "v0 v1", 2)
}

func TestAReaderCannotActAsAdminAndOnceRevokedIsRefused(t *testing.T) {
	n := newNetwork(t)
	c := newCluster(t, load(t, n.shortFile(t)).Network, 1)
	outcome{0, "belay serve"}.of(t, "init", "member", c.dir, "reader", c.host)
	c.start("v0", "reader")
	awaitVoters(t, c.path("reader"), "v0", 2)
	halt := begin(t, c.at("v0", "halt", "--reason", "by a voter")...).String()
	secret := c.file("", "jwt.hex")
	outcome{exitUsage, "has no admin secret"}.of(t, c.at("reader", "resume", halt)...)
	outcome{exitFailed, "credentials refused"}.of(t, c.at("reader", "resume", halt, "--jwt-secret", secret)...)

	// Whoever has taken the reader can give it a secret of their own. The voters still refuse.
	c.kill("reader")
	must(t, os.WriteFile(c.file("reader", "jwt.hex"), []byte(strings.Repeat("ab", 32)), 0o600))
	c.start("reader")
	awaitVoters(t, c.path("reader"), "v0", 2)
	for _, order := range []string{"resume " + halt, "halt --reason mischief", "keys issue thief", "members add reader", "members remove v0", "members revoke other"} {
		outcome{exitFailed, "reader is a reader, and only a voter may do this"}.of(t, c.at("reader", strings.Fields(order)...)...)
	}
	c.awaitHalts("reader", "by a voter")

	thief, err := peer.New("drill", load(t, c.path("reader")).TLS)
	must(t, err)
	voter := load(t, c.path("v0")).Listen.Peer
	_, err = thief.Dial(t.Context(), "v0", voter, "/mesh?to=v0&from=v1")
	must(t, expect(err != nil && strings.Contains(err.Error(), "401"), "taking another's name gave %v", err))
	wantStatus := func(want int) {
		t.Helper()
		response, err := thief.Client.Get(thief.URL(voter, "/log/status")) // both times on one connection
		must(t, err)
		defer response.Body.Close()
		must(t, expect(response.StatusCode == want, "the reader's certificate gets %s, want %d", response.Status, want))
	}
	wantStatus(http.StatusOK)
	outcome{0, "reader is refused from now on"}.of(t, c.at("v0", "members", "revoke", "reader")...)
	wantStatus(http.StatusForbidden)
	outcome{exitAttention, "NOT READY"}.eventuallyOf(t, c.at("reader", "members")...)

	c.kill("v0")
	c.start("v0")
	awaitVoters(t, c.path("v0"), "v0", 1)
	thief.Client.CloseIdleConnections()
	wantStatus(http.StatusForbidden)
}
