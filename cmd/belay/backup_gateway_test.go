package main

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// anySecret returns the file of an admin secret, for a server that asks for none.
func anySecret(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "jwt.hex")
	must(t, os.WriteFile(path, bytes.Repeat([]byte("ab"), 32), 0o600))
	return path
}

func zipped(t *testing.T, header gzip.Header, text string) string {
	var all strings.Builder
	member := gzip.NewWriter(&all)
	member.Header = header
	_, err := io.WriteString(member, text)
	must(t, err)
	must(t, member.Close())
	return all.String()
}

func TestOnlyAWholeBackupReplacesTheLastOne(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "belay.backup")
	whole := zipped(t, gzip.Header{}, `{"Format": 2, "Cluster": "one", "Histories": [1]}`)
	replies := map[string]string{
		"page":        "<html>Please sign in.</html>",
		"empty":       "",
		"zipped-page": zipped(t, gzip.Header{}, "<html>Please sign in.</html>"),
		"cut-log":     whole[:len(whole)-1],
		"cut-block":   whole + zipped(t, gzip.Header{Extra: []byte("the first piece of a block")}, ""),
		"whole":       whole,
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if reply, known := replies[strings.Split(r.URL.Path, "/")[1]]; known {
			_, _ = io.WriteString(w, reply)
		} else {
			http.Redirect(w, r, "/whole/backup", http.StatusFound)
		}
	}))
	defer gateway.Close()
	backUp := func(from string, want outcome, holds string) {
		t.Helper()
		must(t, os.WriteFile(file, []byte("the last backup"), 0o600))
		if err := want.mismatch(t, []string{"backup", file, "--admin", gateway.URL + "/" + from, "--jwt-secret", anySecret(t)}); err != nil {
			t.Error(err)
		}
		if held, err := os.ReadFile(file); err != nil || string(held) != holds {
			t.Errorf("after %s the file holds %q, with error %v", from, held, err)
		}
	}
	for _, from := range []string{"page", "empty", "zipped-page", "cut-log"} {
		backUp(from, outcome{exitFailed, "whole backup"}, "the last backup")
	}
	backUp("cut-block", outcome{exitFailed, "cut off"}, "the last backup")
	backUp("redirect", outcome{exitFailed, "HTTP 302"}, "the last backup")
	backUp("whole", outcome{0, "The backup is in"}, whole)
}

func TestNoCommandGoesThroughAProxy(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || r.Header.Get("X-Key") == "secret" {
			asked.Add(1)
		}
		w.WriteHeader(http.StatusTeapot)
	}))
	defer server.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the proxy got %s %s", r.Method, r.RequestURI)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	// Go sends nothing for 127.0.0.1 to a proxy. This address is the same machine's, and is not exempt.
	address := strings.Replace(server.Listener.Addr().String(), "127.0.0.1", "0.0.0.0", 1)
	initAt := func(node string) []string {
		const inbox = "0x00000000000000000000000000000000000000ff"
		return []string{"init", filepath.Join(t.TempDir(), "c"), "--no-archive", "--settlement", node, "--inbox", inbox, "--chain", node}
	}
	for _, args := range [][]string{
		{"backup", filepath.Join(t.TempDir(), "belay.backup"), "--admin", "http://" + address, "--jwt-secret", anySecret(t)},
		initAt("http://" + address + "#X-Key=secret"),
		initAt("ws://" + address),
	} {
		before := asked.Load()
		p := launchWith(t, []string{"HTTP_PROXY=" + proxy.URL}, args...)
		if p.wait(); asked.Load() == before {
			t.Errorf("belay %v did not reach the server, and said:\n%s", args, p.said.String())
		}
	}
}
