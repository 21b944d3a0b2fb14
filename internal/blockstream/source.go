package blockstream

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/message"
)

// fetchedAtOnce is how many final blocks are asked for when the index lacks one. It usually lacks the next ones too.
const fetchedAtOnce = 32

// Source serves the streams of blocks at one validator.
type Source struct {
	Replica *cluster.Replica
	Quorum  *quorum.Access
	Checker *check.Checker
	// AwaitNotice waits until a notice may be told.
	AwaitNotice func(ctx context.Context, number uint64) error

	mu    sync.Mutex
	feeds map[topic]*feed
}

// topic names a stream.
type topic struct {
	chain message.ChainID
	level api.Level
}

// Blocks returns the first events after a cursor, as of now.
func (s *Source) Blocks(ctx context.Context, r api.BlocksRequest) ([]api.BlockEvent, error) {
	view, err := s.look(ctx, topic{r.ChainID, r.MinLevel}, time.Now())
	if err != nil {
		return nil, err
	}
	return s.eventsIn(ctx, view, r.After)
}

// eventsIn is [View.Events], but holds back an undo until the client could read its notice.
func (s *Source) eventsIn(ctx context.Context, view *View, after api.Block) ([]api.BlockEvent, error) {
	events, err := view.Events(after)
	for _, event := range events {
		if err := s.AwaitNotice(ctx, uint64(event.Notice)); err != nil {
			return nil, err
		}
	}
	return events, err
}

// look makes a view for those who had asked by some time.
func (s *Source) look(ctx context.Context, t topic, asOf time.Time) (view *View, err error) {
	if !s.Checker.InquirePassively(ctx, asOf, func(e *check.Evidence) { view, err = viewOf(e, t) }) {
		return nil, s.Quorum.ErrUnconfirmed()
	}
	return view, err
}

func viewOf(e *check.Evidence, t topic) (*View, error) {
	i, err := quorum.IndexOf(e.State, t.chain)
	if err != nil {
		return nil, err
	}
	view := &View{State: e.State, Chain: i, Level: t.level, Vouched: vouchedLevel(e, i, t.level)}
	view.Final, view.ExpiredBelow = finalsIn(e.Logs, t.chain), e.Logs.Index.Expiry.PassedBelow(t.chain)
	for _, r := range e.Readings.Nodes(i).Readings {
		view.NodesReach = max(view.NodesReach, r.Tip.Number)
	}
	if view.Vouched == t.level {
		e.Wanted = nil // No reading is awaited for the sake of another level.
	}
	return view, nil
}

// vouchedLevel is [View.Vouched].
func vouchedLevel(e *check.Evidence, i int, from api.Level) api.Level {
	heads := api.Heads{Finalized: e.State.Chain(i).Heads().Finalized}
	if from != api.Finalized {
		heads = e.Heads(i)
	}
	if !e.ReadsSettlement() {
		return 0
	}
	for _, level := range api.Levels[slices.Index(api.Levels[:], from):] {
		if head := heads.At(level); head != nil && (level == api.Finalized || !e.State.Chain(i).InDoubt(head.Number)) {
			return level
		}
	}
	return 0
}

// finalsIn returns [View.Final], which has the index ask its peers and the archive for what it lacks.
func finalsIn(logs match.Logs, chain message.ChainID) func(uint64) (common.Hash, bool) {
	return func(number uint64) (common.Hash, bool) {
		hash, found := logs.Index.FinalAt(message.Position{ChainID: chain, BlockNumber: number})
		for n := number; !found && n < number+fetchedAtOnce; n++ {
			at := message.Position{ChainID: chain, BlockNumber: n}
			if _, held := logs.Index.FinalAt(at); !held {
				logs.Filler.WantFinal(at, fill.CopiesOnly)
			}
		}
		return hash, found
	}
}
