package main

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/internal/config"
)

// serveHTTPS gives a validator's listeners a certificate for example.com, which does not name their address.
func serveHTTPS(t *testing.T, path string) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	pair, cfg, dir := donor.TLS.Certificates[0], load(t, path), filepath.Dir(path)
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	must(t, errors.Join(err,
		os.WriteFile(filepath.Join(dir, "https.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600),
		os.WriteFile(filepath.Join(dir, "https.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)))
	cfg.Listen.TLS = &config.ListenTLS{CertFile: "https.pem", KeyFile: "https.key"}
	save(t, path, cfg)
}

func TestAnOperatorManagesKeysOverHTTPS(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	serveHTTPS(t, path)
	with := func(args ...string) []string { return append(args, "--config", path) }
	background(t, with("serve")...)
	outcome{0, "NAME OF ISSUED REVOKED"}.eventuallyOf(t, with("keys", "list")...)
	outcome{0, "validator-0"}.of(t, with("members")...)
	outcome{0, "will not be shown again. belay_"}.of(t, with("keys", "issue", "one", "--chain", "901")...)
	outcome{exitFailed, `a key named "one" is in force`}.of(t, with("keys", "issue", "one")...)
	outcome{exitFailed, "no chain 77"}.of(t, with("keys", "issue", "two", "--chain", "77")...)
	outcome{0, "one chain 901's sequencer"}.of(t, with("keys", "list")...)
	outcome{exitFailed, `no key is named "eno"`}.of(t, with("keys", "revoke", "eno")...)
	outcome{0, "revoked on every validator"}.of(t, with("keys", "revoke", "one")...)
	outcome{0, `"revoked":{"by":`}.of(t, with("keys", "list", "--json")...)
	outcome{exitFailed, "certificate"}.of(t, "halts", "--rpc", "https://"+load(t, path).Listen.RPC)
}
