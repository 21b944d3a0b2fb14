// Package settlement is the simulated settlement chain's process: slow blocks that carry the
// chains' batches, a finalized tag, and reorganizations on order.
package settlement

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// maxPending bounds the batches that wait for a block.
const maxPending = 1 << 14

// Options configures settlement's process.
type Options struct {
	Workload *workload.Workload
	// Start is the workload's time 0. Until then settlement stays at its anchor.
	Start time.Time
	// Dir holds settlement's blocks and its history.
	Dir string
	// Listen is the host:port for JSON-RPC over HTTP and WebSocket, the feed and control.
	Listen  string
	Restart chain.Restart
}

type settlement struct {
	plan    *traffic.Plan
	node    *chain.Node
	history *history.Writer

	// mu guards the rest, and is held from reading the head to moving it.
	mu      sync.Mutex
	pending []traffic.Batch
	done    map[string]control.Outcome
}

// Run runs settlement until ctx ends, and then returns nil.
func Run(ctx context.Context, o Options) (err error) {
	s := &settlement{plan: traffic.NewPlan(o.Workload, o.Start), done: map[string]control.Outcome{}}
	if s.node, err = chain.Open(filepath.Join(o.Dir, "chain"), s.plan, s.plan.Settlement); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.node.Close()) }()
	if s.history, err = history.Create(o.Dir, string(workload.SettlementNode)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.history.Close()) }()
	if err := s.resume(); err != nil {
		return err
	}
	if err := s.node.Appear(workload.SettlementNode, s.history, o.Restart); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.produce(ctx) })
	group.Go(func() error {
		return s.node.Serve(ctx, listener, map[string]chain.Method{
			control.MethodPost: chain.NewMethod(s.post), control.MethodStage: chain.NewMethod(s.stage),
		})
	})
	return group.Wait()
}

// resume makes the anchor, or records again the head that a crash may have kept from the history.
func (s *settlement) resume() error {
	if head := s.node.Head(); head != nil {
		return s.move(head, s.node.Finalized().Number)
	}
	anchor, err := s.build(common.Hash{}, 0, nil)
	if err != nil {
		return err
	}
	return s.move(anchor, 0)
}

func (s *settlement) produce(ctx context.Context) error {
	for s.node.AwaitCaughtUp(ctx) == nil && sleep.Until(ctx, s.plan.Settlement.Due(s.node.Head().Number+1)) {
		if err := s.extend(); err != nil {
			return err
		}
	}
	return nil
}

func (s *settlement) extend() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	head := s.node.Head()
	b, err := s.build(head.Hash, head.Number+1, s.pending)
	if err != nil {
		return err
	}
	s.pending = nil
	return s.move(b, s.plan.SettlementFinalized(b.Number))
}

func (s *settlement) build(parent common.Hash, number uint64, batches []traffic.Batch) (*chain.Block, error) {
	block := traffic.Block{
		Number: number, Timestamp: s.plan.Settlement.Timestamp(number),
		Layers: []traffic.Layer{{Seed: number<<16 + uint64(s.node.Attempts(number))}},
	}
	contents := chain.Contents{Block: block}
	for _, batch := range batches {
		if s.plan.Workload.IsDerived(batch.Chain) {
			contents.Unlogged = append(contents.Unlogged, batch)
		} else {
			contents.Batches = append(contents.Batches, batch)
		}
	}
	draft, err := s.node.Build(context.Background(), parent, contents)
	if err != nil {
		return nil, err
	}
	return draft.Block, s.node.Store(draft)
}

func (s *settlement) move(head *chain.Block, finalized uint64) error {
	return s.node.Move(head.Hash, finalized, func(path []*chain.Block) {
		now := history.Now()
		for _, b := range path {
			record := &history.Settlement{At: now, Block: b.Ref(), Parent: b.Parent, Finalized: finalized}
			for _, batch := range b.Batches {
				record.Batches = append(record.Batches, history.Batch{
					Chain: batch.Chain, FirstNumber: batch.FirstNumber, Parent: batch.ParentHash, Hashes: batch.BlockHashes,
				})
			}
			s.history.Write(record)
		}
	})
}

// post takes a batch for the next block. As an inbox contract would, it does not look inside.
func (s *settlement) post(_ context.Context, batch traffic.Batch) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if batch.Chain < 0 || batch.Chain >= len(s.plan.Chains) {
		return false, fmt.Errorf("there is no chain %d", batch.Chain)
	}
	if len(s.pending) == maxPending {
		return false, errors.New("too many batches are waiting")
	}
	s.pending = append(s.pending, batch)
	return true, nil
}
