// Package check decides checks, and holds those that wait for a definite answer. It knows nothing of how they travel.
//
//   - [Evidence] has the rule: what may be said, given an agreed state and what the nodes have shown. It is passive.
//   - A [Checker] gathers that evidence from the quorum and the nodes, and says what each retry waits for.
//   - A [Queue] has one client's unanswered checks. A transport submits batches to it, and takes answers from it.
package check

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// maxWait caps a check's wait.
const maxWait = 30 * time.Second

// Question is a well-formed check, whichever method brought it.
type Question struct {
	// ID is the transport's own, and comes back in the [Result].
	ID uint64
	// Claims is empty only in a probe, which is valid unless the executing chain is halted.
	Claims    []message.Claim
	Executing api.Executing
	// Wait is how long the check may be held, if its answer is retry.
	Wait     time.Duration
	MinLevel api.Level
	// Posted asks for the OP Stack's local-safe: each claim's own block must also be posted.
	Posted bool
	// Unbound asks how the messages stand, whatever halts and routes demand. It is for reports, and never for a client's check.
	Unbound  bool
	GiveBack GiveBack
}

// mayBeHeld reports whether a retry is worth an event. sure says that no other validator could do better.
func (q *Question) mayBeHeld(sure bool) bool { return q.Wait > 0 && (q.GiveBack != IfUnsure || sure) }

// WaitOf returns the wait that a client gets if it asks for so many milliseconds.
func WaitOf(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, uint64(maxWait.Milliseconds()))) * time.Millisecond
}

// GiveBack says when a wait ends early, because the client would rather ask another validator.
type GiveBack uint8

const (
	// Never holds a check until its answer is definite, or its wait is up.
	Never GiveBack = iota
	// OnceUnsure also ends the wait if the validator was sure of its retry, and becomes unsure.
	OnceUnsure
	// IfUnsure ends it on any answer that the validator is unsure of, even the first.
	IfUnsure
)

// applies reports whether a retry ends a wait, given whether the validator is sure of it, and was of one before.
func (g GiveBack) applies(wasSure, sure bool) bool {
	return !sure && (g == IfUnsure || (g == OnceUnsure && wasSure))
}

// Result is the answer to one check.
type Result struct {
	ID     uint64
	Answer api.Answer
	// Held says that the check has begun to be held, with that retry. Exactly one more result follows, without it.
	Held bool
}

// Panicked is the answer to a check that met a bug.
var Panicked = api.Answer{Verdict: api.Retry, Reason: "internal-error"}
