// Package loopback gives a test addresses that no other test has, in any process, even while nothing listens on them.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// Subnet returns the start of 254 addresses, such as "127.140.7.", which are the test's own until it ends.
// Chance alone is not enough: one run of the stories draws over a thousand times.
func Subnet(t testing.TB) string {
	t.Helper()
	return claim(t, draw)
}

func draw() string { return fmt.Sprintf("127.%d.%d.", 130+rand.N(60), rand.N(256)) }

// Host returns one such address.
func Host(t testing.TB) string {
	t.Helper()
	return Subnet(t) + "1"
}

// claim draws subnets until one is free. A test owns a subnet while it listens on one port of it.
func claim(t testing.TB, draw func() string) string {
	t.Helper()
	var err error
	for range 100 {
		var lock net.Listener
		subnet := draw()
		if lock, err = net.Listen("tcp", subnet+"254:19649"); err == nil {
			t.Cleanup(func() { _ = lock.Close() })
			return subnet
		}
	}
	t.Fatalf("no subnet is free: %v", err)
	return ""
}
