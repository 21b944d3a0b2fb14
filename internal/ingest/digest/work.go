package digest

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/cluster"
)

// blockID is a short name for a block. A chain that makes two of its own blocks
// share one can only delay itself.
type blockID struct {
	Chain uint32
	Hash  uint64
}

func idOf(chain int, b api.Block) blockID {
	return blockID{uint32(chain), binary.BigEndian.Uint64(b.Hash[:]) + b.Number} // A batch may put one hash at several heights.
}

// work is what a validator tells the others with each heartbeat.
type work struct {
	// Index is how far it had applied the agreed log. It knows nothing of later blocks, and has dropped those decided by then.
	Index uint64
	// Claimed has the blocks that it is getting on with. Nobody else starts on those, until they are overdue.
	Claimed []blockID
	// Passed has the blocks that it has tried, and cannot fetch or cannot decide.
	Passed []blockID
	// Busy has the chains of which it has more blocks in hand than it lists, running or waiting for room.
	// Unreadable has those whose nodes do not serve it at present.
	Busy, Unreadable []uint32
	// Returning has the abandoned chains whose nodes show it a new block.
	Returning []newHead `rlp:"optional"`
	// Pace is how many bytes of published blocks it has lately hashed in a second.
	Pace uint64 `rlp:"optional"`
	// Backlogged is set while published blocks or second hashings wait there for their turn.
	Backlogged bool `rlp:"optional"`
	// LinkRate and LinkFull are its [intake.State]. Short is set while it has a [Digester.Shortage].
	LinkRate uint64 `rlp:"optional"`
	LinkFull bool   `rlp:"optional"`
	Short    bool   `rlp:"optional"`
	// LogPressed is set while the bytes of its agreed log wait for its links.
	LogPressed bool `rlp:"optional"`
}

// newHead is the height of such a block. It takes at most 13 bytes.
type newHead struct {
	Chain  uint32
	Number uint64
}

// Each of the first four lists has a quarter of a heartbeat, and the last fits in what they leave. A block takes at most 15 bytes, and a chain 3.
const (
	maxListed       = cluster.MaxWorkBytes / 4 / 16
	maxListedChains = cluster.MaxWorkBytes / 4 / 4
)

func (w work) encode() []byte {
	for _, id := range w.Claimed[min(len(w.Claimed), maxListed):] {
		w.Busy = append(w.Busy, id.Chain)
	}
	slices.Sort(w.Busy)
	w.Claimed, w.Passed = atMost(maxListed, w.Claimed), atMost(maxListed, w.Passed)
	w.Busy, w.Unreadable = atMost(maxListedChains, slices.Compact(w.Busy)), atMost(maxListedChains, w.Unreadable)
	w.Returning = atMost(maxListedChains/8, w.Returning)
	encoded, _ := rlp.EncodeToBytes(&w) // RLP can express all these types.
	return encoded
}

func atMost[T any](n int, list []T) []T { return list[:min(n, len(list))] }

// team is the validators that share the work, in the same order on each.
type team []member

type member struct {
	self              bool
	said              []byte
	claimed, passed   map[blockID]bool
	busy, unreadable  map[uint32]bool
	returning         []newHead
	backlogged, short bool
	logPressed        bool
	link              intake.State
	index, pace       uint64
}

// newMember reads what a peer has said. What cannot be read says nothing.
func newMember(encoded []byte) member {
	var w work
	_ = format.DecodeMessage(encoded, &w)
	return member{
		said: encoded, claimed: setOf(w.Claimed), passed: setOf(w.Passed), busy: setOf(w.Busy),
		unreadable: setOf(w.Unreadable), returning: w.Returning, index: w.Index, pace: w.Pace,
		backlogged: w.Backlogged, short: w.Short, logPressed: w.LogPressed, link: intake.State{Full: w.LinkFull, Rate: w.LinkRate},
	}
}

func setOf[T comparable](list []T) map[T]bool {
	set := make(map[T]bool, len(list))
	for _, item := range list {
		set[item] = true
	}
	return set
}

// update takes the latest heartbeats. It decodes only those that have changed.
func (t *team) update(workers []cluster.Worker) {
	if len(*t) != len(workers) {
		*t = make(team, len(workers))
	}
	for k, w := range workers {
		if !bytes.Equal((*t)[k].said, w.Work) {
			(*t)[k] = newMember(w.Work)
		}
		(*t)[k].self = w.Self
	}
}

// claims reports whether another validator is getting on with a block.
func (t team) claims(id blockID) bool {
	return slices.ContainsFunc(t, func(m member) bool { return m.claimed[id] })
}

// claimants counts the other validators that are getting on with a block.
func (t team) claimants(id blockID) (count int) {
	for _, m := range t {
		if m.claimed[id] {
			count++
		}
	}
	return count
}

func (t team) hasSelf() bool {
	return slices.ContainsFunc(t, func(m member) bool { return m.self })
}

// index returns the furthest that another validator has applied the log.
func (t team) index() (furthest uint64) {
	for _, m := range t {
		furthest = max(furthest, m.index)
	}
	return furthest
}

// before yields the validators whose turn for a task comes before ours. One that is not in the team comes after all who are.
func (t team) before(task *task) iter.Seq[member] {
	return func(yield func(member) bool) {
		for k := range uint64(len(t)) {
			if m := t[(task.ticket%uint64(len(t))+k)%uint64(len(t))]; m.self || !yield(m) {
				return
			}
		}
	}
}

// ahead counts those, and those of them that have not said that they cannot do it.
// excused is set if one of the able ones has a reason not to have claimed it yet.
func (t team) ahead(task *task) (all, able int, excused bool) {
	id := task.id()
	for m := range t.before(task) {
		if all++; !m.passed[id] && !m.unreadable[id.Chain] {
			able++
			excused = excused || m.busy[id.Chain] || m.index < task.agreedBy
		}
	}
	return all, able, excused
}
