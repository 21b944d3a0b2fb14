package obey

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// inherited is what a plan of 659892ff or 12f1ce31 had stopped. Those releases kept that on the agent's own disk.
type inherited struct {
	// Owed is zero if 659892ff had not come to moving the head.
	Owed          order    `json:"owed,omitzero"`
	Conductors    []string `json:"conductors,omitempty"`
	Sequencer     bool     `json:"sequencer,omitempty"`
	Batcher       bool     `json:"batcher,omitempty"`
	BatcherUnsure bool     `json:"batcherUnsure,omitempty"`
	OldHead       uint64   `json:"oldHead,omitempty"`
}

// readFormat1 takes the members that format 2 lacks. The plan has the others already.
func (p *plan) readFormat1(text []byte) error {
	var old inherited
	if err := json.Unmarshal(text, &old); err != nil {
		return err
	}
	old.Owed = cmp.Or(old.Owed, p.Order)
	p.Withheld = old.Owed.FirstReplaced.Number
	if len(old.Conductors) > 0 || old.Sequencer || old.Batcher || old.BatcherUnsure {
		p.Inherited = &old
	}
	return nil
}

// inherit puts those programs in the record, so that they are started as after any rebuild. t may be nil.
func (o *Obeyer) inherit(ctx context.Context, t *task) error {
	old := o.plan.Inherited
	if old == nil {
		return nil
	}
	owed := old.Owed
	if t != nil {
		owed = t.order
	}
	err := o.write(ctx, func(r *api.RebuildRecord) {
		if !r.Holding() {
			o.reopen(r, owed)
		}
		if r.FirstReplaced == (api.Block{}) {
			r.Stage, r.Kept = api.StageReplacing, "an earlier release had stopped the chain, and nothing is owed now"
		}
		if old.Sequencer {
			r.Sequencer = o.plan.Name
		}
		if old.Batcher || old.BatcherUnsure {
			r.Batcher = api.BatcherRan
		}
		if len(old.Conductors) > 0 {
			r.Conductors, r.Elected, r.LeftPaused = true, true, o.conductorsOtherThan(old.Conductors)
		}
		r.OldHead = max(r.OldHead, hexutil.Uint64(old.OldHead))
	})
	if err == nil {
		o.amend(func(p *plan) { p.Inherited = nil })
	}
	return err
}

func (o *Obeyer) conductorsOtherThan(names []string) (others []string) {
	for _, c := range o.conductors {
		if !slices.Contains(names, c.name) && !slices.Contains(names, c.Name()) { // 659892ff saved only the second.
			others = append(others, c.name)
		}
	}
	return others
}
