package feed

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/test/eventually"
)

func TestFollowerSeesRewindsAcrossReconnects(t *testing.T) {
	plan := traffic.NewPlan(workload.Default(), time.Unix(10_000, 0))
	var feed Server
	server := httptest.NewServer(&feed)
	t.Cleanup(server.Close)
	follower := FollowChain(t.Context(), plan, 0, server.URL)
	move := func(number uint64, attempt int) *Branch {
		head := &Block{Block: plan.Describe(0, number, attempt, 1), Hash: common.Hash{byte(number), byte(attempt)}}
		feed.Move(head)
		eventually.Holds(t, "the follower has the head", func() bool { return follower.Branch().Head().Number == number })
		return follower.Branch()
	}
	move(2, 0)
	before := move(3, 0)
	server.CloseClientConnections()
	move(1, 0)
	after := move(2, 1)
	if len(after.RolledBack) != 2 || after.Highest != 3 || after.At(2).Hash != (common.Hash{2, 1}) || !after.Live {
		t.Errorf("after the rewind: %+v", after)
	}
	if before.At(2).Hash != (common.Hash{2, 0}) || len(before.RolledBack) != 0 {
		t.Errorf("an older view changed: %+v", before)
	}
}

func TestAges(t *testing.T) {
	w := workload.Default()
	w.Network.History.Span, w.Network.ExpiryWindow = time.Hour, 20*time.Minute
	const now = 10_000
	branch := FollowChain(t.Context(), traffic.NewPlan(w, time.Unix(now, 0)), 0, "").Branch()
	for _, c := range []struct {
		name             string
		age              Age
		at               uint64
		oldest, youngest uint64
	}{
		{"fresh", Fresh, now, 4, 0},
		{"minutes", Minutes, now, 600, 60},
		{"oldest that outlive the timeout", Oldest, now, 1194, 1190},
		{"no minutes yet", Minutes, now - 3598 + 30, 30, 26},
	} {
		blocks := branch.Aged(c.age, c.at, 6)
		if oldest, youngest := c.at-blocks[0].Timestamp, c.at-blocks[len(blocks)-1].Timestamp; oldest != c.oldest || youngest != c.youngest {
			t.Errorf("%s: ages %d to %d, want %d to %d", c.name, oldest, youngest, c.oldest, c.youngest)
		}
	}
}
