// Package store is the process of the validators' object store: a real S3 server, behind a delay.
package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

// The store's one bucket, and how to reach it. The keys guard nothing: a run belongs on a private network.
const (
	Bucket      = "history"
	Region      = "us-east-1"
	Credentials = "[default]\naws_access_key_id = " + accessKey + "\naws_secret_access_key = " + secretKey + "\n"

	accessKey, secretKey = "meridian", "meridian-secret"
)

// Options configures the store's process.
type Options struct {
	// Server is the program versitygw.
	Server string
	// Dir holds the server's log, and each object as a file.
	Dir    string
	Listen string
	// Delay passes before each request reaches the server.
	Delay time.Duration
}

// Objects returns the folder that has a store's objects, given the store's own.
func Objects(dir string) string { return filepath.Join(dir, "objects") }

// Run runs the store until ctx ends, and then returns nil. It listens only once the server does.
func Run(ctx context.Context, o Options) error {
	if err := os.MkdirAll(filepath.Join(Objects(o.Dir), Bucket), 0o755); err != nil {
		return err
	}
	socket := "@meridian-" + rand.Text()
	server, err := fault.Program{Path: o.Server, Log: filepath.Join(o.Dir, "server.log"), Args: []string{
		"--port", socket, "--access", accessKey, "--secret", secretKey, "--keep-alive", "--quiet", "--disable-acl",
		"posix", "--nometa", "--io-buffer-size", "16384", Objects(o.Dir),
	}}.Start()
	if err != nil {
		return err
	}
	defer server.Kill() //nolint:errcheck // It may have ended by itself.
	running, stop := context.WithCancelCause(ctx)
	go func() { stop(fmt.Errorf("the S3 server ended: %w", server.Wait())) }()
	if err := serve(running, o, socket); ctx.Err() == nil {
		return errors.Join(context.Cause(running), err)
	}
	return nil
}

func serve(ctx context.Context, o Options, socket string) error {
	probe, err := net.Dial("unix", socket)
	for ; err != nil; probe, err = net.Dial("unix", socket) {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return err
		}
	}
	_ = probe.Close()
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		client, err := listener.Accept()
		if err != nil {
			return err
		}
		go relay(client, socket, o.Delay)
	}
}

// relay passes bytes both ways. Those that the client sends first after a reply begin a request, and are held back.
func relay(client net.Conn, socket string, delay time.Duration) {
	defer client.Close()
	server, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	defer server.Close()
	var requesting atomic.Bool
	go func() {
		defer client.Close()
		pass(server, client, func() { requesting.Store(false) })
	}()
	pass(client, server, func() {
		if !requesting.Swap(true) {
			time.Sleep(delay)
		}
	})
}

// pass copies until either side fails, and calls first before each write.
func pass(from, to net.Conn, first func()) {
	for buffer := make([]byte, 16<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		first()
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
