package chain

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// The chain publishes block N at second N, and the distortions last from second 10.5 to 16.5.
func TestWhatADistortedNodeShows(t *testing.T) {
	pace := planWith(func(w *workload.Workload) { w.Network.BlockTime = time.Second }).Chains[0]
	at := func(second int) time.Time { return pace.Due(uint64(second)).Add(time.Second / 2) }
	blocks := make([]*Block, 19)
	for number := range blocks {
		blocks[number] = new(Block)
		blocks[number].Number = uint64(number)
	}
	ancestor := func(b *Block, number uint64) *Block { return blocks[min(b.Number, number)] }
	lower, lateFreeze := distortion{Do: workload.Lie, How: workload.LieLower}, distortion{Do: workload.Freeze, From: at(13), Until: at(18)}
	for want, distortions := range map[string][]distortion{
		"9 10 10 10 10 10 10 16 17":          {{Do: workload.Freeze}},
		"9 10 10 10 11 12 13 16 17":          {{Do: workload.Lag, Delay: 2 * time.Second}},
		"9 7 8 9 10 11 12 16 17":             {lower},
		"9 4 5 6 8 10 13 16 17":              {{Do: workload.Kill, Lowest: 4}},
		"9 7 8 9 10 10 10 10 10":             {lower, lateFreeze},
		"9 10 10 10 10 10 10 10 10":          {{Do: workload.Freeze}, lateFreeze},
		"9 8+2 8+3 8+4 8+5 8+6 8+7 16 17":    {{Do: workload.Lie, How: workload.LieFork, ForkAt: at(10)}},
		"9 3+7 3+8 3+9 3+10 3+11 3+12 16 17": {{Do: workload.Lie, How: workload.LieFork, ForkAt: at(5)}},
		"9 10! 11! 12! 13! 14! 15! 16 17":    {{Do: workload.Lie, How: workload.LieFinality}},
		"9 10 10 10 10 11 12 16 17":          {{Do: workload.Lag, Delay: 3 * time.Second}, {Do: workload.Lag, Delay: time.Second}},
	} {
		p := past{pace: pace}
		for _, d := range distortions {
			if d.From.IsZero() {
				d.From, d.Until = at(10), at(16)
			}
			p.distortions = append(p.distortions, d)
		}
		var shown []string
		for second := 1; second <= 17; second++ {
			p.add(move{at: pace.Due(uint64(second)), head: blocks[second]})
			shown = append(shown, describe(p.look(at(second), ancestor)))
		}
		if got := strings.Join(shown[8:], " "); got != want {
			t.Errorf("%+v shows %s, want %s", distortions, got, want)
		}
	}
}

func describe(l look) string {
	switch {
	case l.fork != nil:
		return fmt.Sprint(l.fork.base.Number, "+", l.fork.top-l.fork.base.Number)
	case l.allFinal:
		return fmt.Sprint(l.head.Number, "!")
	}
	return fmt.Sprint(l.head.Number)
}

// planAtBlock returns a plan in which a block is the newest that is due, and stays so for an hour.
func planAtBlock(number int) *traffic.Plan {
	w := workload.Default()
	w.Network.BlockTime = time.Hour
	return traffic.NewPlan(w, time.Now().Add(-time.Duration(number-1)*time.Hour))
}

func lie(t *testing.T, n *Node, event string) {
	t.Helper()
	e := must(n.plan.Workload.ParseEvent([]byte("{node: chain-0, for: 1h, " + event + "}")))
	must(n.stageDistortion(t.Context(), control.Order{Key: event, Event: e, At: time.Now()}))
}

func TestLiarsServeOneWellFormedFork(t *testing.T) {
	plan := planAtBlock(6)
	var heads []common.Hash
	for range 2 {
		n := open(t, t.TempDir(), plan)
		grow(t, n, 6)
		client := dial(t, n, "ws")
		lie(t, n, "do: lie, how: fork")
		head := must(client.HeaderByNumber(t.Context(), nil))
		parent := must(client.HeaderByHash(t.Context(), head.ParentHash))
		if head.Number.Uint64() != 6 || n.Find(head.Hash()) != nil || n.Find(parent.Hash()) != nil || parent.ParentHash != n.At(4).Hash {
			t.Fatalf("the fork is %+v on %+v", head, parent)
		}
		madeUp := plan.MadeUp(0, 6)
		if log := verify(t, client, head.Hash())[1]; log.Address != plan.Message(madeUp.Log(1)).Identifier.Origin {
			t.Errorf("the fork has the log %+v, about which no entry point would ask", log)
		}
		heads = append(heads, head.Hash())
	}
	if heads[0] != heads[1] {
		t.Errorf("two liars show %v", heads)
	}
}

func TestFalseReceiptsAreWellFormed(t *testing.T) {
	n := open(t, t.TempDir(), planAtBlock(3))
	head, client := grow(t, n, 3), dial(t, n, "http")
	var honest, falsified []hexutil.Bytes
	errHonest := client.Client().Call(&honest, "debug_getRawReceipts", head.Hash)
	lie(t, n, "do: lie, how: receipts")
	if err := client.Client().Call(&falsified, "debug_getRawReceipts", head.Hash); err != nil || errHonest != nil {
		t.Fatal(err, errHonest)
	}
	if len(falsified) != len(honest) || slices.Equal(falsified[0], honest[0]) || new(types.Receipt).UnmarshalBinary(falsified[0]) != nil {
		t.Errorf("the liar serves %v for %v", falsified, honest)
	}
}

func TestAFreezeOutlastsARestart(t *testing.T) {
	dir, plan := t.TempDir(), planAtBlock(5)
	n := open(t, dir, plan)
	frozenAt := grow(t, n, 3)
	serve(t, n, Restart{})
	lie(t, n, "do: freeze")
	newest := grow(t, n, 5)

	client := dial(t, open(t, dir, plan), "http")
	if head := must(client.HeaderByNumber(t.Context(), nil)); head.Hash() != frozenAt.Hash {
		t.Errorf("it shows block %d, want 3", head.Number)
	}
	if _, err := client.HeaderByHash(t.Context(), newest.Hash); err == nil {
		t.Error("it serves a block from after it froze")
	}
}
