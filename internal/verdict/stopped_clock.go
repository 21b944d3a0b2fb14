package verdict

import "time"

// A machine may be suspended with both of its clocks stopped. The chains' timestamps go on, so they are a third clock.
// Each chain's bear only on what is said of that chain, or one could hold up the others.
//
// Example: A's heads come just as old as their timestamps say. One then comes 20 s before its timestamp. The validator
// may have lost 20 s, in which settlement's next block fell due. So A's rollback waits for a newer block of settlement.

// cameEarly reports whether a head is younger than any that a node can have shown a clock which kept running.
func (a headAge) cameEarly(last headAge) bool {
	return a.dated() && last.dated() && a.age < min(0, last.usual)-MaxLag-time.Second
}

// woke returns when Agree nodes last showed that the validator's clocks may have stood still, or zero.
func (n *Nodes) woke() (at time.Time) {
	for _, one := range n.Readings {
		if one.woke.After(at) && n.evenFrozen().Concur(lastReplies, func(r *Reading) bool { return !r.woke.Before(one.woke) }) {
			at = one.woke
		}
	}
	return at
}

// timedBy returns settlement as it counts for the chain of some nodes.
func (s Settlement) timedBy(nodes *Nodes) Settlement {
	s.clocksRunSince = nodes.woke()
	return s
}
