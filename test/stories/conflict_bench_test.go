package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// honest is a sequencer that obeys its notices, and consumes the newest log of its source that is cross-unsafe.
type honest struct {
	*chain
	source *chain
}

func (s honest) build(v *node, known map[api.Block]*block, timestamp uint64) {
	parent, logs := s.Head(), []chaintest.Log{hello}
	gate, _ := v.client.Gate(v.t.Context(), s.ID)
	if r := gate.Rebuild; r != nil && known[r.RebuildOn] != nil && onBranch(parent, r.FirstReplaced) {
		parent = known[r.RebuildOn]
	} else if s.source != nil && s.source.Head().Parent != nil && v.isValid(s.source.Head()) {
		logs = append(logs, consume(s.source.Head().Message(0)))
	}
	b := s.Move(parent.ChildAt(timestamp, logs...))
	known[b.Block] = b
}

func onBranch(head *block, b api.Block) bool {
	for head.Number > b.Number {
		head = head.Parent
	}
	return head.Block == b
}

func (v *node) isValid(b *block) bool {
	return strings.HasPrefix(v.ask(checkOf(b.Message(0), api.CrossUnsafe)), "valid")
}

// BenchmarkConflict has C consume from B, and B from A, with a block on each every 250 ms. Then A posts a rival of
// its eighth newest block. For 20 s it counts the blocks that notices undo, and the time for which C's newest log is not valid.
// Where the batch is unserved, an operator voids it after 5 s, if the build has that command. Set BELAY_BIN to measure another build.
func BenchmarkConflict(b *testing.B) {
	const pace, before, after, depth = 250 * time.Millisecond, 12, 80, 8
	for _, kind := range []string{"sound", "forged", "unserved"} {
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				n, voters := threeVoters(b)
				v, known, stalled := voters[0], map[api.Block]*block{}, 0
				for _, c := range n.rollups() {
					c.Pause() // Each builds by the ticks below.
				}
				var rival *block
				for tick, ticks := 0, time.Tick(pace); tick < before+after; tick++ {
					if <-ticks; tick > before && !v.isValid(n.C.Head()) {
						stalled++
					}
					for _, s := range []honest{{n.C, n.B}, {n.B, n.A}, {n.A, nil}} {
						s.build(v, known, uint64(time.Now().Unix())+1)
					}
					if tick == before {
						rival = postRival(n, kind, depth, known)
					} else if kind == "unserved" && tick == before+int(5*time.Second/pace) {
						_, _ = v.admin.VoidBlock(b.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: rival.Hash, Reason: "unserved"})
					}
				}
				notices, err := v.client.Notices(b.Context(), 0)
				must(b, err)
				undone := uint64(0)
				for _, notice := range notices {
					undone += notice.BlocksReplaced()
				}
				b.ReportMetric(float64(undone), "blocks-undone")
				b.ReportMetric((time.Duration(stalled) * pace).Seconds(), "s-not-valid")
			}
		})
	}
}

// postRival posts A's blocks up to one that is some way down, with a rival in its place.
func postRival(n *network, kind string, depth int, known map[api.Block]*block) *block {
	replaced := n.A.Head()
	for range depth - 1 {
		replaced = replaced.Parent
	}
	logs := []chaintest.Log{emit("posted")}
	if kind == "forged" {
		logs = append(logs, consume(forged(replaced.Parent.Message(0))))
	}
	rival := replaced.Parent.ChildAt(replaced.Time, logs...)
	if kind == "unserved" {
		n.A.Forget(rival)
	} else {
		known[rival.Block] = rival
	}
	batch := []*block{rival}
	for b := rival.Parent; b.Parent != nil; b = b.Parent {
		batch = append([]*block{b}, batch...)
	}
	n.S.Add(post(batch...))
	return rival
}
