package main

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// "A derived chain cannot be abandoned." If it is dead, the operator voids its blocks that are not final, and retires it.

// retire has an operator try to retire a dead derived chain, and run the void that a refusal names. One who has a backup
// only tries an abandon, whose refusal names it too: after a restore the chain is brought back.
func (w *world) retire(c *chain) {
	w.storm.deadLogsLost = true
	w.anyVoter().client(func(m *machine) {
		request := api.AbandonRequest{ChainID: c.id, Retire: len(w.restoration.backups) == 0, Reason: "shut down"}
		c.askedToRetire = c.askedToRetire || request.Retire
		_, err := m.validator.Abandon(context.Background(), request)
		if w.note("an operator gives up %s at %s: %v", c.name, m.name, err); err == nil {
			return
		}
		if command := advised.FindStringSubmatch(err.Error()); command != nil && w.restoration.count == 0 {
			w.takeAdvice(command[0])
			w.void(w.byHash[common.HexToHash(command[3])])
		}
	})
}

// judgeRetirement holds that a derived chain is abandoned only by a retirement, and that "the retirement undoes nothing".
func (w *world) judgeRetirement(k claim) {
	switch c := k.fault.chain; {
	case !c.askedToRetire:
		w.violate("nodes", "a derived chain is abandoned", "%s", c.name)
	case len(k.falls) > 0:
		w.violate("containment", "a derived chain's retirement undoes a block", "%v", k.falls[0].first)
	}
	w.count("path: a dead derived chain is retired")
}

// compareDeadDerived demands that the operator's way out has worked. Nobody can tell the chain's true heads.
func (w *world) compareDeadDerived(c *chain, reported api.ChainStatus) *lack {
	switch {
	case reported.Heads.At(api.Finalized) == nil:
		return &lack{"a validator cannot vouch for a head", c.name, c, []*block{c.settled}}
	case !reported.Retired && len(w.restoration.backups) == 0:
		return &lack{"a dead derived chain is not retired", c.name, c, []*block{c.settled}}
	}
	return nil
}
