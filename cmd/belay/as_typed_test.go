package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/internal/provision"
)

func TestAListMayHaveSpacesAfterItsCommas(t *testing.T) {
	t.Parallel()
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	args := n.initArgs(dir)
	args[len(args)-1] = n.a.endpoint.URL + ", " + n.b.endpoint.URL
	outcome{0, "is ready"}.of(t, append(args, "--voter", "127.0.0.1, 127.0.0.2, 127.0.0.3")...)
	c := load(t, provision.ConfigPath(dir, "validator-0"))
	if got := c.Network.Chains[1].URLs(); len(got) != 1 || got[0] != n.b.endpoint.URL {
		t.Errorf("the second chain's nodes are %q", got)
	}
}

func TestASecretThatRootAddsBelongsToTheValidatorsUser(t *testing.T) {
	t.Parallel()
	const user = 4321
	dir := filepath.Join(t.TempDir(), "cluster")
	n, file := newNetwork(t), provision.ConfigPath(dir, "validator-0")
	outcome{0, "is ready"}.of(t, n.initArgs(dir)...)
	n.foundAndServe(t, file)
	if err := os.Chown(file, user, user); err != nil {
		t.Skip("it needs root:", err)
	}
	outcome{0, "NEW secret"}.of(t, "admins", "add", "on-call", "--role", "halt", "--config", file)
	info, err := os.Stat(filepath.Join(filepath.Dir(file), "admin-on-call.hex"))
	must(t, err)
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != user {
		t.Errorf("its owner is user %d", owner)
	}
}
