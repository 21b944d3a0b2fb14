package workload

import "time"

// FirstAgeSeed is the first seed for which [Chaos] gives routes a least age.
const FirstAgeSeed = 600_000

// ages gives one chain's routes an age from the start, or every chain's, and changes some later. It adds a source that
// stalls, so that its consumers grow old while it does not, and then rolls back.
func (d *draw) ages(rounds int) {
	w := d.w
	anyEnd := func() *int { return pick(d, nil, new(d.IntN(w.Network.Chains))) }
	age := func(seconds ...time.Duration) *time.Duration { return new(pick(d, seconds...) * time.Second) }
	w.Events = append(w.Events, Event{Do: SetRoute, To: anyEnd(), MinAge: age(2, 3, 4)})
	for range rounds {
		for range 2 {
			at := d.between(chaosFirst, chaosLast)
			w.Events = append(w.Events, Event{At: at, Do: SetRoute, From: anyEnd(), To: anyEnd(), MinAge: age(0, 2, 4, 6)})
		}
		stall, rollback := d.event(Pause), d.event(Rollback)
		stall.At, stall.For = d.between(chaosFirst, chaosLast-7*time.Second), d.between(4*time.Second, 7*time.Second)
		stall.Node, rollback.At = RoleChain.Node(rollback.Chain), stall.At+stall.For+d.between(0, 500*time.Millisecond)
		w.Events = append(w.Events, stall, rollback)
	}
}
