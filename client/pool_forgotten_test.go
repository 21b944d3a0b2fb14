package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/fakeclock"
)

func TestOneTimeoutIsEnoughToLeaveConnectionsThatANATHasForgotten(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var forgettings atomic.Int32
		serve := func(conn net.Conn) {
			defer conn.Close()
			for in, born := bufio.NewReader(conn), forgettings.Load(); ; {
				if _, err := http.ReadRequest(in); err != nil {
					return
				}
				if time.Sleep(time.Second); forgettings.Load() == born {
					_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
				}
			}
		}
		var running sync.WaitGroup
		defer running.Wait()
		v, err := newValidator(0, "http://validator:9650", Options{Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			running.Go(func() { serve(far) })
			return near, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer v.pool.close()
		ask := func() error { return v.post(v.pool, 2*time.Second, nil, func([]byte) error { return nil }) }
		for range 20 {
			running.Go(func() { _ = ask() })
		}
		if time.Sleep(10 * time.Second); len(v.pool.idle) < 20 {
			t.Fatalf("only %d connections are idle", len(v.pool.idle))
		}
		forgettings.Add(1)
		if ask() == nil {
			t.Fatal("a forgotten connection brought a reply")
		}
		if err := ask(); err != nil {
			t.Errorf("the next request failed too: %v", err)
		}
	})
}
