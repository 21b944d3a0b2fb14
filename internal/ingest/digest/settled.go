package digest

import (
	"slices"
	"sort"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// maxSettledTimes bounds the heads that are remembered. An older block is then taken for as new as the oldest of them.
const maxSettledTimes = 1024

// settledTimes says since when settlement's blocks have been agreed. A posted block has existed since its batch was,
// however long it then waits for its place on the branch. So batches that wait behind each other share one wait for the nodes.
type settledTimes struct {
	// heads are on settlement's branch as of revision, the oldest first.
	heads    []settledHead
	revision uint64
}

type settledHead struct {
	api.Block
	seen time.Time
}

func (s *settledTimes) follow(state *safety.State, now time.Time) {
	head, final, revision := state.SettlementHeads()
	stands := func(b api.Block) bool {
		return b.Number >= final.Number && b.Number <= head.Number && state.SettlementAt(b.Number) == b
	}
	for revision != s.revision && len(s.heads) > 0 && !stands(s.heads[len(s.heads)-1].Block) {
		s.heads = s.heads[:len(s.heads)-1]
	}
	if s.revision = revision; len(s.heads) == 0 || s.heads[len(s.heads)-1].Block != head {
		s.heads = append(slices.Delete(s.heads, 0, max(0, len(s.heads)+1-maxSettledTimes)), settledHead{head, now})
	}
}

// by returns a time by which a block of settlement's branch had been agreed. It is zero for the zero block.
func (s settledTimes) by(b api.Block) time.Time {
	k := sort.Search(len(s.heads), func(k int) bool { return s.heads[k].Number >= b.Number })
	if b == (api.Block{}) || k == len(s.heads) {
		return time.Time{}
	}
	return s.heads[k].seen
}
