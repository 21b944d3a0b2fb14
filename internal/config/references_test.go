package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// fileWithSecrets writes a configuration whose every secret has SECRET or 5ec in it, and is given by a reference.
func fileWithSecrets(t *testing.T) string {
	t.Setenv("PROVIDER_KEY", "SECRET-1")
	t.Setenv("ADMIN_SECRET", strings.Repeat("5ec0", 16))
	text := strings.NewReplacer("l1:8546", "l1:8546/${PROVIDER_KEY}", "http://l2:8545", "${file:url}").Replace(shortest)
	dir := t.TempDir()
	for name, text := range map[string]string{
		"belay.yaml": text + "jwt_secret: ${ADMIN_SECRET}\n", "url": "http://l2:8545/SECRET-2\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "belay.yaml")
}

func TestSecretsComeFromTheEnvironmentOrFilesAndAreNotWrittenBack(t *testing.T) {
	path := fileWithSecrets(t)
	c, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	secret, err := c.MainAdmin().ReadSecret()
	urls := c.Network.Settlement.Nodes[0] + " " + c.Network.Chains[0].Nodes[0]
	if err != nil || secret[0] != 0x5e || urls != "ws://l1:8546/SECRET-1 http://l2:8545/SECRET-2" {
		t.Errorf("got %s and %x: %v", urls, secret, err)
	}
	marshalled, _ := c.Marshal()
	if text := string(marshalled); strings.Contains(text, "SECRET-") || strings.Contains(text, "5ec") || !strings.Contains(text, "${file:url}") {
		t.Errorf("a secret is written, or its reference is not:\n%s", text)
	}
}

func TestAMissingSecretIsNamedAndKeepsNobodyFromHalting(t *testing.T) {
	path := fileWithSecrets(t)
	t.Setenv("PROVIDER_KEY", "")
	const want = "network.settlement.rpc: the environment has no value for PROVIDER_KEY"
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v", err)
	}
	if c, err := LoadAccess(path); err != nil || c.JWTSecret.Bytes()[0] != 0x5e || c.Listen.Admin == "" {
		t.Errorf("got %+v, %v", c, err)
	}
}

// A file that did not load would leave every credential in force.
func TestDeletingTheFileThatACredentialRefersToRevokesIt(t *testing.T) {
	dir := t.TempDir()
	text := []byte(shortest + "admins: [{name: on-call, role: halt, secret: '${file:secret}'}]\n")
	read := func() ([32]byte, error) {
		c, err := Parse(text, dir)
		if err != nil {
			t.Fatal(err)
		}
		return c.Admins[0].ReadSecret()
	}
	if secret, err := read(); err == nil {
		t.Errorf("with no file, the secret is %x", secret)
	}
	if err := os.WriteFile(filepath.Join(dir, "secret"), []byte(strings.Repeat("5e", 32)+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if secret, err := read(); err != nil || secret[0] != 0x5e {
		t.Errorf("got %x, %v", secret, err)
	}
}
