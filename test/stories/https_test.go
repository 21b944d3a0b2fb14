package stories

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
)

// certify gives the validator's listeners a new certificate, and returns what trusts that one alone.
func (v *node) certify() *tls.Config {
	host, _, _ := net.SplitHostPort(v.config.Listen.RPC)
	public, private, err1 := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(host)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err2 := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, err3 := x509.MarshalPKCS8PrivateKey(private)
	dir, text := filepath.Dir(v.configPath), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	files := &config.ListenTLS{CertFile: filepath.Join(dir, "https.pem"), KeyFile: filepath.Join(dir, "https.key")}
	must(v.t, errors.Join(err1, err2, err3, os.WriteFile(files.CertFile, text, 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)))
	v.config.Listen.TLS = files
	trusted := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
	trusted.RootCAs.AppendCertsFromPEM(text)
	return trusted
}

func TestBothListenersServeHTTPSAndTakeARenewedCertificate(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	connect := func(trusted *tls.Config) {
		secret, err1 := client.ReadSecret(v.config.JWTSecretFile)
		public, err2 := client.New([]string{"https://" + v.config.Listen.RPC}, client.Options{Timeout: patience, TLS: trusted})
		admin, err3 := client.NewAdminTLS([]string{"https://" + v.config.Listen.Admin}, secret, trusted)
		must(t, errors.Join(err1, err2, err3))
		t.Cleanup(public.Close)
		t.Cleanup(admin.Close)
		v.client, v.admin = public, admin
	}
	plain := v.client
	connect(v.certify())
	v.start()
	source, consumer := n.pair()
	v.says(consumer.Message(0), "valid cross-unsafe")
	n.A.Move(source.Parent.Child(emit("rival")))
	ctx, heard := context.WithTimeout(t.Context(), patience)
	if err := v.client.FollowNotices(ctx, 0, func(api.Notice) { heard() }); !errors.Is(err, context.Canceled) {
		t.Errorf("following notices: %v", err)
	}
	if _, err := plain.Node(t.Context()); err == nil {
		t.Error("a request in the clear was answered")
	}

	connect(v.certify())
	v.ready()
	v.resume(v.halt("over TLS"))
	connect(nil)
	if _, err := v.client.Node(t.Context()); err == nil {
		t.Error("a certificate that nobody vouches for was trusted")
	}
}
