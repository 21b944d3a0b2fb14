package verdict

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// The cascade's clock runs while any validator hears a source. So one that does not has a peer ask the nodes, and relay
// their replies. The gate and the refutations go by those replies too. No answer does.
//
// Example: one validator hears only chain A, and another only settlement. Neither alone could prove that A5 is both
// dropped and unposted. The first does so with the replies that the second relays.

// relaySlackBlocks is how many agreed blocks are relayed with a branch, as the asker's state may be a moment older.
const relaySlackBlocks = 16

// Relayed is what a source's nodes told a peer, when it asked them for this validator. Each request was sent after this
// validator's question had arrived. So "asked after X" holds by this validator's clock, whatever the peer's does.
type Relayed struct {
	Agree     int
	BlockTime time.Duration
	Sequencer bool
	Replies   []RelayedReply
	// RawHeaders has the RLP of the replies' headers, for the asker's records.
	RawHeaders [][]byte
	// ReadUnder names the settings by which the peer read the nodes. Earlier releases give none.
	ReadUnder safety.ReadUnder `json:",omitempty"`
}

// RelayedReply is one node's part of that. It has no headers if the node did not answer.
type RelayedReply struct {
	Node uint32
	Tip  api.Block
	// Stood is for how long the peer has seen that head.
	Stood time.Duration
	// Came, unless zero, is how long ago the node came to it, at most.
	Came time.Duration `json:",omitempty"`
	// LeastGap, unless zero, is as in [Shown].
	LeastGap time.Duration `json:",omitempty"`
	// Breaks is the peer's [Reply.Breaks]. Erred is as in a [Low], for any low head that the node has now.
	Breaks uint64 `json:",omitempty"`
	Erred  bool   `json:",omitempty"`
	// Headers is the top of the node's branch, newest first.
	Headers []ethrpc.Header
	// moved, unless zero, is a time of the asker's after which the node came to that head.
	moved time.Time
}

// After adds what the asker's own earlier replies show: a node that had another head then has moved since.
func (all Relayed) After(own *Nodes, asked time.Time) Relayed {
	all.Replies = slices.Clone(all.Replies)
	for k, reply := range all.Replies {
		for _, r := range own.Readings {
			hadAnotherHead := r.Node == reply.Node && r.Tip != reply.Tip
			if hadAnotherHead && r.Answered.Before(asked) {
				all.Replies[k].moved = r.Asked
			}
		}
	}
	return all
}

// Relay returns, for a peer, the replies to the requests that were sent since a time.
func (n *Nodes) Relay(agreed Agreed, since time.Time) Relayed {
	all := Relayed{Agree: n.Agree, BlockTime: n.BlockTime, Sequencer: n.Sequencer}
	for _, r := range n.Readings {
		reply := RelayedReply{Node: r.Node}
		if !r.Asked.Before(since) && len(r.headers) > 0 {
			reply.Tip, reply.Stood, reply.LeastGap = r.Tip, max(0, r.Asked.Sub(r.stay.shown)), r.leastGap
			if moved := n.movedAfter(&r.stay); !moved.IsZero() && !r.stay.undated {
				reply.Came = max(time.Nanosecond, Age(moved, since))
			}
			reply.Breaks, reply.Erred = r.Breaks, slices.ContainsFunc(r.lowHeads, func(low lowHead) bool { return low.erred })
			base := r.base(agreed, agreed.known).Number
			reply.Headers = r.downTo(max(r.first, base-min(base, relaySlackBlocks)))
		}
		all.Replies = append(all.Replies, reply)
	}
	return all
}

// downTo returns a branch's headers, from its head down to a height.
func (b Branch) downTo(low uint64) (headers []ethrpc.Header) {
	for n := low; n <= b.Head().Number; n++ {
		var parent common.Hash
		if n > b.first {
			parent = b.At(n - 1).Hash
		}
		h := b.headers[n-b.first]
		headers = append(headers, ethrpc.Header{Number: n, Hash: h.Hash, Parent: parent, Time: h.Time})
	}
	slices.Reverse(headers)
	return headers
}

// WithRelayed returns what the nodes have shown after a peer's answer, which was asked for and given at some times.
// n may be nil. The validator held agreed before it asked. An answer that is not well formed changes nothing.
func (n *Nodes) WithRelayed(all Relayed, asked, answered time.Time, agreed Agreed) *Nodes {
	isMajority := all.Agree > len(all.Replies)/2 && all.Agree <= len(all.Replies)
	if !isMajority {
		return n
	}
	next := &Nodes{Agree: all.Agree, BlockTime: all.BlockTime, Sequencer: all.Sequencer, distant: agreed.isSettlement()}
	for _, reply := range all.Replies {
		last := &Reading{Node: reply.Node}
		if n != nil {
			if k := slices.IndexFunc(n.Readings, func(r *Reading) bool { return r.Node == reply.Node }); k >= 0 {
				last = n.Readings[k]
			}
		}
		next.Readings = append(next.Readings, last.withRelayed(reply, asked, answered, agreed))
	}
	return next
}

func (r *Reading) withRelayed(reply RelayedReply, asked, answered time.Time, agreed Agreed) *Reading {
	if len(reply.Headers) == 0 {
		return r
	}
	for k, parent := range reply.Headers[1:] {
		if parent.Block() != parentOf(reply.Headers[k]) {
			return r
		}
	}
	branch, ok := r.Graft(reply.Headers, 0, agreed)
	if !ok {
		return r
	}
	whole := Reply{Branch: branch, Tip: reply.Tip, TipTime: reply.Headers[0].Time, Asked: asked, Answered: answered}
	whole.Breaks = reply.Breaks
	next := r.Next(whole, agreed)
	for k := range next.lowHeads {
		next.lowHeads[k].erred = next.lowHeads[k].erred || reply.Erred
	}
	if reply.Tip != r.Tip && !r.returnsTo(reply.Tip, agreed) {
		next.stay.moved = later(next.stay.moved, reply.moved)
	}
	next.leastGap = lesserGap(next.leastGap, max(0, reply.LeastGap))
	if reply.Came > 0 {
		next.stay.relayed = asked.Add(-reply.Came)
	}
	// Without this, nodes that the peer knows to be frozen would count again for four block times.
	next.stay.shown = earlier(next.stay.shown, later(next.stay.moved, answered.Add(-reply.Stood)))
	return next
}
