package provision

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

const (
	// slowHead is a round trip that would show in the latency of checks.
	slowHead = 50 * time.Millisecond
	// staleHead is an age that suggests a node that is stuck or still syncing.
	staleHead = 5 * time.Minute
	// maxEarly is how far a head's timestamp may be ahead of the clock.
	maxEarly = 2 * time.Second
	// A node is frozen after so many block times. It is watched for that long, but no longer than one block of Ethereum takes.
	frozenBlockTimes        = 4
	longestWatch, watchPace = 13 * time.Second, 100 * time.Millisecond
	// inboxSearchTime bounds the search for a batch, which reads each settlement block's receipts.
	inboxSearchTime = 5 * time.Second
)

// Warning is a probe's error that would not stop a validator from working.
type Warning struct{ error }

// Warnf returns a [Warning].
func Warnf(format string, args ...any) error { return Warning{fmt.Errorf(format, args...)} }

// ProbeNode tries all that a validator asks of one of a chain's nodes, and says what it found.
func ProbeNode(ctx context.Context, network *config.Network, chain config.Chain, url string) (string, error) {
	alone := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{url}, Anchor: chain.Anchor}, slog.Default())
	defer alone.Close()
	if err := alone.Verify(ctx); err != nil {
		return "", err
	}
	node := alone.Nodes().Nodes[0]
	head, roundTrip, err := timeHead(ctx, node)
	if err != nil {
		return "", fmt.Errorf("the head: %w", err)
	}
	var final ethrpc.Header
	if chain.ID == network.Settlement.ID { // This comes after the head, so that a new block cannot hide that the two are one.
		if final, err = node.Finalized(ctx); err != nil {
			return "", fmt.Errorf("the finalized tag: %w", err)
		}
	}
	receipts, err := probeReceipts(ctx, alone, url, head)
	if err != nil {
		return "", fmt.Errorf("it serves no usable receipts, by debug_getRawReceipts or eth_getBlockReceipts: %w", err)
	}
	age := time.Since(time.Unix(int64(head.Time), 0)).Round(time.Second)
	detail := fmt.Sprintf("the anchor matches; head %v is %v old; %s; a poll takes %v", head.Block(), age, receipts, roundTrip.Round(10*time.Microsecond))
	if final.Number > 0 && final.Number >= head.Number {
		return "", Warnf("it calls its head, block %d, finalized. Unless settlement's blocks are final at once, the node is faulty: "+
			"Belay would finalize batches too early, and halt every chain at the next reorganization. Replace it", head.Number)
	}
	if age < -maxEarly {
		return "", Warnf("%s. Checks get retry while its timestamps are over %v ahead of the voters' clocks", detail, maxEarly)
	}
	if roundTrip > slowHead || age > staleHead {
		return "", Warnf("%s", detail)
	}
	return detail, nil
}

// ProbeMoving fails if a node is frozen: its head does not change for four of its chain's block times.
// Where that is too long to watch, the head's timestamp must show the rest. If the whole chain stands still, it is a [Warning].
func ProbeMoving(ctx context.Context, chain config.Chain, url string) error {
	frozenAfter := frozenBlockTimes * chain.BlockTime
	if frozenAfter == 0 {
		return nil
	}
	alone := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{url}}, slog.Default())
	defer alone.Close()
	node := alone.Nodes().Nodes[0]
	first, err := node.Head(ctx)
	age := time.Since(time.Unix(int64(first.Time), 0))
	if err != nil || age < frozenAfter {
		return err
	}
	for began := time.Now(); time.Since(began) < min(frozenAfter, longestWatch) && sleep.For(ctx, watchPace); {
		if head, err := node.Head(ctx); err != nil || head != first {
			return err
		}
	}
	frozen := fmt.Errorf("it is frozen: its head %v is %v old and does not change, though the block time is %v", first.Block(), age.Round(time.Second), chain.BlockTime)
	if !anyNodeIsAbove(ctx, chain, first.Number) {
		return Warnf("%w. No other node is further, so the chain may have stopped, or have yet to launch", frozen)
	}
	return frozen
}

func anyNodeIsAbove(ctx context.Context, chain config.Chain, number uint64) bool {
	all := ethrpc.New(chain, slog.Default())
	defer all.Close()
	var above atomic.Bool
	var asking sync.WaitGroup
	for _, node := range all.Nodes().Nodes {
		asking.Go(func() {
			if head, err := node.Head(ctx); err == nil && head.Number > number {
				above.Store(true)
			}
		})
	}
	asking.Wait()
	return above.Load()
}

// timeHead returns the best of a few polls, since the first also connects.
func timeHead(ctx context.Context, node *ethrpc.Node) (head ethrpc.Header, best time.Duration, err error) {
	best = callTimeout
	for i := 0; i < 3 && err == nil; i++ {
		began := time.Now()
		head, err = node.Head(ctx)
		best = min(best, time.Since(began))
	}
	return head, best, err
}

// probeReceipts verifies the receipts of a recent block that has some. A validator asks for no
// empty block's, so an idle node that lacks both methods would pass until its first transaction.
func probeReceipts(ctx context.Context, alone *ethrpc.Chain, url string, head ethrpc.Header) (detail string, err error) {
	err = walkBack(ctx, alone, head, blocksPerStep, func(header ethrpc.Header) (bool, error) {
		if header.ReceiptRoot == types.EmptyReceiptsHash {
			return false, nil
		}
		_, err := alone.Postings(ctx, header)
		detail = fmt.Sprintf("the receipts of block %d match its header", header.Number)
		return true, err
	})
	if detail != "" {
		return detail, err
	}
	rawErr := Call(ctx, url, new([]any), "debug_getRawReceipts", head.Hash)
	if rawErr != nil {
		if err := Call(ctx, url, new([]any), "eth_getBlockReceipts", head.Hash); err != nil {
			return "", fmt.Errorf("%w; %w", rawErr, err)
		}
	}
	return "it offers receipts, though its recent blocks have none", nil
}

// ProbeInbox looks in settlement's recent blocks for a sign that the configured inbox is the right one.
func ProbeInbox(ctx context.Context, network *config.Network) (string, error) {
	if !network.NeedsInbox() {
		return "none is needed, as every chain is derived", nil
	}
	inbox := network.Settlement.Inbox
	found, blocks, err := findInbox(ctx, network)
	switch {
	case found == inbox:
		return fmt.Sprintf("%v has posted a batch within the last %d blocks", inbox, blocks), nil
	case found != common.Address{}:
		return "", fmt.Errorf("%v has posted no batch in the last %d blocks, but %v has: that may be the inbox", inbox, blocks, found)
	case blocks == 0:
		return "", fmt.Errorf("reading settlement: %w", err)
	}
	lacking := 0
	for _, url := range network.Settlement.URLs() {
		var code hexutil.Bytes
		if Call(ctx, url, &code, "eth_getCode", inbox, "latest") == nil && len(code) == 0 {
			lacking++
		}
	}
	if lacking >= network.Settlement.MustAgree() {
		return "", fmt.Errorf("there is no contract at %v, so it can post no batch", inbox)
	}
	return "", Warnf("%v has posted no batch in the last %d blocks. Either the network is new, or the address is wrong", inbox, blocks)
}

// findInbox returns the configured inbox if it has lately posted a batch of a configured chain.
// Otherwise it returns any other address that has, or zero.
func findInbox(ctx context.Context, network *config.Network) (found common.Address, blocks int, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	settlement := ethrpc.New(network.Settlement.Chain, slog.Default())
	defer settlement.Close()
	head, err := settlement.Concurred(ctx, (*ethrpc.Node).Head)
	if err != nil {
		return found, 0, err
	}
	began := time.Now()
	err = walkBack(ctx, settlement, head, searchBlocks, func(header ethrpc.Header) (bool, error) {
		postings, err := settlement.Postings(ctx, header)
		if err != nil {
			return true, err
		}
		blocks++
		for p := range postings {
			if network.Find(p.ChainID) != nil && found != network.Settlement.Inbox {
				found = p.Inbox
			}
		}
		return found == network.Settlement.Inbox || time.Since(began) > inboxSearchTime, nil
	})
	return found, blocks, err
}

// These say what a chain loses with no block time, and with no node marked as its sequencer's.
const (
	NoBlockTime = "so checks get retry whenever it has built nothing for 8 s"
	NoSequencer = "so a rewind that it does not announce gets no notice until it has built again"
)

// ProbeBlockTime compares a chain's configured block time with the pace that it keeps.
func ProbeBlockTime(ctx context.Context, chain config.Chain) (string, error) {
	measured, err := MeasureBlockTime(ctx, chain, slog.Default())
	switch {
	case err != nil:
		return "", Warnf("it could not be measured: %w", err)
	case chain.BlockTime == 0 && measured == 0:
		return "", Warnf("none is set, %s. The chain is young or keeps no steady pace: "+
			"set block_time to a quarter of its longest pause", NoBlockTime)
	case chain.BlockTime == 0:
		return "", Warnf("none is set, %s. Set block_time: %v", NoBlockTime, measured)
	case measured == 0:
		return "", Warnf("%v is set, but the chain is young or keeps no steady pace. Its nodes will count as frozen when it is idle", chain.BlockTime)
	case measured > max(chain.BlockTime, time.Second):
		return "", Warnf("%v is set, but blocks come every %v, so its nodes may be taken for frozen", chain.BlockTime, measured)
	}
	return fmt.Sprintf("%v, which the chain keeps", chain.BlockTime), nil
}
