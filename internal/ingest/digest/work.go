package digest

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
)

// blockID is a short name for a block. A chain that makes two of its own blocks
// share one can only delay itself.
type blockID struct {
	Chain uint32
	Hash  uint64
}

func idOf(chain int, b api.Block) blockID {
	return blockID{uint32(chain), binary.BigEndian.Uint64(b.Hash[:])}
}

// work is what a validator tells the others with each heartbeat.
type work struct {
	// Claimed has the blocks that it is getting on with, or will as soon as it has room.
	// Nobody else starts on those, however long they take.
	Claimed []blockID
	// Passed has the blocks that it has tried, and cannot fetch or cannot decide.
	Passed []blockID
	// Unreadable has the chains whose nodes do not serve it at present.
	Unreadable []uint32
}

// maxListed keeps each of the three lists within a third of a heartbeat. An ID takes at most 15 bytes.
// A block that is left out is only done twice, or done late.
const maxListed = cluster.MaxWorkBytes / 3 / 16

func (w work) encode() []byte {
	w.Claimed, w.Passed = w.Claimed[:min(len(w.Claimed), maxListed)], w.Passed[:min(len(w.Passed), maxListed)]
	w.Unreadable = w.Unreadable[:min(len(w.Unreadable), maxListed)]
	encoded, _ := rlp.EncodeToBytes(&w) // RLP can express all these types.
	return encoded
}

// team is the validators that share the work, in the same order on each.
type team []member

type member struct {
	self            bool
	claimed, passed map[blockID]bool
	unreadable      map[uint32]bool
}

// newMember reads what a peer has said. What cannot be read says nothing.
func newMember(encoded []byte) member {
	var w work
	_ = rlp.DecodeBytes(encoded, &w)
	return member{claimed: setOf(w.Claimed), passed: setOf(w.Passed), unreadable: setOf(w.Unreadable)}
}

func setOf[T comparable](list []T) map[T]bool {
	set := make(map[T]bool, len(list))
	for _, item := range list {
		set[item] = true
	}
	return set
}

// claims reports whether another validator is getting on with a block.
func (t team) claims(id blockID) bool {
	for _, m := range t {
		if m.claimed[id] {
			return true
		}
	}
	return false
}

// ahead counts the validators whose turn for a block comes before ours, and those of them that have
// not said that they cannot do it. A validator that is not in the team comes after all who are.
func (t team) ahead(id blockID, ticket uint64) (all, able int) {
	for k := range uint64(len(t)) {
		m := t[(ticket%uint64(len(t))+k)%uint64(len(t))]
		if m.self {
			break
		}
		if all++; !m.passed[id] && !m.unreadable[id.Chain] {
			able++
		}
	}
	return all, able
}
