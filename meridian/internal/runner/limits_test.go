//go:build overload

// See ../fault/narrow_test.go for the tag.

package runner

import (
	"context"
	"testing"
	"time"
)

func TestACapHoldsANodeToItsCoresThroughARestart(t *testing.T) {
	n := spinningNode(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	restart := time.AfterFunc(time.Second, func() {
		revive, _ := n.kill()
		if err := revive(); err != nil {
			t.Error(err)
		}
	})
	defer restart.Stop()
	if _, err := n.capCPU(ctx, 0.25); err != nil {
		t.Fatal(err)
	}
	if got, err := n.current().Usage(); err != nil || got.CPU < 400*time.Millisecond || got.CPU > 600*time.Millisecond {
		t.Errorf("the node got %v of CPU in the 2 s after its restart (%v), want a quarter of that time", got.CPU, err)
	}
}
