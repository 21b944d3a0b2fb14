package main

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
)

// dropQuickly announces dropped blocks, and holds that every validator shows their fall within 300 ms.
func (a *announcer) dropQuickly(head *built) {
	var group sync.WaitGroup
	before := a.follow(0, 0)
	began := time.Now()
	for _, v := range a.running() {
		group.Go(func() {
			for a.follow(v, before) == before && time.Since(began) < 2*sec {
				time.Sleep(5 * ms)
			}
			took := time.Since(began)
			a.expect(ruleUnsent, fmt.Sprint(a.names[v], " served the notice after ", took), took <= 300*ms, true)
		})
	}
	a.expect(ruleUnsent, "the notice that was timed", a.drop(head, func() {}), before+1)
	group.Wait()
}

func tryUnsent(o *operator) {
	o.warmUp()
	a := &announcer{operator: o, keyOf: map[*chain]string{o.A: o.keyFor(o.A)}, unsent: true}
	a.whileIdle(a.dropQuickly)
	a.whileIdle(func(head *built) {
		o.paused(o.S.nodes[0], func() { a.dropQuickly(head) })
	})
	a.whileIdle(func(head *built) {
		o.paused(o.A.nodes[0], func() { a.dropQuickly(head) })
	})
	// This call is not recorded, so the rule against false notices excuses nothing for it.
	a.whileIdle(func(head *built) {
		o.do(func() { o.settle(o.A.batch(head)) })
		o.insist(ruleAdmin, "the batch is read", func() error {
			status := o.status(0)
			if status == nil || status.Chains[0].Posted == nil || *status.Chains[0].Posted != head.Block {
				return errors.New("no status shows it")
			}
			return nil
		})
		o.expect(ruleUnsent, "a false word, once the batch is read", a.announce(head, head).Outcome, api.OutcomePosted)
	})
	a.dropAsVotersFail()
}
