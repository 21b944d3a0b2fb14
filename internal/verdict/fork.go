package verdict

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A sequencer that comes back from an old disk builds in place of final blocks. The core has forgotten those, so its
// head looks like that of a node which is only behind. The log index tells the two apart.
//
// Example: A9 is final, and the node shows A5'. That is no proof, as it may have come back on a block that was rolled
// back long ago. The branch counts as forked only once it has grown, to A6'.

// Forked reports whether the branch is one that [Branch.Fork] gave.
func (b Branch) Forked() bool { return b.forked }

// Fork returns a forked branch that ends in some rivals of final blocks, given newest first.
// If b is forked already, they are built on it.
func (b Branch) Fork(fresh []ethrpc.Header, agreed Agreed) Branch {
	assert(len(fresh) > 0, "a fork has a block")
	if !b.forked {
		b = Branch{first: fresh[len(fresh)-1].Number}
	}
	b = Branch{first: b.first, headers: slices.Clip(b.headers), forked: true}
	for _, h := range slices.Backward(fresh) {
		b.headers = append(b.headers, safety.Header{Hash: h.Hash, Time: h.Time})
	}
	return b.upTo(fresh[0].Number, agreed)
}

func (b Branch) forkedBelow(agreed Agreed) bool { return b.forked && b.Head().Number < agreed.Final }

// rivalOfFinal names the fork. Each validator first saw it at another block, so the one that the chain has been told to
// leave is preferred, or it would be told again and again. A branch that does not reach down to that may be a new fork.
func (b Branch) rivalOfFinal(agreed Agreed) api.Block {
	if owed := agreed.Owed; owed != nil && b.Has(owed.FirstReplaced) {
		return owed.FirstReplaced
	}
	return b.At(b.first)
}
