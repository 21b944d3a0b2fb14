package workload

import "time"

// FirstWordSeed is the first seed for which [Chaos] tries the quick cascades. The odd seeds from it up also have
// derived chains.
const FirstWordSeed = 500_000

// words adds what bears on a chain's word, or its agent's: blocks that were sent, false words, consumers that flap
// while their source rolls back, and agents that fail just then.
func (d *draw) words(rounds int) {
	w := d.w
	for i := range w.Events {
		w.Events[i].Sent = w.Events[i].Do == Rollback && d.IntN(3) == 0
	}
	for range 2 * rounds {
		// This one is in no storm, so it often meets a healthy quorum. It comes just as its consumers are sealed.
		rollback := d.event(Rollback)
		rollback.At = d.between(chaosFirst, chaosLast).Truncate(w.Network.BlockTime) - d.between(0, 250*time.Millisecond)
		flap := d.event(Flap)
		flap.At, flap.PerSecond = rollback.At-d.between(0, flap.For/2), pick(d, 2.0, 5.0, 20.0)
		flap.Chain = (rollback.Chain + 1 + d.IntN(w.Network.Chains-1)) % w.Network.Chains
		w.Events = append(w.Events, rollback, pick(d, flap, d.agentFault(rollback)))
	}
	for range rounds {
		lie := d.event(FalseWord)
		// A batch lands 1.6 s after it is sent.
		lie.Delay = d.between(pick(d, 10*time.Millisecond, 1500*time.Millisecond), 1900*time.Millisecond)
		if !w.IsDerived(lie.Chain) {
			w.Events = append(w.Events, lie)
		}
		w.Events = append(w.Events, d.agentFault(d.event(Rollback)))
	}
}

// agentFault befalls a chain's agent shortly before a rollback, and may be over by then.
func (d *draw) agentFault(rollback Event) Event {
	e, agent := d.event(pick(d, Kill, Kill, Pause, Partition)), RoleAgent.Node(rollback.Chain)
	e.At = rollback.At - d.between(0, 4*time.Second)
	if e.Do == Partition {
		e.Sides = [][]Node{{agent}, pick(d, d.w.Validators(), []Node{RoleChain.Node(rollback.Chain)})}
	} else {
		e.Node = agent
	}
	return e
}

// derivedChains makes some chains derived, or all, and has their nodes reset around a further reorganization.
func (d *draw) derivedChains(rounds int) {
	w := d.w
	w.Network.Derived = d.Perm(w.Network.Chains)[:pick(d, 1, 2, w.Network.Chains)]
	for i, e := range w.Events {
		if e.How == LieReceipts && w.Derives(e.Node) && d.IntN(2) == 0 {
			w.Events[i].How = LieFinality
		}
	}
	for range rounds {
		w.Events = append(w.Events, d.event(SettlementReorg))
		primary := RoleChain.Node(pick(d, w.Network.Derived...))
		for range 3 {
			w.Events = append(w.Events, d.nodeFault(Reset, d.nodeOf(primary)))
		}
	}
}
