package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// invite returns the token in the command that a voter prints.
func (c *cluster) invite(voter string, args ...string) (token string) {
	c.t.Helper()
	eventually.Succeeds(c.t, func() error {
		said := saying(c.t, c.at(voter, append([]string{"members", "invite"}, args...)...)...)
		_, token, _ = strings.Cut(said, "belay join "+args[0]+" ")
		return expect(token != "", "invite said: %s", said)
	})
	return strings.Fields(token)[0]
}

func TestTwoCommandsReplaceALostVoterAndANewAuthorityTakesOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 3)
	c.start(c.voters...)
	awaitVoters(t, c.path("v1"), "v0 v1 v2", 3)
	c.kill("v2")
	dir, token := filepath.Join(c.dir, "v3"), c.invite("v1", "v3", loopback.Host(t), "--replace", "v2", "--disk-lost")
	outcome{exitUsage, "mistyped"}.of(t, "join", dir, token[:len(token)-5])
	outcome{exitUsage, "the folder first"}.of(t, "join", token, dir)

	outcome{0, "The folder is ready"}.of(t, "join", dir, token, "--no-serve", "--timeout", "2m")
	for _, secret := range []string{"key.pem", "ca-key.pem", "jwt.hex", "takeover.hex", "belay.yaml"} {
		info, err := os.Stat(filepath.Join(dir, secret))
		if must(t, err); info.Mode().Perm() != 0o600 {
			t.Errorf("%s has the mode %v", secret, info.Mode())
		}
	}
	must(t, os.Remove(c.path("v3"))) // as if it had been killed just before its last write
	c.running["v3"] = launch(t, "join", dir, token, "--timeout", "2m")
	awaitVoters(t, c.path("v0"), "v0 v1 v3", 3)
	outcome{exitFailed, "has been used already"}.of(t, "join", t.TempDir(), token)
	outcome{0, "Halt"}.eventuallyOf(t, c.at("v0", "halt", "--reason", "kept")...)
	outcome{0, "it was removed, and nothing waits for it"}.eventuallyOf(t, c.at("v0", "doctor")...)

	fresh, left := filepath.Join(t.TempDir(), "fresh"), []string{"v0", "v1", "v3"}
	outcome{0, filepath.Join(fresh, "v3")}.of(t, c.at("v0", "certs", "reissue", fresh)...)
	c.kill(left...)
	for _, name := range left {
		for _, file := range []string{"ca.pem", "ca-key.pem", "cert.pem", "key.pem"} {
			must(t, os.Rename(filepath.Join(fresh, name, file), c.file(name, file)))
		}
	}
	c.start(left[:2]...)
	c.running["v3"] = launch(t, "join", dir, token)
	awaitVoters(t, c.path("v3"), "v0 v1 v3", 3)
	c.awaitStatus("v3", func(s api.Status) bool { return len(s.Halts) > 0 })
}
