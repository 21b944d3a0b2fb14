package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// maxDips bounds how many successive falls of a node's head are timed.
const maxDips = 16

// Reply is a node's answer to one request for its head.
type Reply struct {
	// Branch ends at Tip, the node's head. If that is above [Agreed.Horizon], it
	// ends there, and the rest is read once this much is agreed.
	Branch
	Tip     api.Block
	TipTime uint64
	// Finalized is the highest block of Branch that a settlement node calls final, or 0.
	Finalized       uint64
	Asked, Answered time.Time
}

// Reading is what one node has shown one validator, and since when. It is immutable.
// The zero Reading is that of a node that has never answered.
type Reading struct {
	Reply
	// Revision is the agreed branch's, as the validator held it before it asked. The
	// fields below compare the node with that branch.
	Revision uint64
	top      uint64
	shared   uint64

	// moved is the earliest time at which the node's head can have last changed.
	moved time.Time

	// rival is the node's first block that differs from an agreed one, or zero.
	rival since[api.Block]
	// opposed is the agreed block of rival's height, and held the highest agreed block that the node has ever shown.
	opposed, held api.Block
	// mayTrail is set if the node may only have yet to follow its chain away from rival: it
	// has never shown opposed, or it held rival while that was agreed, or it was not being watched.
	mayTrail bool

	// lacks is an agreed block that the node has not reached, or 0.
	lacks since[uint64]
	// overFinal is set while the node calls final what is not agreed to be.
	overFinal since[bool]

	// peak is the longest branch that the node has shown, and has not replaced.
	peak Branch
	// dips has the heads below its peak that it has come down to, highest first.
	dips []dip

	// At each of these times, the node had no block beyond those of that revision. The
	// second is the revision before, for a question whose state is a moment older than the reading.
	recorded [2]since[uint64]
	// ahead is a head that it showed before that was agreed.
	ahead since[api.Block]
}

// since is a value, and the time from which it holds.
type since[T comparable] struct {
	value T
	at    time.Time
}

// then keeps the time if the value is the same.
func (s since[T]) then(value T, at time.Time) since[T] {
	if value == s.value {
		return s
	}
	return since[T]{value, at}
}

// dip says for how long a node has been seen no higher than a block, without rising.
type dip struct {
	to     uint64
	lasted time.Duration
}

// Next returns the reading after one more reply. The validator held agreed before it asked.
func (r *Reading) Next(reply Reply, agreed Agreed) *Reading {
	next := *r
	next.Reply, next.Revision, next.top = reply, agreed.Revision, agreed.Top
	next.shared, _ = reply.shares(agreed.Final, agreed.Top, agreed.At)
	if reply.Tip != r.Tip {
		next.moved = r.whenMoved(reply, agreed)
	}
	next.noteRival(r, agreed)
	switch {
	case next.shared >= agreed.Live:
		next.lacks = since[uint64]{}
	case next.shared >= r.lacks.value:
		next.lacks = since[uint64]{agreed.Live, reply.Answered}
	}
	next.overFinal = r.overFinal.then(reply.Finalized > agreed.Final, reply.Answered)
	if head := reply.Head(); head.Number >= r.peak.Head().Number || r.peak.Replaces(head) {
		next.peak = reply.Branch
	}
	next.dips = next.timeDips(r, agreed)
	next.noteRecorded(agreed)
	return &next
}

// noteRival times a rival anew whenever it, or the block that it would displace, is another.
func (r *Reading) noteRival(last *Reading, agreed Agreed) {
	if number, any := last.peak.shares(agreed.Final, agreed.Top, agreed.At); any && (number > r.held.Number || !agreed.Has(r.held)) {
		r.held = agreed.At(number)
	}
	rival := r.Branch.rival(agreed)
	if r.opposed = (api.Block{}); rival != (api.Block{}) {
		r.opposed = agreed.At(rival.Number)
	}
	if rival != last.rival.value || r.opposed != last.opposed {
		left := agreed.Has(r.held) && r.held.Number >= rival.Number
		r.rival = since[api.Block]{rival, r.Answered}
		r.mayTrail = !left || last.Asked.IsZero() || last.Has(rival) && last.shared >= rival.Number
	}
}

// whenMoved dates a change of head. It came after the last request, but that may be long
// ago, or never. Then the block's own timestamp says how old the head is, so that a validator
// does not take a frozen node for a lively one just because it has restarted. A timestamp
// from the future says nothing. At worst, the node is believed from its next block on.
//
// The exception is a chain that is about to be launched. Its only block is final and is stamped with
// the launch, so its nodes are right to stand still until then.
func (r *Reading) whenMoved(reply Reply, agreed Agreed) time.Time {
	const maxClockSkewSeconds, maxLaunchSeconds = 2, 24 * 60 * 60
	if now := uint64(reply.Asked.Unix()); reply.TipTime > now+maxClockSkewSeconds {
		if agreed.Top == agreed.Final && agreed.Has(reply.Tip) && reply.TipTime <= now+maxLaunchSeconds {
			return time.Unix(int64(reply.TipTime), 0)
		}
		return r.Asked
	}
	age := max(0, reply.Asked.Sub(time.Unix(int64(reply.TipTime), 0)))
	return later(r.Asked, reply.Asked.Add(-age))
}

// timeDips counts only the time for which the node was watched. One that crashes twice
// may well come back at the same old head, and have risen in between.
func (r *Reading) timeDips(last *Reading, agreed Agreed) []dip {
	tip := r.Tip.Number
	if agreed.settlement != nil || tip < agreed.Posted || tip >= agreed.Top || r.shared != tip || !r.peak.Has(agreed.At(tip+1)) {
		return nil
	}
	var dips []dip
	if tip <= last.Tip.Number && agreed.Top <= last.top {
		watched := min(max(0, r.Asked.Sub(last.Asked)), MaxLag)
		dips = slices.DeleteFunc(slices.Clone(last.dips), func(d dip) bool { return d.to >= agreed.Top })
		for k := range dips {
			dips[k].lasted += watched
		}
	}
	if n := len(dips); n == 0 || tip < dips[n-1].to && n < maxDips {
		// The head came down some time before the reply, so the wait for that does not count.
		dips = append(dips, dip{to: tip, lasted: -r.Answered.Sub(r.Asked)})
	}
	return dips
}

// noteRecorded finds the latest time by which the node had nothing that is not agreed now.
func (r *Reading) noteRecorded(agreed Agreed) {
	switch {
	case r.Tip == agreed.At(agreed.Top):
		r.record(agreed.Revision, r.Asked)
		r.ahead = since[api.Block]{}
		return
	case r.ahead.at.IsZero():
	case agreed.Has(r.ahead.value):
		r.record(agreed.Revision, r.ahead.at)
	case r.Has(r.ahead.value):
		return
	}
	if r.ahead = (since[api.Block]{}); !agreed.Has(r.Tip) && r.Tip.Number > agreed.Final {
		r.ahead = since[api.Block]{r.Tip, r.Asked}
	}
}

func (r *Reading) record(revision uint64, at time.Time) {
	if revision != r.recorded[0].value {
		r.recorded[1] = r.recorded[0]
	}
	r.recorded[0] = since[uint64]{revision, at}
}

// InStep reports whether the node held every live block that was agreed when it was asked.
func (r *Reading) InStep() bool { return r.lacks.value == 0 && r.rival.value == api.Block{} }

// RivalSince returns when the node first showed its rival to an agreed block. It is zero if there is none.
func (r *Reading) RivalSince() time.Time {
	if r.rival.value == (api.Block{}) {
		return time.Time{}
	}
	return r.rival.at
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
