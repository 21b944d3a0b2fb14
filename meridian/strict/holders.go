package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// tryHolders leaves A's old logs only with the voters, and replaces every disk.
// The logs must then outlast any one voter.
func tryHolders(o *operator) {
	const segments, segmentBlocks = 6, 256
	o.warmUp()
	tip := o.burst(o.A, (segments+1)*segmentBlocks)
	o.await(func() bool { return o.finalHead(o.A).below(4).covers(tip) })
	var old []question
	for b := tip.below(segmentBlocks); b.Number > 0; b = b.below(16) {
		old = append(old, question{messages: b.logs[:1], level: api.Finalized})
	}
	o.awaitFilled(o.running()...)
	o.do(func() { o.A.write(line{Node: o.A.nodes[0], Ailment: ailment{Pruned: tip.Number - segmentBlocks + 1}}) })
	replaceDisk := func(v int) {
		o.rollBackUnposted(1)
		o.newDisks(v)
		answers := slices.DeleteFunc(o.ask(v, 3*sec, old...), func(valid bool) bool { return !valid })
		o.expect(ruleHolders, fmt.Sprint("the old logs that ", o.names[v], " calls valid at once"), len(answers), len(old))
	}
	for _, v := range o.seats {
		replaceDisk(v)
		o.awaitFilled(v)
	}
	for _, v := range o.seats {
		back := o.kill(v)
		replaceDisk(reader)
		back()
		o.awaitReady(ruleAdmin, v)
	}
}

func (o *operator) awaitFilled(validators ...int) {
	for _, v := range validators {
		o.insist(ruleHolders, o.names[v]+" has its share of the history", func() error {
			if node := o.node(v); len(node.History) == 0 || len(node.Backfill) > 0 {
				return errors.New("it is still filling")
			}
			return nil
		})
	}
}
