package chaintest

import (
	"sync"
	"testing"
)

// Stories add blocks while another goroutine keeps producing. A block that was replaced by chance would take its batch with it.
func TestBlocksThatAreAddedAtOnceReplaceNone(t *testing.T) {
	const adders, each = 4, 500
	c := New("S", 1, 1)
	var adding sync.WaitGroup
	for range adders {
		adding.Go(func() {
			for range each {
				c.Add()
			}
		})
	}
	if adding.Wait(); c.Head().Number != adders*each {
		t.Errorf("%d blocks were added, and the head is %v", adders*each, c.Head())
	}
}
