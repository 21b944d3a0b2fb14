package ethrpc

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
)

func TestTheSpentRationsOfNodesThatHangDoNotStopTheOthersAgreeing(t *testing.T) {
	urls := []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3", "http://127.0.0.1:4", "http://127.0.0.1:5"}
	c := New(config.Chain{Nodes: urls}, slog.New(slog.DiscardHandler)) // It connects to none of them.
	defer c.Close()
	hanging := c.Nodes().Nodes[:2]
	for _, n := range hanging {
		n.heads.unanswered.Store(new(time.Now().Add(-time.Hour)))
	}
	got, err := c.Nodes().concur(t.Context(), func(_ context.Context, n *Node) (Header, error) {
		if slices.Contains(hanging, n) {
			return Header{}, ErrRationed
		}
		time.Sleep(20 * time.Millisecond) // A refusal needs no round trip, so it comes first.
		return Header{Number: 7}, nil
	})
	if err != nil || got.Number != 7 {
		t.Errorf("got block %d and %v", got.Number, err)
	}
}
