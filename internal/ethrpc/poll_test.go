package ethrpc

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestAPollThatHangsEndsWithItsTimeoutOrItsContext(t *testing.T) {
	for want, timeout := range map[error]time.Duration{context.DeadlineExceeded: patience / 4, context.Canceled: time.Hour} {
		n := newNode(t)
		node := follow(t, "ws", n).Nodes().Nodes[0]
		answers := func() bool { _, err := node.Head(t.Context()); return err == nil }
		eventually(t, answers)
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		n.with(func() {
			n.tamper = func(string, []byte) []byte {
				if timeout == time.Hour {
					cancel()
				}
				return nil
			}
		})
		if _, err := node.Poll(ctx, timeout); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		n.with(func() { n.tamper = nil })
		eventually(t, answers)
	}
}
