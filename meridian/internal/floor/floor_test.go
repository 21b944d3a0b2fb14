package floor

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func TestAPushNeedsAMajority(t *testing.T) {
	for up, pushes := range map[int]bool{3: true, 2: true, 1: false} {
		var listeners []net.Listener
		var addrs []string
		for range 3 {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			listeners, addrs = append(listeners, listener), append(addrs, listener.Addr().String())
		}
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		for i, listener := range listeners {
			if i >= up {
				_ = listener.Close()
				continue
			}
			path := filepath.Join(t.TempDir(), "floor")
			serving.Go(func() {
				if err := Serve(ctx, listener, path, slices.Delete(slices.Clone(addrs), i, i+1)); err != nil {
					t.Error(err)
				}
			})
		}
		link := Link{Addr: addrs[0]}
		if _, err := link.Time(); (err == nil) != pushes {
			t.Errorf("with %d of 3 relays up: error %v", up, err)
		}
		link.Close()
		stop()
		serving.Wait()
	}
}
