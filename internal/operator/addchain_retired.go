package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A retired chain's finalized head does not rise, so a new chain's anchor may be far later. The blocks in between are read instead:
// one that consumed from above that head rests on what will never be final. So may one that consumed a later log of any other chain,
// unless that log is finalized: its block may have fallen with the retired chain's. They may be too many for one call, so the next goes on from there.

const (
	// readingTurn is how long one call reads them.
	readingTurn = 2 * time.Second
	// maxReadings bounds the chains whose reading can be under way at once.
	maxReadings = 256
)

// retiredReading says that a chain's blocks above next, up to its anchor, rest on nothing above those heads.
type retiredReading struct {
	heads map[message.ChainID]uint64
	next  ethrpc.Header
}

// restsOnRetired fails unless all that an anchor and the blocks below it may have drawn from retired chains, at any distance, is finalized.
func (o *Operator) restsOnRetired(ctx context.Context, state *safety.State, nodes *ethrpc.Chain, anchor ethrpc.Header) (err error) {
	reading, from := retiredReading{map[message.ChainID]uint64{}, anchor}, uint64(provision.AnyTime)
	for i := range state.Network().Chains {
		if c := state.Chain(i); c.Retired() {
			reading.heads[c.ID()], from = c.Height(api.Finalized), min(from, c.At(c.Height(api.Finalized)).Time)
		}
	}
	if last, begun := o.retiredReadings.Get(anchor.Hash); begun && maps.Equal(last.heads, reading.heads) {
		reading = last
	}
	sources := o.finalLogsOf(state, newSourceBlocks())
	reading.next, err = readForATurn(ctx, nodes, reading.next, from, func(header ethrpc.Header, consumed []ethrpc.Consumed) error {
		for _, m := range consumed {
			if head, retired := reading.heads[m.ChainID]; retired && !m.Malformed && m.BlockNumber > head {
				return fmt.Errorf("its block %d consumes from block %d of chain %v, which is retired, and finalized only up to block %d. "+
					"Unless that rises, the chain can be added only once it has replaced its block %[1]d", header.Number, m.BlockNumber, m.ChainID, head)
			}
			source, known := state.IndexOf(m.ChainID)
			if !known || m.Malformed || m.Timestamp <= from {
				continue
			}
			if final, err := sources.have(ctx, source, m.Claim); err != nil {
				return fmt.Errorf("reading block %d of chain %v, from which its block %d consumes: %w", m.BlockNumber, m.ChainID, header.Number, err)
			} else if !final {
				return fmt.Errorf("its block %d consumes a log that finalized block %d of chain %v lacks, and that may have rested on a retired chain. "+
					"The chain can be added only once it has replaced its block %[1]d", header.Number, m.BlockNumber, m.ChainID)
			}
		}
		return nil
	})
	if errors.Is(err, errTurnOver) {
		o.retiredReadings.Add(anchor.Hash, reading)
		return stillReading("from retired chains", reading.next)
	}
	return err
}

var errTurnOver = errors.New("the turn is over")

// readForATurn is [provision.EachConsumed] for one call. With any error it returns the block to go on from.
func readForATurn(
	ctx context.Context, nodes *ethrpc.Chain, top ethrpc.Header, from uint64, visit func(ethrpc.Header, []ethrpc.Consumed) error,
) (next ethrpc.Header, err error) {
	next, began := top, time.Now()
	err = provision.EachConsumed(ctx, nodes, top, from, func(header ethrpc.Header, consumed []ethrpc.Consumed) error {
		if next = header; header.Hash != top.Hash && time.Since(began) > readingTurn {
			return errTurnOver
		}
		return visit(header, consumed)
	})
	return next, err
}

func stillReading(what string, next ethrpc.Header) error {
	text := fmt.Sprintf("%s %s, and has come down to its block %d", api.StillReading, what, next.Number)
	return &api.Error{Code: api.CodeRetry, Message: text}
}

// finalLogs compares messages with the finalized blocks of a state.
type finalLogs struct {
	*ingest.Sources
	*sourceBlocks
	state *safety.State
}

func (o *Operator) finalLogsOf(state *safety.State, read *sourceBlocks) *finalLogs {
	return &finalLogs{o.Sources(), read, state}
}

// have reports whether a chain has finalized the log that a claim names. Unless the index has it, the chain's nodes are asked, as it may have expired.
func (f *finalLogs) have(ctx context.Context, chain int, claim message.Claim) (bool, error) {
	c := f.state.Chain(chain)
	final := c.At(c.Height(api.Finalized)).Block
	if claim.BlockNumber > final.Number {
		return false, nil
	}
	if hash, known := f.Logs.Index.FinalAt(claim.Position); known && f.Logs.Index.Match(hash, claim) == logindex.Matches {
		return true, nil
	}
	nodes, err := f.nodesOf(chain)
	if err != nil {
		return false, err
	}
	b, err := f.blockAt(ctx, nodes, sourceHeight{chain, claim.BlockNumber}, func() (ethrpc.Header, error) {
		return nodes.FinalHeader(ctx, claim.BlockNumber, final)
	})
	return err == nil && b.has(claim), err
}

func (f *finalLogs) nodesOf(chain int) (*ethrpc.Chain, error) {
	if chain >= len(f.Chains()) {
		return nil, errors.New("that chain has only just been added; try again")
	}
	return f.Chains()[chain].RPC, nil
}
