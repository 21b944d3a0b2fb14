package main

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/known"
)

// loseAnchor adds a chain after the backup, above some history. It then restores, with no record of that anchor.
func (v *lone) loseAnchor(history func(late *chain), beforeTheRestore ...func()) (late *chain, addAgain string) {
	late = newChain(v.t, 903)
	v.finalizeRounds(2, v.a, v.b, late)
	v.awaitFinal(v.a, v.b)
	v.says("The backup is in", "backup %s", v.backup)
	history(late)
	v.finalizeRounds(5, v.a, v.b, late)
	v.awaitFinal(v.a, v.b)

	unnamed, err := os.ReadFile(v.path)
	must(v.t, err)
	add := "chains add --block-time 903=0 " + late.endpoint.URL
	v.says("The cluster follows chain 903", "%s", add)
	v.finalizeRounds(1, late)
	v.awaitFinal(late)

	must(v.t, os.WriteFile(v.path, unnamed, 0o600))
	for _, do := range beforeTheRestore {
		do()
	}
	v.restoreWithout(v.path + ".memory.chains")
	return late, add + " --new-anchor"
}

func TestANewAnchorIsRefusedBelowABlockThatWouldFall(t *testing.T) {
	t.Parallel()
	for reason, history := range map[string]func(*lone, *chain){
		"unknown-chain": func(v *lone, late *chain) {
			_, foreign := newChain(v.t, 77).emit()
			v.settlement.post(late.consume(foreign))
		},
		"no-such-log": func(v *lone, late *chain) {
			dropped, m := v.a.emit()
			v.settlement.post(v.a.Move(dropped.Parent.Child()))
			v.settlement.post(late.consume(m))
		},
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			v := newLone(t)
			_, addAgain := v.loseAnchor(func(late *chain) { history(v, late) })
			outcome{exitFailed, "would be invalid (" + reason}.eventuallyOf(t, on(v.path)("%s", addAgain)...)
		})
	}
}

func TestANewAnchorBelowSoundHistoryKeepsItFinalized(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, addAgain := v.loseAnchor(func(late *chain) {
		for _, source := range []*chain{v.a, late} {
			b, m := source.emit()
			v.settlement.post(b)
			v.settlement.post(late.consume(m))
		}
	})
	// Its history takes the validator more than one call to read.
	late.endpoint.Tamper(chaintest.Calls("Receipts"), func(reply string) string {
		time.Sleep(800 * time.Millisecond)
		return reply
	})
	v.comesToSay("The cluster follows chain 903", "%s", addAgain)
	v.says("The chains are confirmed", "chains confirm --voters-stopped --yes")
	v.awaitFinal(late)
}

// blocksAbove is how many the reading has behind it when a source's node fails.
const blocksAbove = 40

// failToReadASource leaves the reading of a lost chain at a block that consumes, and heals the source's node.
func (v *lone) failToReadASource() (late *chain, consumer *chaintest.Block, addAgain string) {
	late, addAgain = v.loseAnchor(func(*chain) {})
	_, foreign := newChain(v.t, 77).emit()
	late.consume(foreign) // The chain is refused here, so nothing else reads it.
	_, m := v.a.emit()
	consumer = late.consume(m)
	for range blocksAbove {
		late.emit()
	}
	v.a.endpoint.Tamper("Receipts", func(string) string { return "unreadable" })
	outcome{exitFailed, "of chain 901, from which"}.eventuallyOf(v.t, on(v.path)("%s", addAgain)...)
	v.a.endpoint.Heal()
	return late, consumer, addAgain
}

func TestANewAnchorsReadingKeepsItsPlaceAfterANodesError(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, _, addAgain := v.failToReadASource()
	late.endpoint.Tamper("Receipts", func(reply string) string { return reply })
	outcome{exitFailed, "would be invalid (unknown-chain"}.eventuallyOf(t, on(v.path)("%s", addAgain)...)
	if read := late.endpoint.Faulted(); read >= blocksAbove {
		t.Errorf("it began again, and read %d blocks", read)
	}
}

func TestANewAnchorsReadingBeginsAgainOnAnotherBranch(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, consumer, addAgain := v.failToReadASource()
	late.Move(consumer.Parent)
	_, foreign := newChain(t, 77).emit()
	v.refuses(fmt.Sprintf("its block %d would be invalid", late.consume(foreign).Number), "%s", addAgain)
}

func TestANewAnchorsReadingAsksForSourcesSideBySide(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, addAgain := v.loseAnchor(func(*chain) {})
	_, first := late.emit()
	_, second := late.emit()
	_, foreign := newChain(t, 77).emit()
	late.consume(foreign) // The chain is refused here, so nothing else reads it.
	late.Add(chaintest.Consume(first), chaintest.Consume(second))
	var open atomic.Int32
	var overlapped atomic.Bool
	late.endpoint.Tamper("Receipts", func(reply string) string {
		if open.Add(1) > 1 {
			overlapped.Store(true)
		}
		defer open.Add(-1)
		time.Sleep(800 * time.Millisecond)
		return reply
	})
	outcome{exitFailed, "would be invalid (unknown-chain"}.eventuallyOf(t, on(v.path)("%s", addAgain)...)
	if !overlapped.Load() {
		t.Error("it read one source after the other")
	}
}

// The operator writes an anchor from below a block that the old one had trusted.
func TestAnAnchorThatIsTooLowInTheFileFellsNoFinalizedBlock(t *testing.T) {
	if known.Bug(t, "low-anchor", `a finalized block is invalid`) {
		return
	}
	v := newLone(t)
	var low *chaintest.Block
	late, addAgain := v.loseAnchor(func(late *chain) {
		low = late.Head()
		_, foreign := newChain(t, 77).emit()
		v.settlement.post(late.consume(foreign))
	})
	must(t, v.process.Process.Signal(os.Interrupt))
	v.process.wait()
	cfg := load(t, v.path)
	entry := cfg.Network.Chains[0]
	entry.ID, entry.Name, entry.Nodes = late.ID, "late", []string{late.endpoint.URL}
	entry.Anchor = config.Anchor{Number: low.Number, Hash: low.Hash, Timestamp: low.Time}
	cfg.Network.Chains = append(cfg.Network.Chains, entry)
	save(t, v.path, cfg)
	v.start()
	v.comesToSay("The cluster follows chain 903", "%s", strings.TrimSuffix(addAgain, " --new-anchor"))
	v.says("The chains are confirmed", "chains confirm --voters-stopped --yes")
	why := on(v.path)("why 903 %v", late.Head().Hash)
	eventually.Succeeds(t, func() error {
		if (outcome{exitInvalid, "is invalid"}).mismatch(t, why) == nil {
			t.Fatal("WRONG: a finalized block is invalid")
		}
		return outcome{0, "is finalized"}.mismatch(t, why)
	})
}

// hideAnUnsoundBlock loses a chain's anchor, and holds its node just below a finalized block that is unsound.
func (v *lone) hideAnUnsoundBlock(andItsBatch bool) (late *chain, addAgain string) {
	var low, beforeItsBatch *chaintest.Block
	late, addAgain = v.loseAnchor(func(late *chain) {
		low, _ = late.emit()
		v.settlement.post(low)
		beforeItsBatch = v.settlement.Head()
		_, foreign := newChain(v.t, 77).emit()
		v.settlement.post(late.consume(foreign))
	}, func() {
		if andItsBatch {
			v.settlement.endpoint.Lag(beforeItsBatch)
		}
	})
	late.endpoint.Lag(low)
	return late, addAgain
}

func TestANewAnchorIsRefusedWhileItsNodeIsBehind(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, addAgain := v.hideAnUnsoundBlock(false)
	outcome{exitFailed, "its nodes are behind"}.eventuallyOf(t, on(v.path)("%s", addAgain)...)
	late.endpoint.Lag(late.Head())
	v.refuses("would be invalid (unknown-chain", "%s", addAgain)
}

func TestANewAnchorsReadingKeepsNoPlaceFromANodeThatWasBehind(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, addAgain := v.hideAnUnsoundBlock(false)
	late.endpoint.Tamper("Receipts", func(string) string { return "unreadable" })
	outcome{exitFailed, "Repeat the command"}.eventuallyOf(t, on(v.path)("%s", addAgain)...)
	late.endpoint.Heal()
	late.endpoint.Lag(late.Head())
	v.refuses("would be invalid (unknown-chain", "%s", addAgain)
}

func TestANewAnchorsReadingBeginsAgainAfterAForkAboveItsPlace(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, consumer, addAgain := v.failToReadASource()
	late.Move(consumer)
	_, foreign := newChain(t, 77).emit()
	unsound := late.consume(foreign)
	for range blocksAbove {
		late.emit()
	}
	outcome{exitFailed, fmt.Sprintf("its block %d would be invalid", unsound.Number)}.of(t, on(v.path)("%s", addAgain)...)
}

func TestANewAnchorIsRefusedThoughSettlementsNodeIsBehindToo(t *testing.T) {
	if known.Bug(t, "both-behind", `The cluster follows chain 903`) {
		return
	}
	v := newLone(t)
	_, addAgain := v.hideAnUnsoundBlock(true)
	plain := on(v.path)("%s", strings.TrimSuffix(addAgain, " --new-anchor"))
	outcome{exitFailed, "give --new-anchor"}.eventuallyOf(t, plain...) // The validator is up.
	outcome{exitFailed, "behind"}.of(t, on(v.path)("%s", addAgain)...)
}
