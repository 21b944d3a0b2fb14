package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A derived chain's activation is in its rollup nodes' configuration. Until the chain has passed it, that can change,
// and the agreed one may be out of date. So a message is then judged only as far as the nodes bear the agreed one out.
//
// Example: the agreed activation is 500, and the nodes, whose head is at 400, give 500 too. A log at 390 is invalid. One
// at 450 gets retry, as the fork may yet be moved to 420.
// If they come to give 600, so does one at 550, until that is agreed.
//
// A configuration with no date proves nothing, as the fork may have a name that Belay does not know. That is retry too.

// ActivationSpanSeconds is how long after its activation time a chain's activation block may come.
// No OP Stack chain is slower than Ethereum.
const ActivationSpanSeconds = 60

// ForkReading is the activation that one node gives. The zero one is of a node that has given none.
type ForkReading struct {
	Time uint64
	// Reached is a timestamp that the node's chain had come to, before it was Asked.
	Reached uint64
	Asked   time.Time
}

// Fork returns what the node says.
func (r ForkReading) Fork() safety.Fork {
	return safety.Fork{Time: r.Time, Passed: r.Time <= r.Reached}
}

// bearsOut reports whether the node's activation is known for a timestamp, and says the same of it as an agreed one.
func (r ForkReading) bearsOut(agreed, timestamp uint64) bool {
	known := !r.Asked.IsZero() && r.Time != safety.Undated && min(timestamp, r.Time) <= r.Reached
	beforeBoth, afterBoth := timestamp < min(r.Time, agreed), timestamp >= max(r.Time, agreed)+ActivationSpanSeconds
	return known && (r.Time == agreed || beforeBoth || afterBoth)
}

// knowsActivation reports whether the agreed activation of the chain with an index may be applied to a timestamp.
// A final block needs no node to be heard, as the chain may be dead. It is enough that none says otherwise.
func knowsActivation(state *safety.State, index int, timestamp uint64, final bool, readings Readings) bool {
	agreed := state.Chain(index).Fork()
	if agreed.Passed || agreed.Time == safety.Undated {
		return agreed.Passed
	}
	n := readings.Nodes(index)
	if n == nil || n.Safe == nil {
		return final
	}
	heard, concur := 0, 0
	for k := range n.Safe.Readings {
		if r := &n.Safe.Readings[k].Activation; r.bearsOut(agreed.Time, timestamp) {
			heard, concur = heard+1, concur+1
		} else if !r.Asked.IsZero() {
			heard++
		}
	}
	return concur >= n.Safe.Agree || (final && concur == heard)
}

// AwaitsActivation reports whether a claim cannot be judged, as the activation of its own chain or of the executing one
// is not known. on is the latter's index, or [safety.AnyDestination]. It is false unless some chain is derived.
func AwaitsActivation(state *safety.State, claim *message.Claim, on int, executing uint64, readings Readings) bool {
	i, known := state.IndexOf(claim.ChainID)
	if !known {
		return false
	}
	source := state.Chain(i)
	final := claim.BlockNumber <= source.Height(api.Finalized)
	if !knowsActivation(state, i, claim.Timestamp, final, readings) {
		return true
	}
	return on != safety.AnyDestination && !knowsActivation(state, on, executing, false, readings)
}

// Fork returns the one that Agree nodes last gave, if they gave the same.
func (s *SafeHeads) Fork() (_ safety.Fork, given bool) {
	for _, one := range s.Readings {
		fork := one.Activation.Fork()
		if s.concur(func(r SafeReading) bool { return !r.Activation.Asked.IsZero() && r.Activation.Fork() == fork }) {
			return fork, true
		}
	}
	return safety.Fork{}, false
}

// newFork returns the record that a derived chain's activation has changed or passed, or nil. The nodes must say so for
// MaxLag, so two validators whose nodes differ cannot fill the log.
func (l *look) newFork() safety.Record {
	d, old := &l.derivation, l.agreed.chain.Fork()
	fork, given := l.nodes.Safe.Fork()
	if !given || fork == old || l.state.Rules() < safety.Rules4 || !l.nodes.Safe.Answering(l.now) {
		d.forkSince = time.Time{}
		return nil
	}
	if d.forkSince.IsZero() {
		d.forkSince = l.now
	}
	if Age(d.forkSince, l.now) < MaxLag {
		return nil
	}
	return &safety.SetFork{Chain: uint32(l.index), Old: old, New: fork}
}
