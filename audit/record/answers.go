package record

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Level is a safety level; higher is safer.
type Level int

// The levels.
const (
	LocalUnsafe Level = iota
	CrossUnsafe
	CrossSafe
	Finalized
)

// Levels has each level's name on the wire.
var Levels = [...]string{"local-unsafe", "cross-unsafe", "cross-safe", "finalized"}

// String gives the level's name on the wire.
func (l Level) String() string { return Levels[l] }

// UnmarshalText refuses any name but the API's four.
func (l *Level) UnmarshalText(text []byte) error {
	for i, name := range Levels {
		if name == string(text) {
			*l = Level(i)
			return nil
		}
	}
	return fmt.Errorf("no level %q", text)
}

// MarshalText writes a hex quantity.
func (c ChainID) MarshalText() ([]byte, error) { return hexutil.Uint64(c).MarshalText() }

// UnmarshalText reads a hex quantity.
func (c *ChainID) UnmarshalText(text []byte) error { return (*hexutil.Uint64)(c).UnmarshalText(text) }

// Call says who was asked, and when. Received is also when a call failed.
type Call struct {
	Validator      string `json:"-"`
	Sent, Received Time   `json:"-"`
}

// String places the call for a reader of findings.
func (c Call) String() string {
	return fmt.Sprintf("%s, %.4f-%.4f s", c.Validator, c.Sent.Seconds(), c.Received.Seconds())
}

// Ref is a block on the wire. The zero Ref is null.
type Ref struct {
	Number hexutil.Uint64
	Hash   common.Hash
}

// Null tells whether the wire had null.
func (r Ref) Null() bool { return r == Ref{} }

// Place is a block with its chain.
type Place struct {
	ChainID ChainID
	Block   Ref
}

// Question is what a check asks.
type Question struct {
	Messages      []Message
	MinLevel      Level
	Chain         ChainID // the executing chain
	Time, Timeout uint64
	Wait          Time // how long the validator may hold it
	Keyed         bool // asked with a sequencer's key
	Malformed     bool // the access list is cut short
	OPStack       bool // asked by a checkAccessList method
	LocalSafe     bool // with the OP Stack's level local-safe
}

// String gives the question in brief.
func (q Question) String() string {
	text := fmt.Sprintf("at least %v on %d at %d+%d", q.MinLevel, q.Chain, q.Time, q.Timeout)
	for _, m := range q.Messages {
		text += fmt.Sprintf(", log %d of %d/%d at %d", m.Index, m.Chain, m.Number, m.Time)
	}
	return text
}

// String places the check for a reader of findings.
func (c Check) String() string { return c.Call.String() }

// The verdicts.
const (
	Valid   = "valid"
	Invalid = "invalid"
	Retry   = "retry"
)

// Check is an answered question. An OP Stack answer is translated: null is
// valid at the level asked, and names no notice.
type Check struct {
	Call
	Question `json:"-"`
	Verdict  string
	Level    Level
	Notice   hexutil.Uint64
	Reason   string
	Code     int `json:"-"` // of a JSON-RPC error
}

// Rebuild is a rebuild that a chain owes.
type Rebuild struct{ FirstReplaced, RebuildOn Ref }

// Halt is a halt as a validator shows it.
type Halt struct {
	Number  hexutil.Uint64
	ChainID ChainID // zero for all chains
	Reason  string
}

// NodeStatus is a node as a validator shows it.
type NodeStatus struct{ State string }

// ChainStatus is one chain of a Status.
type ChainStatus struct {
	ChainID  ChainID
	Heads    map[Level]Ref
	Rebuild  Rebuild
	Silent   bool
	Nodes    []NodeStatus
	Problems []Problem
}

// Problem is what keeps a validator from following a chain. Each kind has an alert.
type Problem struct{ Kind string }

// Status is an answer of belay_status.
type Status struct {
	Call
	Chains     []ChainStatus
	Settlement struct {
		Head, Finalized Ref
		Silent          bool
		Nodes           []NodeStatus
	}
	Halts  []Halt
	Notice hexutil.Uint64
}

// Fall is what a notice or an exposure says of one chain.
type Fall struct {
	ChainID                                ChainID
	FirstReplaced, LastReplaced, RebuildOn Ref
	MessagesLost                           hexutil.Uint64
	Old, New                               map[Level]Ref
}

// Notice is a notice on the wire.
type Notice struct {
	Number hexutil.Uint64
	Time   string
	Cause  string
	Fault  Place
	Chains []Fall
}

// Page is an answer of belay_notices, or one notice pushed to a subscriber.
type Page struct {
	Call
	After   uint64
	Pushed  bool
	Notices []Notice
}

// BlockReport is an answer of belay_block.
type BlockReport struct {
	Call
	Asked      common.Hash `json:"-"`
	Status     string
	Level      Level
	Settlement Ref
	Waiting    struct{ For string }
	Cause      string
	Path       []Place
}

// Exposure is an answer of belay_exposure, asked while the chains stood still.
type Exposure struct {
	Call
	Asked  common.Hash `json:"-"`
	Chains []Fall
}

// Head is a head that an OP Stack supervisor method named.
type Head struct {
	Call
	Method string
	Level  Level
	Posted bool // local-safe
	Block  Ref
}

// Gate is an answer of belay_gate, on which a sequencer seals.
type Gate struct {
	Call
	Source                ChainID `json:"-"` // the one that was asked about
	Notice, SourcesNotice hexutil.Uint64
	Halts                 []Halt
}

// Failsafe is an answer of admin_getFailsafeEnabled.
type Failsafe struct {
	Call
	Enabled bool
}

// Order is an admin_halt or an admin_resume. One that was not acknowledged
// may take effect at any later time, or never.
type Order struct {
	Call
	Resume bool
	Halt   Halt // a halt's Number is known once it is acknowledged
	Acked  bool
}

// Announcement is an acknowledged belay_announceRewind, of blocks that the chain had truly dropped.
type Announcement struct {
	Call
	First, Last common.Hash
}

// Decree is an operator's order that changes the truth, asked again until it was acknowledged.
// The truth changes just after Sent, and Belay's answers by Received.
type Decree struct {
	Call
	Method string
	Chain  ChainID
	Block  common.Hash // that is voided
	Notice hexutil.Uint64
}

// The methods of decrees.
const (
	Abandon = "admin_abandonChain"
	Readmit = "admin_readmitChain"
	Void    = "admin_voidBlock"
	Confirm = "admin_confirmChains"
)

// Cursor is what belay_notices gave, after a restore, for a cursor from before it.
type Cursor struct {
	Page
	Refused bool
}

// Exchange is a request whose answer the API fixes.
type Exchange struct {
	Call
	Name, Got, Want string
}
