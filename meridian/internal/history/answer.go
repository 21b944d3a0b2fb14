package history

import "github.com/meridian-network/belay/api"

// Check is a question, and the attempts to have it answered.
type Check struct {
	// Due is when an entry point's schedule called for the check, or a sequencer submitted it,
	// and Done when it had its last answer or gave up. Both are zero for an attempt that is
	// recorded apart from its check: that is judged, but not timed.
	Due, Done Time
	Messages  []Message
	MinLevel  api.Level
	// Chain, Timestamp and Timeout say where and when the messages would be consumed.
	Chain              int // or NoChain if the check does not say, or UnknownChain
	Timestamp, Timeout uint64
	// Malformed says that the question was broken on the wire. It needs no Messages.
	Malformed bool
	// Sequencer says that a sequencer asked, with its key. It writes the check with Due and Done
	// once, whatever came of it, even an error or no reply. Such checks are timed apart.
	Sequencer bool
	Attempts  []Attempt
}

// Attempt is one request to one validator. Sent is read before the request is
// written, and Received after the reply is read. So they include any time for which the
// validator held the check, as its wait allowed.
type Attempt struct {
	Validator      int
	Sent, Received Time
	// Answer is zero if the attempt failed. Error -32602 counts as invalid, malformed.
	Answer api.Answer
}

// Status is a reply to belay_status. Failed polls are not recorded.
type Status struct {
	Validator      int
	Sent, Received Time
	Status         api.Status
}

// BlockReport is a reply to belay_block.
type BlockReport struct {
	Validator      int
	Sent, Received Time
	Report         api.BlockReport
}

// Notices is a reply to belay_notices(After), even an empty one, or a push.
type Notices struct {
	// Validator is -1 if the client that was used does not tell.
	Validator int
	// Sent is zero for a push, and After is then the last number that the subscriber had.
	Sent, Received Time
	After          uint64
	Notices        []api.Notice
}
