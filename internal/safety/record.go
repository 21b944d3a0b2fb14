package safety

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Record is one entry of the agreed log. The core may keep parts of a record, so
// it must not be changed once applied.
type Record interface {
	apply(*step) error
}

// Network is the first record: what the cluster follows, and by what rules.
type Network struct {
	ExpiryWindowSeconds uint64
	Settlement          ChainSpec
	Inbox               common.Address
	Chains              []ChainSpec
	// Key is the cluster's secret for its log index. The core only keeps it.
	Key [32]byte
}

// ChainSpec declares a chain, and the final block from which it is followed.
type ChainSpec struct {
	ID         message.ChainID
	Anchor     api.Block
	AnchorTime uint64
	// Endpoints are for validators whose own configuration predates the chain.
	Endpoints []string
	// The rest is for those validators too. The core only keeps it.
	Name, Sequencer    string `rlp:"optional"`
	Agree, BlockTimeMS uint64 `rlp:"optional"`
}

// AddChain adds a chain to the network. The settlement blocks agreed so far were
// recorded without its batches, and no later batch is taken unless those are, so it brings them.
type AddChain struct {
	ChainSpec
	// Through is settlement's agreed head, and Posted has the chain's batches from its anchor up to there.
	Through api.Block
	Posted  []Posting
}

// Posting is a batch, and the settlement block that holds it. The batch's Chain is ignored.
type Posting struct {
	Batch
	In api.Block
}

// Head reports a chain's head, as its nodes showed it: the last of Headers, or else Base.
type Head struct {
	Chain uint32
	// Revision is the chain's revision that the observer held before it asked.
	// If it is still current, this observation is later than the last one.
	Revision uint64
	// Base is on the chain's branch, unless it is no higher than the finalized head.
	Base    api.Block
	Headers []Header
	// SequencerShown is the highest block of this branch that the sequencer's own node had shown.
	SequencerShown uint64 `rlp:"optional"`
	// Beyond is the chain's real head if Headers stop short of it, for a long branch takes several records.
	Beyond api.Block `rlp:"optional"`
}

// Heads carries the heads of many chains in one record, since each record costs time for every chain.
// Each is applied by itself, and skipped if it is refused.
type Heads struct{ Heads []Head }

// Header is a child of the block before it.
type Header struct {
	Hash common.Hash
	Time uint64
}

// Rewind is a sequencer's announcement that it has dropped the blocks from First to Last.
// It may name blocks that the chain's other nodes have yet to show.
type Rewind struct {
	Chain       uint32
	First, Last api.Block
}

// Abandon stops the waiting for a silent chain. Its unposted blocks are rolled back,
// and the blocks that wait for it become invalid.
type Abandon struct {
	Chain uint32
	// Revision is the chain's revision at which it was found silent.
	Revision uint64
	// Retire makes it for good: no later Head brings the chain back.
	Retire bool
	Act
}

// Digest reports a block's messages, compared with their sources. It may be
// partial; a block's digests add up.
type Digest struct {
	Chain  uint32
	Block  api.Block
	Parent common.Hash
	Time   uint64
	// Messages counts the messages that the block consumes.
	Messages uint64
	// Links has the highest block consumed from on each chain, unless that is final.
	Links []Link
	// Edges has the messages whose source has the block's own timestamp.
	Edges []Edge
	// Waits has the sources with a message still to be compared.
	Waits []Wait
	// Logs counts all the block's logs. The core only keeps it, for the sharing of work.
	Logs uint64 `rlp:"optional"`
	// More marks a piece that only brings links and edges, ahead of the rest; see [Digest.Pieces].
	More bool `rlp:"optional"`
	// Declared marks a piece that comes from a [Declaration].
	Declared bool `rlp:"optional"`
}

// Findings carries many digests and refutations in one record. Each is applied by itself,
// and skipped if it is refused. Those in a row that have one cause share one notice.
type Findings struct {
	Digests     []Digest
	Refutations []Refutation
}

// Link names a block of some chain.
type Link struct {
	Chain uint32
	Block api.Block
}

// Edge says that log Log consumes log SourceLog of block SourceBlock on chain Source, which
// is no higher than that chain's link. An edge may be left out if it names an earlier log of its own
// chain, or a cross-unsafe block, or if an earlier edge needs a later log of that source.
type Edge struct {
	Log, Source, SourceLog uint32
	// SourceBlock is zero for the block linked.
	SourceBlock uint64 `rlp:"optional"`
}

// Wait names a source block that has not arrived.
type Wait struct {
	Chain  uint32
	Number uint64
}

// Refutation proves that a block consumes a wrong message.
type Refutation struct {
	Chain  uint32
	Block  api.Block
	Log    uint32
	Reason api.Reason
	// Source is the chain that the message names.
	Source message.ChainID
	// Against is the source block that lacks the log, or the source's head if the
	// message names a block beyond it. The source was read after Block was seen.
	// It is zero if the proof rests on nothing that could change.
	Against api.Block
	// Lost is the source block, now rolled back or invalid, that did have the log. It may be zero.
	Lost api.Block
	// Messages counts the messages that the block consumes, for its notice.
	Messages uint64 `rlp:"optional"`
	// Abandoned says that the proof is the source's having been abandoned, with Against as its
	// top block. It no longer holds once the source has returned, or posted more.
	Abandoned bool `rlp:"optional"`
	// Contenders are posted blocks that might take Against's place, and lack the log too. See [Chain.Contenders].
	Contenders []common.Hash `rlp:"optional"`
}

// Settlement reports settlement's head: the last of Blocks, or else Base.
type Settlement struct {
	// Revision and Base are as in a [Head].
	Revision  uint64
	Base      api.Block
	Blocks    []SettlementBlock
	Finalized api.Block
	// UnixMilli dates the halt, should this record contradict finality.
	UnixMilli uint64
	// More says that settlement has further blocks, which a later record will bring.
	More bool `rlp:"optional"`
}

// SettlementBlock is a child of the settlement block before it.
type SettlementBlock struct {
	Hash    common.Hash
	Batches []Batch
	// Omitted lists the chains whose batches did not fit in the record. [Postings] bring those.
	Omitted []uint32 `rlp:"optional"`
}

// Postings brings batches of one chain that the core did not get, or had no room for, when
// their settlement block was recorded. [Chain.Unread] says which it wants next.
type Postings struct {
	Chain uint32
	In    api.Block
	// Skipped counts the chain's batches in that block that come before these.
	Skipped uint64
	Batches []Batch
	// More says that the block has further batches of the chain.
	More bool
}

// Trial tries rivals: posted blocks that would displace published ones. Its findings were made
// against [State.Supposing] those rivals. If they show all to be sound, the published blocks
// are rolled back. A rival that they show to be invalid is skipped, and displaces nothing.
// So is a block that is posted on top of it, and then the rival needs another trial.
type Trial struct {
	Rivals   []Link
	Findings Findings
}

// Batch posts consecutive blocks of a chain.
type Batch struct {
	Chain  uint32
	First  uint64
	Parent common.Hash
	Hashes []common.Hash
}

// Halt begins a halt, unless one with the same Key, and a number above After, was ever begun.
type Halt struct {
	Key string
	// ChainID is zero for a halt of every chain.
	ChainID message.ChainID
	Act
	// After counts the halts that its proposer knew of. So a key can be used again, and yet a
	// delayed copy of this record cannot undo a resume. With zero, a key works only once.
	After uint64 `rlp:"optional"`
}

// Resume ends the halt with that number, and no other.
type Resume struct {
	Halt uint64
	Act
}

// Act says who did something, when and why.
type Act struct {
	By, Reason string
	UnixMilli  uint64
}

// Dated is a record with its proposer's clock reading. A notice takes its time from
// there, and so has the same time on every validator.
type Dated struct {
	Record
	UnixMilli uint64
}
