package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/s3test"
)

func TestDoctorAndStatusSayWhenTheArchiveFails(t *testing.T) {
	t.Parallel()
	n, store := newNetwork(t), s3test.Start(t)
	path := n.shortFile(t)
	cfg := load(t, path)
	cfg.Archive = &store.Archive
	save(t, path, cfg)
	outcome{0, "ok archive " + store.Archive.URL + ": wrote, read, listed and deleted"}.of(t, "doctor", "-c", path)

	store.Kill()
	outcome{exitAttention, "failed archive cannot write"}.of(t, "doctor", "-c", path)
	served := launch(t, "serve", "--config", path)
	outcome{exitRetry, "waiting for the archive"}.eventuallyOf(t, "status", "--config", path)
	must(t, served.Process.Kill())
	served.wait()

	// The store now answers for the log's copy, which a start needs, and for nothing else.
	store.Restart()
	target, err := url.Parse(store.Archive.Endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.String(), "agreed-log") {
			proxy.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer front.Close()
	cfg.Archive = new(store.Archive)
	cfg.Archive.Endpoint = front.URL
	save(t, path, cfg)
	n.serve(t, "serve", "--config", path)
	outcome{exitAttention, "THE ARCHIVE IS FAILING: listing the bucket"}.eventuallyOf(t, "status", "--config", path)
}
