package transfers

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A backup lacks the blocks that came after it, and every disk may be lost before one of them falls. So the validator
// that reads a block's transactions from the nodes also puts them in the archive. They stay there until their height is
// final, or for as long as a notice that replaced that height is kept.
//
//	transactions/CLUSTER/CHAIN/NUMBER-HASH   | [Contents], in RLP | HMAC-SHA256 of the name and that, 32 |
//
// CLUSTER and the HMAC's key come from the cluster's secret key. So an object is believed as far as a backup is.
const (
	// maxUnarchivedBytes bounds the blocks that wait for the store. Further ones are not archived.
	maxUnarchivedBytes = 32 << 20
	parallelArchiving  = 8
	archiveTimeout     = 10 * time.Second
	// A write that fails is repeated after a pause that doubles, within these bounds.
	archiveRetry, maxArchiveRetry = time.Second, 16 * time.Second
	// A validator that is stopping goes on writing for archiveGrace.
	archiveGrace             = time.Second
	sweepPause, sweepTimeout = time.Minute, 30 * time.Second
)

// archiving is how much is on its way to the archive, or from there.
type archiving struct {
	writers         chan struct{}
	unarchivedBytes atomic.Int64
	// reads belongs to the goroutine of [Record.Run].
	reads int
}

func macOf(state *safety.State, name string, body []byte) []byte {
	mac := hmac.New(sha256.New, state.Network().Key[:])
	mac.Write([]byte("belay: transactions in the archive: " + name + "\n"))
	mac.Write(body)
	return mac.Sum(nil)
}

func archiveFolder(state *safety.State, chain message.ChainID) string {
	return fmt.Sprintf("transactions/%x/%s", macOf(state, "", nil)[:8], chain)
}

func objectName(state *safety.State, b api.ChainBlock) string {
	return fmt.Sprintf("%s/%012d-%x", archiveFolder(state, b.ChainID), b.Block.Number, b.Block.Hash[:])
}

// archive begins to put a block's transactions in the archive, if there is one. It does not wait.
func (r *Record) archive(ctx context.Context, state *safety.State, b api.ChainBlock, contents *Contents) {
	if r.Archive == nil || state.Drill() {
		return
	}
	sizeBytes := int64(contents.bytes())
	if r.archiving.unarchivedBytes.Add(sizeBytes) > maxUnarchivedBytes+sizeBytes {
		r.archiving.unarchivedBytes.Add(-sizeBytes)
		unarchivedTotal.Inc()
		return
	}
	r.workers.Go(func() {
		defer r.archiving.unarchivedBytes.Add(-sizeBytes)
		for pause := archiveRetry; r.mayFallOrHasFallen(b); pause = min(2*pause, maxArchiveRetry) {
			if r.putObject(ctx, state, b, contents) == nil || !sleep.For(ctx, pause) {
				return
			}
		}
	})
}

func (r *Record) mayFallOrHasFallen(b api.ChainBlock) bool {
	state, _ := r.Agreed()
	i, known := state.IndexOf(b.ChainID)
	return known && (b.Block.Number > state.Chain(i).Height(api.Finalized) || isUndone(state.Chain(i), b.Block))
}

func (r *Record) putObject(ctx context.Context, state *safety.State, b api.ChainBlock, contents *Contents) error {
	writing, cancel := context.WithTimeout(context.WithoutCancel(ctx), archiveTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(archiveGrace, cancel) })()
	select {
	case r.archiving.writers <- struct{}{}:
		defer func() { <-r.archiving.writers }()
	case <-writing.Done():
		return writing.Err()
	}
	name := objectName(state, b)
	object, _ := rlp.EncodeToBytes(contents) // RLP can express all these types.
	object = append(object, macOf(state, name, object)...)
	return r.Archive.Put(writing, name, bytes.NewReader(object), int64(len(object)))
}

func (r *Record) getObject(ctx context.Context, state *safety.State, b api.ChainBlock) (*Contents, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	name := objectName(state, b)
	reader, err := r.Archive.ReadWhole(ctx, name)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	object, err := io.ReadAll(io.LimitReader(reader, maxReplyBytes))
	if err != nil {
		return nil, err
	}
	body, contents := object[:max(0, len(object)-sha256.Size)], new(Contents)
	if !hmac.Equal(object[len(body):], macOf(state, name, body)) {
		return nil, errDamaged
	}
	return contents, format.DecodeMessage(body, contents)
}

// askArchive begins to read the undone blocks that no peer has. The nodes are asked meanwhile, as they may soon drop them.
func (r *Record) askArchive(ctx context.Context, ch *chain, now time.Time) {
	for _, w := range ch.wants {
		if r.Archive == nil || r.archiving.reads >= parallelArchiving {
			return
		}
		if !w.dueOfArchive(now) || !r.hasRoomFor(w) {
			continue
		}
		r.archiving.reads++
		w.archive.underWay = true
		r.work(ctx, func() func() {
			state, _ := r.Agreed()
			if contents, err := r.getObject(ctx, state, w.ChainBlock); err == nil {
				state, _ = r.Agreed()
				r.keep(state, w.ChainBlock, contents)
			}
			return func() {
				r.archiving.reads--
				w.archive.end(time.Now(), min(max(time.Since(w.since)/2, archiveRetry), maxNodesPause))
				w.look(r.store)
				ch.settle(w)
			}
		})
	}
}

// keepSweeping deletes the objects that are no longer needed. Each chain has one validator for that.
func (r *Record) keepSweeping(ctx context.Context) {
	for r.Archive != nil && sleep.For(ctx, sweepPause) {
		state, _ := r.Agreed()
		if state.Drill() || state.Confirmation() != nil || state.TakenOver() {
			continue // It may lack notices that the real cluster has.
		}
		var sweeping sync.WaitGroup
		for i := range state.Network().Chains {
			if r.Rank(uint64(i)) == 0 {
				sweeping.Go(func() {
					c := state.Chain(i)
					if err := r.sweep(ctx, c, archiveFolder(state, c.ID()), fallsOf(state, c.ID())); err != nil {
						r.Logger.Debug("could not delete transactions from the archive", "error", err)
					}
				})
			}
		}
		sweeping.Wait()
	}
}

func (r *Record) sweep(ctx context.Context, c safety.Chain, folder string, falls []fall) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	for name, err := range r.Archive.List(ctx, folder) {
		prefix, _, _ := strings.Cut(name, "-")
		number, malformed := strconv.ParseUint(prefix, 10, 64)
		wasReplaced := func(f fall) bool { return f.first <= number && number <= f.last.Number }
		switch {
		case err != nil:
			return err
		case malformed != nil || slices.ContainsFunc(falls, wasReplaced):
		case number > c.Height(api.Finalized):
			return nil // A listing is in order.
		default:
			if err := r.Archive.Delete(ctx, folder+"/"+name); err != nil {
				return err
			}
		}
	}
	return nil
}

// fallsOf lists the runs of a chain's blocks that the kept notices have replaced.
func fallsOf(state *safety.State, chain message.ChainID) (falls []fall) {
	notices, _ := state.AllNotices()
	for _, notice := range notices {
		for _, f := range notice.Chains {
			if f.ChainID == chain && f.FirstReplaced != nil {
				falls = append(falls, fall{*f.LastReplaced, f.FirstReplaced.Number})
			}
		}
	}
	return falls
}
