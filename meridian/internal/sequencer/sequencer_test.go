package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestHealthyChainsConsumeOnlyRealLogsAndSettle(t *testing.T) {
	n := startNetwork(t, "")
	foreseen := func(b *history.Block) bool {
		return slices.ContainsFunc(b.Consumed, func(c history.Consumed) bool { return c.Chain != b.Chain && c.Timestamp == b.Timestamp })
	}
	f := n.await("same-timestamp messages settled", func(f *facts) bool {
		return slices.ContainsFunc(f.branch[0][:min(f.settled(0), f.settled(1))+1], foreseen)
	})
	for _, branch := range f.branch {
		for _, b := range branch[:min(f.settled(0), f.settled(1))+1] {
			if wrong := f.wrong(b); len(wrong) > 0 {
				t.Errorf("block %d of chain %d has wrong messages: %v", b.Number, b.Chain, wrong)
			}
		}
	}
}

func TestRollbackReachesItsDepthAndReemits(t *testing.T) {
	n := startNetwork(t, "{at: 5s, do: rollback, chain: 0, depth: 4}")
	old := n.awaitBlock(6)
	if outcome := n.inject("{do: rollback, chain: 0, depth: 4, reemit: 1}"); outcome.Depth != 4 {
		t.Fatalf("reached depth %d: blocks were not held back from batches", outcome.Depth)
	}
	first := n.read().move(0, history.Rollback).Block.Number + 1
	f := n.awaitBlock(first)
	replaced, rebuilt := old.branch[0][first], f.branch[0][first]
	if rebuilt.Hash == replaced.Hash || len(rebuilt.Consumed) > 0 || !slices.Equal(rebuilt.Logs, replaced.Logs[:len(rebuilt.Logs)]) {
		t.Errorf("block %+v replaced %+v", rebuilt, replaced)
	}
	n.await("the new branch settled", func(f *facts) bool { return f.settled(0) >= 6 })
}

func TestARewoundChainOutrunsRealTimeByAtMostItsRebuildSpeed(t *testing.T) {
	n := startNetwork(t, "{at: 5s, do: rollback, chain: 0, depth: 4}", func(w *workload.Workload) { w.Network.RebuildSpeed = 2 })
	n.awaitBlock(6)
	n.inject("{do: rollback, chain: 0, depth: 4}")
	var rebuilt []*history.Head
	n.await("the chain back on schedule", func(f *facts) bool {
		rebuilt = f.moves[0][slices.Index(f.moves[0], f.move(0, history.Rollback))+1:]
		return len(rebuilt) > 4 && f.head(0).Number >= n.Plan.Chains[0].NumberAt(time.Now())
	})
	for i := 1; i <= 4; i++ {
		if gap := rebuilt[i].At - rebuilt[i-1].At; gap < history.Second/2 {
			t.Errorf("block %d came %d µs after its parent", rebuilt[i].Block.Number, gap)
		}
	}
}

func TestRollbackSparesPostedBlocks(t *testing.T) {
	n := startNetwork(t, "")
	settled := n.await("a batch", func(f *facts) bool { return f.settled(0) > 1 }).settled(0)
	n.inject("{do: rollback, chain: 0, depth: 50}")
	if to := n.read().move(0, history.Rollback).Block.Number; to < settled {
		t.Errorf("rolled back to %d, with %d settled", to, settled)
	}
}

func TestNoticeRewindsEvenPostedBlocksOnce(t *testing.T) {
	n := startNetwork(t, "")
	old := n.await("a batch", func(f *facts) bool { return f.settled(1) >= 3 }).branch[1]
	n.belay.tell(1, ref(old[3]), ref(old[2]))
	n.await("a rewind", func(f *facts) bool { return f.move(1, history.Obey) != nil })
	n.belay.tell(1, ref(old[3]), ref(old[1])) // Block 3 is no longer on the branch.
	f := n.await("the new branch settled", func(f *facts) bool { return f.told[1] == 2 && f.settled(1) >= 4 && f.branch[1][3].Hash != old[3].Hash })
	if f.branch[1][2].Hash != old[2].Hash || len(f.branch[1][3].Consumed) > 0 || f.move(0, history.Obey) != nil {
		t.Errorf("rewound too far, consumed in the first new block, or rewound the wrong chain: %+v", f.moves)
	}
}

// A notice that comes late may name blocks to which the chain has returned since.
func TestANoticeOfARebuildThatIsNoLongerOwedIsNotObeyed(t *testing.T) {
	n := startNetwork(t, "")
	old := n.awaitBlock(3).branch[1]
	n.belay.set(func() { n.belay.notify(1, ref(old[3]), ref(old[2])) })
	told := n.await("the notice", func(f *facts) bool { return f.told[1] == 1 })
	if obeyed := n.awaitBlock(told.head(1).Number+2).move(1, history.Obey); obeyed != nil {
		t.Errorf("rewound to %v", obeyed.Block)
	}
}

// A chain that consumes nothing does not ask the gate before it seals.
func TestARebuildThatIsOwedIsDoneThoughNoNoticeComes(t *testing.T) {
	n := startNetwork(t, "", func(w *workload.Workload) { w.Traffic.MessagesPerSecond = 0 })
	old := n.awaitBlock(3).branch[0]
	n.belay.set(func() { n.belay.gate.Rebuild = &api.Rebuild{FirstReplaced: ref(old[3]), RebuildOn: ref(old[2])} })
	n.await("a rewind", func(f *facts) bool { return f.move(0, history.Obey) != nil })
}

// The gate is also asked every second. By that alone, these notices would take half a minute.
func TestANoticeHasTheGateAskedAtOnce(t *testing.T) {
	const notices = 30
	n := startNetwork(t, "", func(w *workload.Workload) { w.Traffic.MessagesPerSecond = 0 })
	n.awaitBlock(1)
	deadline := time.Now().Add(notices * time.Second / 2)
	for k := range notices {
		n.belay.set(func() { n.belay.notify(0, api.Block{Number: 2}, api.Block{Number: 1}) })
		for asked := false; !asked; time.Sleep(5 * time.Millisecond) {
			if n.belay.set(func() { asked = int(n.belay.askedAt[0]) > k }); time.Now().After(deadline) {
				t.Fatalf("the gate has been asked after only %d notices", k)
			}
		}
	}
}

func TestGateCanOrderARebuild(t *testing.T) {
	n := startNetwork(t, "")
	old := n.awaitBlock(3).branch[0]
	n.belay.set(func() { n.belay.gate.Rebuild = &api.Rebuild{FirstReplaced: ref(old[3]), RebuildOn: ref(old[2])} })
	if to := n.await("a rewind", func(f *facts) bool { return f.move(0, history.Obey) != nil }).move(0, history.Obey); to.Block != ref(old[2]) {
		t.Errorf("rewound to %v", to.Block)
	}
}

func TestIgnoredNoticeIsObeyedLaterThroughARestart(t *testing.T) {
	n := startNetwork(t, "")
	old := n.awaitBlock(2).branch[0]
	until := history.At(time.Now().Add(3 * time.Second))
	n.inject("{do: ignore_notices, chain: 0, for: 3s}")
	n.belay.tell(0, ref(old[2]), ref(old[1]))
	n.await("the notice", func(f *facts) bool { return f.told[0] > 0 })
	n.stop[0]()
	n.startChain(0)
	f := n.await("a rewind", func(f *facts) bool { return f.move(0, history.Obey) != nil })
	if obeyed := f.move(0, history.Obey); obeyed.At < until || obeyed.Block != ref(old[1]) {
		t.Errorf("obeyed %+v, while ignoring until %d", obeyed, until)
	}
}

func TestRestartKeepsTheBranchAndCatchesUp(t *testing.T) {
	n := startNetwork(t, "")
	old := n.awaitBlock(3).head(0)
	n.stop[0]()
	n.await("the other chain carry on", func(f *facts) bool { return f.head(1).Number >= old.Number+3 })
	n.startChain(0)
	f := n.await("settling again", func(f *facts) bool { return f.settled(0) >= old.Number+3 })
	if f.branch[0][old.Number].Hash != old.Hash {
		t.Errorf("block %d changed in the restart", old.Number)
	}
}

func TestNothingIsConsumedWithoutAnOpenGate(t *testing.T) {
	for name, shut := range map[string]func(*scriptedBelay, bool){
		"cut off": func(b *scriptedBelay, on bool) { b.cutOff = on },
		"halted":  func(b *scriptedBelay, on bool) { b.gate.Halts = map[bool][]api.Halt{true: {{Number: 1}}}[on] },
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, "")
			n.belay.set(func() { shut(n.belay, true) })
			first := n.awaitBlock(1).head(0).Number + 2
			for _, b := range n.awaitBlock(first + 1).branch[0][first:] {
				if len(b.Consumed) > 0 {
					t.Errorf("block %d consumed %d messages", b.Number, len(b.Consumed))
				}
			}
			n.belay.set(func() { shut(n.belay, false) })
			n.await("messages flow again", func(f *facts) bool { return len(f.head(0).Consumed) > 0 })
		})
	}
}

func TestForge(t *testing.T) {
	n := startNetwork(t, "")
	n.inject("{do: forge, chain: 1}")
	last, forgeries := n.read().head(1).Number, 0
	f := n.awaitBlock(last)
	for _, b := range f.branch[1][:last+1] {
		forgeries += len(f.wrong(b))
	}
	if forgeries != 1 {
		t.Errorf("%d wrong messages, want 1", forgeries)
	}
}

func TestRings(t *testing.T) {
	for _, circular := range []string{"false", "true"} {
		t.Run(circular, func(t *testing.T) {
			n := startNetwork(t, "")
			n.inject("{do: cycle, chains: [0, 1], circular: " + circular + "}")
			f := n.read()
			links := func(b *history.Block) bool {
				return slices.ContainsFunc(b.Consumed, func(c history.Consumed) bool {
					return c.Chain != b.Chain && c.Timestamp == b.Timestamp && c.LogIndex == 1 &&
						f.branch[c.Chain][c.Number].Logs[1] == c.Tag && (c.At == 0) == (circular == "true")
				})
			}
			f = n.awaitBlock(max(f.head(0).Number, f.head(1).Number))
			both := f.branch[0][:min(len(f.branch[0]), len(f.branch[1]))]
			if !slices.ContainsFunc(both, func(b *history.Block) bool { return links(b) && links(f.branch[1][b.Number]) }) {
				t.Error("no two blocks form the ring")
			}
		})
	}
}

func TestSettleOtherBlocks(t *testing.T) {
	n := startNetwork(t, "{at: 3s, do: settle_other_blocks, chain: 0, depth: 2}")
	n.awaitBlock(4)
	outcome := n.inject("{do: settle_other_blocks, chain: 0, depth: 2}")
	f := n.read()
	other := f.move(0, history.Switch)
	published := slices.ContainsFunc(f.moves[0], func(h *history.Head) bool { return h.At < other.At && h.Block == other.Block })
	if outcome.Depth != 2 || published || f.settled(0) < other.Block.Number {
		t.Errorf("switched to %+v at depth %d, with %d settled", other, outcome.Depth, f.settled(0))
	}
	n.await("settling on top", func(f *facts) bool { return f.settled(0) > other.Block.Number })
}

func TestLostBatchesArePostedAgainAfterWithholding(t *testing.T) {
	n := startNetwork(t, "")
	settled := n.await("a batch", func(f *facts) bool { return f.settled(0) > 1 }).settled(0)
	until := history.At(time.Now().Add(4 * time.Second))
	n.inject("{do: withhold_batches, chain: 0, for: 4s}")
	n.await("any batch on its way land", func(f *facts) bool { return f.settlement[len(f.settlement)-1].At > until-3*history.Second })
	if outcome := n.inject("{do: settlement_reorg, depth: 100}"); outcome.Depth < 3 || outcome.Depth > 20 {
		t.Errorf("depth %d is not the distance to finality", outcome.Depth)
	}
	for _, block := range n.await("the batch again", func(f *facts) bool { return f.settled(0) >= settled }).settlement {
		if block.At < until && slices.ContainsFunc(block.Batches, func(b history.Batch) bool { return b.Chain == 0 }) {
			t.Errorf("settlement block %d has a batch that was lost or withheld", block.Block.Number)
		}
	}
}

func TestBurst(t *testing.T) {
	n := startNetwork(t, "")
	n.inject("{do: burst, of: messages, factor: 3, for: 5m}")
	// Chain 0 has two thirds of 60 messages a second, and as many other logs.
	n.await("three times the load", func(f *facts) bool {
		consumed := len(f.head(0).Consumed)
		return consumed >= 118 && consumed <= 122 && len(f.head(0).Logs) == 3*consumed
	})
}

func TestLoadIsOfferedWhileTheSequencerIsBehind(t *testing.T) {
	n := startNetwork(t, "", func(w *workload.Workload) { w.Network.RebuildDelay = time.Hour })
	old := n.awaitBlock(2)
	for chain, branch := range old.branch {
		n.belay.tell(chain, ref(branch[2]), ref(branch[1]))
	}
	stalled := n.await("both rewinds", func(f *facts) bool { return f.head(0).Number == 1 && f.head(1).Number == 1 })
	n.await("two more seconds of load", func(f *facts) bool { return f.offered >= stalled.offered+120 })
}

func TestAFalseWordsBatchLandsAndTheChainGoesBack(t *testing.T) {
	n := startNetwork(t, "")
	n.inject("{do: false_word, chain: 0, delay: 1ms}")
	f := n.await("a return", func(f *facts) bool { return f.move(0, history.Switch) != nil })
	left, back := f.move(0, history.Rollback), f.move(0, history.Switch).Block
	wasPublished := slices.ContainsFunc(f.moves[0], func(h *history.Head) bool { return h.At < left.At && h.Block == back })
	if !wasPublished || back.Number != left.Block.Number+1 {
		t.Errorf("rewound to %v, and then went to %v", left.Block, back)
	}
	n.await("settling on top", func(f *facts) bool { return f.settled(0) > back.Number })
}

func TestAWarningHoldsAChainsBlocksAndKeepsOthersFromConsumingThem(t *testing.T) {
	n := startNetwork(t, "")
	doubted := n.awaitBlock(3).branch[0][3]
	n.belay.set(func() { n.belay.gate.Doubt = []api.ChainBlock{{ChainID: n.Plan.Chains[0].ID, Block: ref(doubted)}} })
	number := n.Plan.Chains[0].NumberAt(time.Now()) + 2
	f := n.awaitBlock(number)
	if slices.ContainsFunc(f.branch[1][number].Consumed, func(c history.Consumed) bool { return c.Chain == 0 && c.Number >= 3 }) {
		t.Error("a block that was in doubt was consumed from")
	}
	n.await("a held block that consumes the rest", func(f *facts) bool {
		return slices.ContainsFunc(f.moves[0], func(h *history.Head) bool {
			held := h.At >= history.At(n.Plan.Chains[0].Due(h.Block.Number).Add(maxHold))
			return held && len(f.blocks[h.Block.Hash].Consumed) > 0
		})
	})
	if n.read().move(0, history.Obey) != nil {
		t.Error("the chain rewound for a warning")
	}
}

func TestAMessageThatIsTooYoungIsConsumedLater(t *testing.T) {
	n := startNetwork(t, "", func(w *workload.Workload) { w.Traffic.SameTimestampShare = 0 })
	n.belay.set(func() { n.belay.young = true })
	first := n.awaitBlock(1).head(0).Number + 2
	refused := n.awaitBlock(first + 6).head(0)
	n.belay.set(func() { n.belay.young = false })
	// A new message is from the source's last few blocks.
	wasKept := func(m history.Consumed) bool { return m.Timestamp+6 <= refused.Timestamp }
	n.await("a message that was refused", func(f *facts) bool {
		return slices.ContainsFunc(f.branch[0][refused.Number+1:], func(b *history.Block) bool {
			return slices.ContainsFunc(b.Consumed, wasKept)
		})
	})
}
