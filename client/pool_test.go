package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestRequestsShareAnOpenConnectionWhileNoNewOneCanBeMade(t *testing.T) {
	var dials atomic.Int32
	dialling := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-dialling }))
	defer server.Close()
	v, err := newValidator(0, server.URL, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer v.pool.close()
	dial := v.pool.dial
	v.pool.dial = func(ctx context.Context) (net.Conn, error) {
		switch dials.Add(1) {
		case 1:
			return dial(ctx)
		case 2:
			close(dialling)
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	var requests sync.WaitGroup
	for range 8 {
		requests.Go(func() {
			if err := v.post(v.pool, time.Minute, nil, func([]byte) error { return nil }); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()
}

func TestAConnectionThatWasClosedWhileIdleFailsNoRequest(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	v, err := newValidator(0, server.URL, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer v.pool.close()
	for range 3 {
		if err := v.post(v.pool, time.Minute, nil, func([]byte) error { return nil }); err != nil {
			t.Fatal(err)
		}
		server.CloseClientConnections()
	}
}
