package watch

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// viewSlackBlocks is how far a view reaches below the finalized head, so that it
	// also serves a snapshot that is a moment old.
	viewSlackBlocks = 256
	// maxAncestors bounds one request for headers.
	maxAncestors = 512
)

// View is a branch as its head endpoint showed it. It is immutable.
type View struct {
	// Began is when the request for the head began. It is zero before the first reply.
	Began time.Time
	// revision is the chain's agreed revision, as held before that request.
	revision uint64
	// current is when a request last began whose reply was exactly the agreed head,
	// which was then at revision currentRevision.
	current         time.Time
	currentRevision uint64
	// fell is set if the endpoint has itself come down to this head. Without that, a head that
	// merely lacks the agreed top is lagging: another node may just have had those blocks sooner.
	fell, lagging bool
	// headers are consecutive, from block first up to the head. They reach down to
	// the finalized head at least, unless the head itself is lower.
	first   uint64
	headers []safety.Header
}

// Head returns the head, or zero before the first reply.
func (v *View) Head() api.Block {
	if len(v.headers) == 0 {
		return api.Block{}
	}
	return v.at(v.first + uint64(len(v.headers)) - 1)
}

// Has reports whether a block is on the branch shown.
func (v *View) Has(b api.Block) bool {
	return v.spans(b.Number) && v.at(b.Number) == b
}

// Replaces reports whether the branch shown has another block at a block's height.
func (v *View) Replaces(b api.Block) bool { return v.spans(b.Number) && v.at(b.Number) != b }

func (v *View) spans(number uint64) bool {
	return number >= v.first && number-v.first < uint64(len(v.headers))
}

// Recorded reports whether a state with that revision holds all that the endpoint had at a time.
func (v *View) Recorded(revision uint64, by time.Time) bool {
	return revision >= v.currentRevision && !v.current.Before(by)
}

func (v *View) at(number uint64) api.Block {
	return api.Block{Number: number, Hash: v.headers[number-v.first].Hash}
}

// branch is a chain's, or settlement's, agreed blocks from the finalized one to the top.
type branch struct {
	final, top uint64
	at         func(number uint64) safety.Header
	revision   uint64
}

func (b branch) has(block api.Block) bool {
	return block.Number >= b.final && block.Number <= b.top && b.at(block.Number).Hash == block.Hash
}

// base returns the highest block of the view that is on the agreed branch. If
// there is none, it returns the view's block at the finalized height, or its head if that is lower.
func (v *View) base(agreed branch) api.Block {
	n := min(v.Head().Number, agreed.top)
	for n > max(agreed.final, v.first) && !agreed.has(v.at(n)) {
		n--
	}
	return v.at(max(n, v.first))
}

// succeed completes a new view, given the one before and what was agreed when its request began.
func (v *View) succeed(last *View, began time.Time, agreed branch) {
	head := v.Head()
	v.Began, v.revision = began, agreed.revision
	if head.Number == agreed.top && agreed.has(head) {
		v.current, v.currentRevision = began, agreed.revision
		return
	}
	v.current, v.currentRevision = last.current, last.currentRevision
	v.fell = head.Number < last.Head().Number || last.fell && head == last.Head()
	v.lagging = !v.fell && (agreed.has(head) || head.Number < agreed.final)
}

// moveTo returns the view whose head is the one given. It fetches ancestors until
// it meets the old view or the agreed branch, so a plain rollback needs no fetch.
func (v *View) moveTo(ctx context.Context, from *ethrpc.Chain, head ethrpc.Header, agreed branch) (*View, error) {
	if v.Has(head.Block()) && v.first <= agreed.final {
		return v.upTo(head.Number, agreed), nil
	}
	fresh := []ethrpc.Header{head} // newest first
	for want := 1; ; want = min(4*want, maxAncestors) {
		if stem, used := v.stemFor(fresh, agreed); stem != nil {
			for _, h := range slices.Backward(fresh[:used]) {
				stem.headers = append(stem.headers, safety.Header{Hash: h.Hash, Time: h.Time})
			}
			return stem, nil
		}
		lowest := fresh[len(fresh)-1]
		older, err := from.Ancestors(ctx, lowest, int(min(uint64(want), lowest.Number-agreed.final)))
		if len(older) == 0 {
			return nil, err
		}
		fresh = append(fresh, older...)
	}
}

// stemFor returns a view on which the first used of the fresh headers stand, or nil if more are needed.
func (v *View) stemFor(fresh []ethrpc.Header, agreed branch) (stem *View, used int) {
	for k := max(0, len(fresh)-maxAncestors); k < len(fresh); k++ {
		h := fresh[k]
		parent := api.Block{Number: h.Number - 1, Hash: h.Parent}
		switch {
		case h.Number <= agreed.final:
			return &View{first: h.Number}, k + 1
		case v.Has(parent) && v.first <= agreed.final:
			return v.upTo(parent.Number, agreed), k + 1
		case agreed.has(parent):
			stem = &View{first: agreed.final}
			for n := agreed.final; n <= parent.Number; n++ {
				stem.headers = append(stem.headers, agreed.at(n))
			}
			return stem, k + 1
		}
	}
	return nil, 0
}

// upTo returns a copy that ends at a block, and drops what is long final.
func (v *View) upTo(number uint64, agreed branch) *View {
	next := &View{first: v.first, headers: v.headers[:number-v.first+1]}
	if len(next.headers) < len(v.headers) {
		// Appending must not overwrite what readers of the old view still see.
		next.headers = slices.Clip(next.headers)
	}
	if low := min(agreed.final, number); low > next.first+viewSlackBlocks {
		drop := low - viewSlackBlocks - next.first
		next.first, next.headers = next.first+drop, next.headers[drop:]
	}
	return next
}
