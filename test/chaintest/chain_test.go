package chaintest

import (
	"sync"
	"testing"
)

// A story posts a batch while a goroutine keeps settlement producing. The two blocks must not be rivals.
func TestBlocksThatAreAddedAtOnceAreAllOnTheChain(t *testing.T) {
	const adders, each = 4, 500
	c := New("S", 900, 0)
	var adding sync.WaitGroup
	for range adders {
		adding.Go(func() {
			for range each {
				c.Add()
			}
		})
	}
	adding.Wait()
	if got := c.Head().Number; got != adders*each {
		t.Fatalf("%d blocks were added, and the chain has %d", adders*each, got)
	}
}
