package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A message that names an unbuilt block waits until its source has passed its timestamp. The source's agreed branch
// never does if the source has left a posted block that rests on the consumer: it is sent back only to a sound one.
// So it is enough then that the branch which the source went to has passed that timestamp. Whatever that branch has,
// the batch displaces. But a posted block whose messages have not all matched may be forged, and displace nothing.
// The other branch must then lack the log too: see [Rival].
//
// Example: A1 is posted, and names B6 at its own timestamp. B1 is posted, and consumes from A1. B's nodes show B1',
// and B2' with a later timestamp. A1 falls, and B1 with it.

// Tie is the suspicion that one consumer and one source wait for each other so. The zero Tie is ready for use.
type Tie struct {
	// left is about the first posted block that the source has left.
	left  Suspicion
	rival Rival
	// revision is settlement's when the suspicion arose.
	revision uint64
}

// Suspected reports whether the last look found such a tie, proven or not.
func (t *Tie) Suspected() bool { return t.left.raised() }

// Blocks returns the posted block that the source has left, and what must be read of the other branch.
func (t *Tie) Blocks() (left api.Block, _ Rival) { return t.left.About, t.rival }

// Look reports whether the tie is proven. The evidence is that for a sending back: the source's nodes are off the
// posted block and settlement's hold its batch, both late and moving. Nor may a further batch be unrecorded.
// named is the height of the unbuilt block.
func (t *Tie) Look(
	consumer safety.Link, timestamp, named uint64, c safety.Chain, nodes *Nodes, settlement Settlement, now time.Time,
) bool {
	agreed, s := AgreedChain(c), &t.left
	left, _ := nodes.leftAndPassed(agreed, timestamp, lastReplies)
	undisputed := !c.Stale() && !c.Pending() && !c.Abandoned()
	suspected := left != noBlock && undisputed && settlement.hearing(lastReplies, time.Time{}).waitsFor(&consumer, c, left.Number)
	if !suspected || t.revision != settlement.Agreed.Revision {
		*t = Tie{revision: settlement.Agreed.Revision}
	}
	if !suspected {
		return false
	}
	s.note(left, now)
	w, moved := s.evidence(MaxLag, now), s.Since.Add(MaxLag)
	left, passedBy := nodes.leftAndPassed(agreed, timestamp, nodes.moving(w, moved))
	t.rival = Rival{PassedBy: passedBy}
	stillPosted := settlement.HeadStands(settlement.moving(w, moved)) && settlement.IsRecorded(w)
	if left != s.About {
		return false
	}
	h := s.hearing(settlement, now)
	tied := h.tiesWith(&consumer, c, left.Number, false)
	if !tied {
		t.rival = nodes.rivalFor(agreed, timestamp, named, nodes.moving(w, moved))
		tied = t.rival.coversShown() && h.tiesWith(&consumer, c, left.Number, true)
	}
	return tied && stillPosted && s.Proven(now, nodes, settlement.Nodes)
}

// leftAndPassed returns the first posted block that the nodes have left, and the first block on top of its rival
// that is later than a timestamp. Both are zero unless there are both.
func (n *Nodes) leftAndPassed(agreed Agreed, timestamp uint64, w Window) (left, passedBy api.Block) {
	shown, _ := n.Concurred(agreed, w)
	rival := shown.rival(agreed)
	if rival.Number <= agreed.Final || rival.Number > agreed.Firm {
		return noBlock, noBlock
	}
	// A childless rival may only be a sibling, by way of which the chain goes back.
	for number := rival.Number + 1; shown.spans(number); number++ {
		if shown.headers[number-shown.first].Time > timestamp {
			return agreed.At(rival.Number), shown.At(number)
		}
	}
	return noBlock, noBlock
}

// maxStandIns bounds the posted siblings that are read for one message. With more, it waits.
const maxStandIns = 8

// Rival has the blocks that can show a log to be absent from every branch that would count if a posted block fell.
// It is proof only once they have been read.
type Rival struct {
	// CoversPosted is set if StandIns has all that later batches have at the height that the message names, and then
	// zeros. Each must lack the log.
	CoversPosted bool
	StandIns     [maxStandIns]api.Block
	// At most one of these is set, for the branch for which the chain's nodes have left the posted block.
	// Named is at that height, and must lack the log. PassedBy is no higher, and must be later than the consumer.
	Named, PassedBy api.Block
}

// coversShown reports whether it covers both the later batches and such a branch.
func (r Rival) coversShown() bool {
	return r.CoversPosted && (r.Named != noBlock || r.PassedBy != noBlock)
}

// ToRead returns the blocks that must lack the log.
func (r Rival) ToRead() []api.Block {
	blocks := r.StandIns[:]
	if !slices.Contains(blocks, r.Named) {
		blocks = append(blocks, r.Named)
	}
	return slices.DeleteFunc(blocks, func(b api.Block) bool { return b == noBlock })
}

// RivalFor returns the [Rival] that the refutation of an absence needs, if it can rest only on a tie with a block that
// may be forged. It is zero if none is needed, or none is known. timestamp is the consumer's, and named the message's height.
func (s *Suspicion) RivalFor(
	f Finding, timestamp, named uint64, c safety.Chain, nodes *Nodes, settlement Settlement, now time.Time,
) Rival {
	h, number := s.hearing(settlement, now), min(max(f.Block.Number, f.Unbuilt), c.Firm())
	if number <= c.Height(api.CrossUnsafe) || !h.waitsFor(f.Consumer, c, number) || h.tiesWith(f.Consumer, c, number, false) {
		return Rival{}
	}
	return nodes.rivalFor(AgreedChain(c), timestamp, named, nodes.moving(s.evidence(MaxLag, now), s.Since.Add(MaxLag)))
}

func (n *Nodes) rivalFor(agreed Agreed, timestamp, named uint64, w Window) (r Rival) {
	standIns, all := agreed.chain.StandInsAt(named, maxStandIns)
	if !all {
		return r
	}
	r.CoversPosted = true
	copy(r.StandIns[:], standIns)
	shown, _ := n.Concurred(agreed, w)
	first := shown.rival(agreed)
	for number := first.Number; first != noBlock && number <= named && shown.spans(number); number++ {
		if shown.headers[number-shown.first].Time > timestamp {
			r.PassedBy = shown.At(number)
			break
		} else if number == named {
			r.Named = shown.At(number)
		}
	}
	return r
}
