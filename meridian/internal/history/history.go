// Package history is what a run of Meridian leaves behind for the judge: what
// the chains and settlement did, what Belay answered, and what the runner broke.
//
// Each incarnation of a process appends to its own files through a [Writer].
// Records hold facts, never opinions: a check does not say whether it was meant
// to be forged. Chains are named by their index in [Run.Chains], validators by
// their index in [Run.Validators], and other nodes as in a workload ("chain-3").
package history

import (
	"encoding/binary"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// Time is microseconds since the Unix epoch, by the recording machine's clock.
// Zero means never.
type Time int64

// Spans of [Time].
const (
	Millisecond Time = 1000
	Second           = 1000 * Millisecond
)

// Now returns the present time.
func Now() Time { return At(time.Now()) }

// At converts a time. The zero time gives zero.
func At(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixMicro())
}

// Span converts a duration.
func Span(d time.Duration) Time { return Time(d.Microseconds()) }

// NoChain stands for a chain that is not in the run, or for none.
const NoChain = -1

// UnknownChain is the [Check.Chain] of a check that names an executing chain which is not in the run.
const UnknownChain = -2

// Tag stands for a log's origin and payload. Two different logs at one position
// share a tag once in four billion, which is enough where nobody searches for
// collisions, and an eighth the size of a hash.
type Tag uint32

// TagOf returns a tag for any log. Those of Meridian's own chains have cheaper ones: see traffic.Log.Tag.
func TagOf(origin common.Address, payloadHash common.Hash) Tag {
	tag := binary.BigEndian.Uint32(payloadHash[:])
	for i := 4; i < len(payloadHash); i += 4 {
		tag = tag*16777619 + binary.BigEndian.Uint32(payloadHash[i:])
	}
	for i := 0; i < len(origin); i += 4 {
		tag = tag*16777619 + binary.BigEndian.Uint32(origin[i:])
	}
	return Tag(tag)
}

// Message is a message as it was claimed, right or wrong.
type Message struct {
	Chain     int // or NoChain
	Number    uint64
	Timestamp uint64
	LogIndex  uint32
	Tag       Tag
}

// MessageOf shortens m, whose chain has the given index.
func MessageOf(chain int, m message.Message) Message {
	id := m.Identifier
	return Message{chain, id.BlockNumber, id.Timestamp, id.LogIndex, TagOf(id.Origin, m.PayloadHash)}
}

// Record is a pointer to any of this package's record types.
type Record interface{ kind() kind }

// kind is a record's first byte. The values are part of the file format.
type kind byte

const (
	kindRun kind = iota + 1
	kindEnd
	kindEvent
	kindHalt
	kindResume
	kindUsage
	kindOffered
	kindBlock
	kindHead
	kindSettlement
	kindTold
	kindSeal
	kindNotices
	kindStatus
	kindBlockReport
	kindCheck
	kindFloor
	kindReturn
	kindView
	kindMadeUp
	kindAnnounce
	kindAbandon
	kindVoid
	kindDeclare
	kindSafe
	kindSetRoute
	kindBlockEvents
	kindIntake
)

// These are of the simulator's own conduct.
const (
	kindLateness kind = iota + 100
	kindRebuilt
	kindPushing
)

func (*Run) kind() kind         { return kindRun }
func (*End) kind() kind         { return kindEnd }
func (*Event) kind() kind       { return kindEvent }
func (*Halt) kind() kind        { return kindHalt }
func (*Resume) kind() kind      { return kindResume }
func (*Usage) kind() kind       { return kindUsage }
func (*Intake) kind() kind      { return kindIntake }
func (*Offered) kind() kind     { return kindOffered }
func (*Block) kind() kind       { return kindBlock }
func (*Head) kind() kind        { return kindHead }
func (*Settlement) kind() kind  { return kindSettlement }
func (*Told) kind() kind        { return kindTold }
func (*Seal) kind() kind        { return kindSeal }
func (*Notices) kind() kind     { return kindNotices }
func (*Status) kind() kind      { return kindStatus }
func (*BlockReport) kind() kind { return kindBlockReport }
func (*Check) kind() kind       { return kindCheck }
func (*Floor) kind() kind       { return kindFloor }
func (*Return) kind() kind      { return kindReturn }
func (*View) kind() kind        { return kindView }
func (*MadeUp) kind() kind      { return kindMadeUp }
func (*Announce) kind() kind    { return kindAnnounce }
func (*Abandon) kind() kind     { return kindAbandon }
func (*Void) kind() kind        { return kindVoid }
func (*Declare) kind() kind     { return kindDeclare }
func (*Safe) kind() kind        { return kindSafe }
func (*SetRoute) kind() kind    { return kindSetRoute }

// blank returns an empty record of the kind, or nil if the kind is unknown.
func (k kind) blank() Record {
	switch k {
	case kindRun:
		return new(Run)
	case kindEnd:
		return new(End)
	case kindEvent:
		return new(Event)
	case kindHalt:
		return new(Halt)
	case kindResume:
		return new(Resume)
	case kindSetRoute:
		return new(SetRoute)
	case kindUsage:
		return new(Usage)
	case kindIntake:
		return new(Intake)
	case kindOffered:
		return new(Offered)
	case kindBlock:
		return new(Block)
	case kindHead:
		return new(Head)
	case kindSettlement:
		return new(Settlement)
	case kindTold:
		return new(Told)
	case kindSeal:
		return new(Seal)
	case kindNotices:
		return new(Notices)
	case kindStatus:
		return new(Status)
	case kindBlockReport:
		return new(BlockReport)
	case kindBlockEvents:
		return new(BlockEvents)
	case kindCheck:
		return new(Check)
	case kindFloor:
		return new(Floor)
	case kindReturn:
		return new(Return)
	case kindView:
		return new(View)
	case kindMadeUp:
		return new(MadeUp)
	case kindAnnounce:
		return new(Announce)
	case kindAbandon:
		return new(Abandon)
	case kindVoid:
		return new(Void)
	case kindDeclare:
		return new(Declare)
	case kindSafe:
		return new(Safe)
	case kindLateness:
		return new(Lateness)
	case kindPushing:
		return new(Pushing)
	case kindRebuilt:
		return new(Rebuilt)
	}
	return nil
}

// Stream is a file's extension. Records are sorted into three streams, so that
// the two bulky ones can be judged piece by piece against the first.
type Stream string

// The streams.
const (
	Facts  Stream = ".facts"  // all that is in neither of the others
	Polls  Stream = ".polls"  // Status, BlockReport and BlockEvents
	Checks Stream = ".checks" // Check
)

func (k kind) stream() Stream {
	switch k {
	case kindCheck:
		return Checks
	case kindStatus, kindBlockReport, kindBlockEvents:
		return Polls
	}
	return Facts
}
