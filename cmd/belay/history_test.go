package main

import (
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
	background(t, "serve", "--config", path)
	outcome{exitAttention, "THE ARCHIVE IS FAILING: listing the bucket"}.eventuallyOf(t, "status", "--config", path)
}
