package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

const day = 24 * time.Hour

// issued is a certificate, with its key and all that it rests on but the root.
type issued struct {
	*x509.Certificate
	key  ed25519.PrivateKey
	text []byte
}

// issue makes a certificate for loopback, which signs itself if parent is nil.
func issue(parent *issued, name string, lasts time.Duration, edits ...func(*x509.Certificate)) *issued {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(lasts), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		BasicConstraintsValid: true, IsCA: strings.HasPrefix(name, "authority"),
	}
	for _, edit := range edits {
		edit(template)
	}
	if parent == nil {
		parent = &issued{Certificate: template, key: private}
	}
	der := must(x509.CreateCertificate(rand.Reader, template, parent.Certificate, public, parent.key))
	made := &issued{must(x509.ParseCertificate(der)), private, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})}
	if parent.Issuer.CommonName != parent.Subject.CommonName {
		made.text = append(made.text, parent.text...)
	}
	return made
}

func (c *issued) writeTo(t *testing.T, dir string, root *issued) *config.TLS {
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(c.key))})
	write := func(name string, text []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	return &config.TLS{CertFile: write("cert", c.text), KeyFile: write("key", key), CAFile: write("ca", root.text)}
}

var v0 = Identity{Name: "v0", Host: "127.0.0.1"}

func TestARenewalThatPeersWouldRefuseLeavesTheOldCertificateInUse(t *testing.T) {
	root := issue(nil, "authority", 900*day)
	forServers := func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} }
	for why, renewed := range map[string]*issued{
		"both servers and clients": issue(root, "v0", 90*day, forServers),
		"unknown authority":        issue(issue(nil, "authority of others", 900*day), "v0", 90*day),
		"has expired":              issue(root, "v0", -day),
		"its common name":          issue(root, "v1", 90*day),
		"IP SANs":                  issue(root, "v0", 90*day, func(c *x509.Certificate) { c.IPAddresses = nil }),
	} {
		dir := t.TempDir()
		transport := must(New("a", issue(root, "v0", 60*day).writeTo(t, dir, root)))
		transport.KnownAs(v0)
		addr, _ := serve(t.Context(), transport)
		files := renewed.writeTo(t, dir, root)
		if got, err := hello(transport, addr); got != "hello" {
			t.Errorf("%s: got %q, %v", why, got, err)
		}
		_, doctors := CheckCertificate(*files, v0)
		for _, err := range []error{transport.CertificateProblem(), doctors} {
			if err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("want %q in %v", why, err)
			}
		}
		good := issue(root, "v0", 90*day)
		if good.writeTo(t, dir, root); transport.CertificateProblem() != nil || !transport.CertificateExpiry().Equal(good.NotAfter) {
			t.Errorf("%s: a good one is not taken afterwards: %v", why, transport.CertificateProblem())
		}
	}
}

func TestACertificateIsTakenOnceItHasBegun(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		root := issue(nil, "authority", 900*day)
		old := issue(root, "v0", day)
		transport := must(New("a", old.writeTo(t, dir, root)))
		early := issue(root, "v0", 90*day, func(c *x509.Certificate) { c.NotBefore = time.Now().Add(time.Minute) })
		early.writeTo(t, dir, root)
		for _, want := range []*issued{old, early} {
			if got := transport.CertificateExpiry(); !got.Equal(want.NotAfter) {
				t.Errorf("the one in use ends at %v, and not %v", got, want.NotAfter)
			}
			time.Sleep(2 * time.Minute)
		}
	})
}

func TestACertificateEndsWithTheFirstOfThoseThatItRestsOn(t *testing.T) {
	for _, lasts := range [][3]time.Duration{{day, 90 * day, 60 * day}, {900 * day, day, 60 * day}, {900 * day, 90 * day, day}} {
		root := issue(nil, "authority", lasts[0])
		files := issue(issue(root, "authority between", lasts[1]), "v0", lasts[2]).writeTo(t, t.TempDir(), root)
		for _, expiry := range []time.Time{must(New("a", files)).CertificateExpiry(), must(CheckCertificate(*files, v0))} {
			if left := time.Until(expiry); left > day || left < day/2 {
				t.Errorf("of %v, %v is left", lasts, left)
			}
		}
	}
}
