package query

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/transfers"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

const (
	// A question waits up to maxRecordWait for the record of transfers, and then searches it for up to maxRecordSearch.
	// Together they are within a client's timeout.
	recordPause, maxRecordWait, maxRecordSearch = 20 * time.Millisecond, time.Second, 700 * time.Millisecond
	// maxDeliveringBlocks bounds the blocks whose transactions are looked up for one report.
	maxDeliveringBlocks = 256
)

// awaitRecord waits briefly while the record of transfers is about to have something.
func awaitRecord(ctx context.Context, coming func() bool) {
	for began := time.Now(); coming() && time.Since(began) < maxRecordWait && ctx.Err() == nil; {
		turn := admit.Pause(ctx)
		sleep.For(ctx, recordPause)
		turn.Resume()
	}
}

// delivered is what the record says of some sent messages. It has yet to be held against a confirmed state.
type delivered struct {
	// logs has each message's log index.
	logs       []uint32
	blocks     []deliveringBlock
	unsearched map[message.ChainID]bool
}

// deliveringBlock has the deliveries in one block. hashes has their transactions, or is nil if those are not known.
type deliveringBlock struct {
	api.ChainBlock
	deliveries []transfers.Delivery
	hashes     []common.Hash
}

// findDeliveries looks for the deliveries of the messages that some logs sent. It returns nil if they sent none.
func (e *Explainer) findDeliveries(ctx context.Context, at transfers.Moment, logs []ethrpc.ReceiptLog) (*delivered, error) {
	found := new(delivered)
	var claims []message.Claim
	for _, log := range logs {
		if !log.Consumes {
			found.logs, claims = append(found.logs, log.Index), append(claims, log.Message.Claim())
		}
	}
	if len(claims) == 0 {
		return nil, nil
	}
	awaitRecord(ctx, func() bool { return e.Transfers.Arriving(at) })
	return found, lookUpFor(ctx, ofDeliveries, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, maxRecordSearch)
		defer cancel()
		var all map[transfers.Delivery]bool
		all, found.unsearched = e.Transfers.Deliveries(ctx, at, claims)
		found.blocks = byBlock(all)
		for k := range min(len(found.blocks), maxDeliveringBlocks) {
			found.blocks[k].hashes = e.hashesIn(ctx, at, found.blocks[k])
		}
		return nil
	})
}

func byBlock(all map[transfers.Delivery]bool) (blocks []deliveringBlock) {
	inOrder := func(a, b transfers.Delivery) int {
		return cmp.Or(
			bytes.Compare(a.ChainID[:], b.ChainID[:]), cmp.Compare(a.Block.Number, b.Block.Number),
			a.Block.Hash.Cmp(b.Block.Hash), cmp.Compare(a.Place, b.Place),
		)
	}
	for _, d := range slices.SortedFunc(maps.Keys(all), inOrder) {
		if len(blocks) == 0 || blocks[len(blocks)-1].ChainBlock != d.ChainBlock {
			blocks = append(blocks, deliveringBlock{ChainBlock: d.ChainBlock})
		}
		last := &blocks[len(blocks)-1]
		last.deliveries = append(last.deliveries, d)
	}
	return blocks
}

// hashesIn names the transactions of a block's deliveries, or returns nil. The record forgets those before the nodes do.
func (e *Explainer) hashesIn(ctx context.Context, at transfers.Moment, b deliveringBlock) []common.Hash {
	i, known := at.State.IndexOf(b.ChainID)
	nodes, err := e.nodesOf(i)
	if !known || err != nil || ctx.Err() != nil {
		return nil
	}
	places := transfers.Places{Block: b.ChainBlock}
	for _, d := range b.deliveries {
		places.Places = append(places.Places, d.Place)
	}
	if at.State.Chain(i).UndoneBy(b.Block) != 0 {
		return nil // They will not be listed.
	}
	if hashes := e.Transfers.Hashes(ctx, places); hashes != nil {
		return hashes
	}
	all, _ := nodes.Transactions(ctx, b.Block.Hash) // The report says that the chain is unsearched.
	return places.In(all)
}

// addDeliveries gives each sent message of a live transaction those of its deliveries that stand.
func (q *inquiry) addDeliveries(found *delivered, report *api.TransactionReport) {
	unsearched := maps.Clone(found.unsearched)
	for _, b := range found.blocks {
		stands, err := q.stands(b.ChainBlock)
		if err != nil || (stands && b.hashes == nil) {
			unsearched[b.ChainID] = true
		}
		for k := 0; stands && k < len(b.hashes); k++ {
			log := found.logs[b.deliveries[k].Message]
			m := &report.Messages[log-uint32(report.Messages[0].LogIndex)] // A transaction's logs are consecutive.
			m.Deliveries = append(m.Deliveries, api.Delivery{ChainID: b.ChainID, Transaction: b.hashes[k], Block: b.Block})
		}
	}
	for i, spec := range q.State.Network().Chains {
		if behind, asked := unsearched[spec.ID]; behind || !asked || q.mayHaveUnseenBlocks(i) {
			report.UnsearchedChains, report.Incomplete = append(report.UnsearchedChains, spec.ID), true
		}
	}
}

// stands reports whether a block is live.
func (q *inquiry) stands(b api.ChainBlock) (bool, error) {
	i, known := q.State.IndexOf(b.ChainID)
	if !known {
		return false, nil
	}
	c := q.State.Chain(i)
	if b.Block.Number >= c.Height(api.Finalized) || c.IsGone(b.Block) {
		return c.IsLive(b.Block), nil
	}
	report, err := q.explainFinal(c, b.Block.Number, &b.Block.Hash)
	return report.Standing == api.Live, err
}

// mayHaveUnseenBlocks goes by the latest readings. It asks no node, so a silent chain delays no other's reports.
func (q *inquiry) mayHaveUnseenBlocks(i int) bool {
	hears := func(i int) bool { return !q.Readings.Nodes(i).Silent(verdict.Lately(time.Now())) }
	return q.knowsAllBlocks(i, hears) != nil
}
