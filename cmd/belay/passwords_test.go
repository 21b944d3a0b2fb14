package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoErrorShowsAPassword(t *testing.T) {
	const url, inbox = "http://user:hunter2@127.0.0.1:1/", "0x0000000000000000000000000000000000000001"
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "belay.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	chain := "network:\n  chains:\n    - rpc: " + url + "key-hunter2\n"
	for _, args := range [][]string{
		{"init", t.TempDir() + "/new", "--no-archive", "--settlement", url, "--inbox", inbox, "--chain", url},
		{"init", t.TempDir() + "/new", "--no-archive", "--settlement", "htp://user:hunter2@host", "--inbox", inbox, "--chain", url},
		{"init", t.TempDir() + "/new", "--no-archive", "--settlement", "http://user:hunter2/%@host", "--inbox", inbox, "--chain", url},
		{"init", t.TempDir() + "/new", "--no-archive", "--settlement", url, "--inbox", url, "--chain", url},
		{"init", t.TempDir() + "/new", "--archive", url, "--settlement", url, "--inbox", inbox, "--chain", url},
		{"chains", "add", url, "--timeout", "1s", "--jwt-secret", file(strings.Repeat("5e", 32))},
		{"status", "--rpc", "htp://user:hunter2@host"},
		{"serve", "--config", file(chain + "      unclosed: [\n")},
		{"serve", "--config", file(chain + "      unknown: 1\n")},
		{"doctor", "--config", file("network:\n  expiry_window: " + url + "\n")},
	} {
		if p := launch(t, args...); p.wait() == 0 || strings.Contains(p.said.String(), "hunter2") {
			t.Errorf("belay %v said:\n%s", args, p.said.String())
		}
	}
}

func TestAnAddedChainsSecretsAreNeitherPrintedNorRecorded(t *testing.T) {
	t.Parallel()
	v, added := newLone(t), newChain(t, 903)
	v.finalizeRounds(2, v.a, v.b)
	v.awaitFinal(v.a, v.b)
	withPassword := func(password string) string {
		return strings.Replace(added.Serve(t).URL, "://", "://me:"+password+"@", 1)
	}
	must(t, os.WriteFile(filepath.Join(filepath.Dir(v.path), "password"), []byte("hunter2\n"), 0o600))
	add := launch(t, "chains", "add", withPassword("hunter2"), withPassword("${file:password}"), "--config", v.path)
	must(t, outcome{0, "me:${file:password}@"}.mismatchOf(add))
	acts := launch(t, "acts", "--config", v.path)
	must(t, outcome{0, `addChain {`}.mismatchOf(acts))
	for _, p := range []*process{add, acts, v.process} {
		if strings.Contains(p.said.String(), "hunter2") {
			t.Errorf("belay %s said: %s", p.Args[1], p.said.String())
		}
	}
}
