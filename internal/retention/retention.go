// Package retention tells the log index which logs it must keep, by the agreed state and by what the nodes show.
// It also holds back a new disk, or a new voter, that lacks logs which only its peers have.
package retention

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// Keeper does that for one validator.
type Keeper struct {
	// Name is the validator's.
	Name      string
	Log       *raftlog.Log
	Replica   *cluster.Replica
	Quorum    *quorum.Access
	Transport *peer.Transport
	Sources   ingest.Current

	// readyWith has the chains that there were when the validator was first ready.
	readyWith atomic.Pointer[safety.Network]
}

// Unserved reports whether a chain's nodes may never serve its blocks again: it is abandoned, or none that answers
// has its finalized head, as when they have lost their disks.
func (k *Keeper) Unserved(chain message.ChainID) bool {
	f, snapshot := k.Sources(), k.Replica.Load()
	i, known := snapshot.IndexOf(chain)
	if f == nil || (known && (i >= len(f.Chains()) || !f.Logs.Filler.KnowsFinal(chain))) {
		return true // Its nodes have yet to be asked.
	}
	return known && (snapshot.Chain(i).Abandoned() || withFinalHead(f.Chains()[i].Watcher.Nodes(), snapshot.Chain(i)) == 0)
}

// withFinalHead counts the nodes that have lately shown a chain's finalized head.
func withFinalHead(nodes *verdict.Nodes, c safety.Chain) (count int) {
	final := c.At(c.Height(api.Finalized)).Block
	for _, r := range nodes.Readings {
		if isLatest(r.Reply) && r.Has(final) {
			count++
		}
	}
	return count
}

// isLatest reports whether the next reply may simply not have come yet. When polls are slow, that one takes as long as this did.
// To take those nodes for gone would add syncs and copies to the work of a validator that is already late.
func isLatest(r verdict.Reply) bool {
	return time.Since(r.Asked) < verdict.MaxLag+2*min(max(0, r.Answered.Sub(r.Asked)), verdict.MaxLag)
}

// Voters lists the validators among which the old logs are shared out.
func (k *Keeper) Voters() (voters []logindex.Voter) {
	for _, m := range k.Log.Members() {
		if m.Voter {
			voters = append(voters, logindex.Voter{Name: m.Name, Peer: m.Peer, Self: m.Name == k.Name})
		}
	}
	return voters
}

// Unfinalized lists a chain's finalized head, and the live blocks above it that have a digest.
func (k *Keeper) Unfinalized(chain message.ChainID) (blocks []api.Block) {
	snapshot := k.Replica.Load()
	if i, known := snapshot.IndexOf(chain); known {
		c := snapshot.Chain(i)
		for n := c.Height(api.Finalized); n <= c.Height(api.LocalUnsafe); n++ {
			if b := c.At(n); b.Digested || b.Level == api.Finalized {
				blocks = append(blocks, b.Block)
			}
		}
	}
	return blocks
}

// Entrusted lists a chain's finalized head, and the blocks above it that some voter has said are saved.
func (k *Keeper) Entrusted(chain message.ChainID) (blocks []api.Block) {
	snapshot := k.Replica.Load()
	if i, known := snapshot.IndexOf(chain); known {
		c := snapshot.Chain(i)
		end, _ := c.AwaitsHashing()
		for n := c.Height(api.Finalized); n < end && n <= c.Height(api.LocalUnsafe); n++ {
			blocks = append(blocks, c.At(n).Block)
		}
	}
	return blocks
}

// Fallen yields a chain's blocks above its finalized head that are invalid, or have left its branch.
func (k *Keeper) Fallen(chain message.ChainID) iter.Seq[api.Block] {
	return func(yield func(api.Block) bool) {
		snapshot := k.Replica.Load()
		i, known := snapshot.IndexOf(chain)
		if !known {
			return
		}
		c := snapshot.Chain(i)
		for n := c.Height(api.LocalUnsafe) + 1; n <= c.Top(); n++ {
			if !yield(c.At(n).Block) {
				return
			}
		}
		c.GoneAbove(c.Height(api.Finalized))(yield)
	}
}

// SetFinal tells the filler from where to work back. It goes by snapshots and not by
// records, as a checkpoint raises finality with no record to observe.
func SetFinal(filler *fill.Filler, state *safety.State) {
	type head struct {
		chain message.ChainID
		safety.Block
	}
	var risen []head
	for i := range state.Network().Chains {
		if c := state.Chain(i); !filler.HasFinal(c.ID(), c.Height(api.Finalized)) {
			risen = append(risen, head{c.ID(), c.At(c.Height(api.Finalized))})
		}
	}
	// The earliest comes first, as logs expire by the earliest head that the filler knows.
	slices.SortFunc(risen, func(a, b head) int { return cmp.Compare(a.Time, b.Time) })
	for _, final := range risen {
		filler.SetFinal(final.chain, final.Block.Block, final.Time)
	}
	noteRetired(filler, state)
}

// noteRetired lets the history of retired chains expire.
func noteRetired(filler *fill.Filler, state *safety.State) {
	for i := range state.Network().Chains {
		if c := state.Chain(i); c.Retired() {
			filler.Retire(c.ID())
		}
	}
}
