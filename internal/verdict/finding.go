package verdict

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Outcome is the kind of a [Finding].
type Outcome uint8

// The outcomes. Only the first two prove anything.
const (
	// Found: a live block has the log.
	Found Outcome = iota
	// Absent: no live block has the log, provided that the chain's nodes confirm it.
	Absent
	// NotSeen: the source block has not arrived, or nobody has hashed it yet.
	NotSeen
	// NotIndexed: this validator lacks the source block's logs, and has asked for them.
	NotIndexed
)

// Finding is the result of comparing one message, which package match does.
type Finding struct {
	Outcome Outcome
	// Block is the source block, if Found. If Absent, it is the block compared, or the
	// top of the branch for a message beyond it. Unless it is final, it must stand.
	Block safety.Block
	// Reason and Lost are set if Absent. Lost is the fallen block that had the log, or zero.
	Reason api.Reason
	Lost   api.Block
	// Unread is set if Lost fell by a void, and only may have had the log.
	Unread bool
	// Unbuilt, unless zero, is the number of a block that has fallen and has not been
	// replaced. The absence holds only if the chain has built no other block there.
	Unbuilt uint64
	// Abandoned is set if the block is unbuilt because its chain has been abandoned.
	Abandoned bool
	// AfterNotice is set if the consumer came after Lost's notice. It may have drawn on a block that took Lost's place.
	AfterNotice bool
	// Consumer, unless nil, is the block that an absence would refute.
	Consumer *safety.Link
	// Rival, unless zero, is what that refutation is to rest on too.
	Rival Rival
	// ByCopyOf, unless zero, is the live block on whose copy in the log index an absence rests.
	ByCopyOf api.Block
	// Fetching is set if NotIndexed, but the log is on its way from a peer or from the archive.
	Fetching bool
}

// Against returns the block on which alone an absence rests, or zero if it rests on what the chain has not built.
func (f Finding) Against() api.Block {
	if f.Unbuilt > 0 {
		return api.Block{}
	}
	return f.Block.Block
}
