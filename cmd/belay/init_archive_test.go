package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/s3test"
)

// initWithArchive is [network.initArgs] without --no-archive.
func (n network) initWithArchive(dir string, more ...string) []string {
	args := slices.DeleteFunc(n.initArgs(dir), func(arg string) bool { return arg == "--no-archive" })
	return append(args, more...)
}

func TestInitDemandsAnArchiveOrTheWordThatThereIsNone(t *testing.T) {
	t.Parallel()
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	for flags, want := range map[string]string{
		"":                                      "give --archive s3://BUCKET/PREFIX, or --no-archive",
		"--archive-region us-east-1":            "give --archive s3://BUCKET/PREFIX, or --no-archive",
		"--archive s3://b --no-archive":         "but not both",
		"--archive bucket":                      "archive.url: want a URL",
		"--archive s3://b --archive-endpoint x": "archive.endpoint: want a URL",

		"--archive s3://b --archive-credentials missing": "missing: no such file",
		"--archive s3://b --archive-credentials .":       "is a directory",
	} {
		outcome{exitUsage, want}.of(t, n.initWithArchive(dir, strings.Fields(flags)...)...)
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("a refused init has written files")
	}
}

func TestAClusterFromInitKeepsAHaltThatCameAfterItsBackup(t *testing.T) {
	t.Parallel()
	n, dir, archive := newNetwork(t), filepath.Join(t.TempDir(), "cluster"), s3test.Start(t).Archive
	outcome{0, "is ready"}.of(t, n.initWithArchive(dir, "--voter", loopback.Host(t), "--archive", archive.URL,
		"--archive-endpoint", archive.Endpoint, "--archive-region", archive.Region, "--archive-credentials", archive.CredentialsFile)...)
	path, backup := provision.ConfigPath(dir, "validator-0"), filepath.Join(t.TempDir(), "backup")
	served := launch(t, "serve", "--config", path)
	outcome{0, ""}.eventuallyOf(t, "backup", backup, "--config", path)
	outcome{0, ""}.eventuallyOf(t, "halt", "--reason", "after the backup", "--config", path)
	must(t, served.Process.Kill())
	served.wait()

	must(t, os.RemoveAll(load(t, path).DataDir))
	outcome{0, ""}.of(t, "restore", backup, "--config", path)
	n.serve(t, "serve", "--config", path)
	outcome{0, "after the backup"}.eventuallyOf(t, "halts", "--config", path)

	outcome{0, "belay serve"}.of(t, "init", "member", dir, "reader", loopback.Host(t))
	if got := load(t, provision.ConfigPath(dir, "reader")).Archive; got == nil || *got != archive {
		t.Errorf("a later member's archive is %+v", got)
	}
}
