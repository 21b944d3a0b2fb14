package digest

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// maxChainDeclarations bounds those of one chain that wait. Any more are dropped, which only costs time.
const maxChainDeclarations = 16

type declaration struct {
	*safety.Declaration
	arrived time.Time
}

// Declare has a sequencer's declaration recorded once its block is agreed. It does not wait for that.
func (d *Digester) Declare(declared *safety.Declaration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.declaring[declared.Chain] < maxChainDeclarations {
		d.declaring[declared.Chain]++
		d.declared = append(d.declared, declaration{declared, time.Now()})
		d.replan.Send()
	}
}

// recordDeclared submits the declarations that have nothing more to wait for. The caller holds the lock.
func (d *Digester) recordDeclared(ctx context.Context, state *safety.State) {
	d.declared = slices.DeleteFunc(d.declared, func(one declaration) bool {
		digest, early := one.Digest(state)
		if open := d.openBlocks(state); open != nil && digest != nil && slices.ContainsFunc(digest.Links, func(l safety.Link) bool { return l.Block.Number > open[l.Chain] }) {
			digest = nil
		}
		wait := shortWait
		if digest == nil {
			wait = longWait
		}
		if early && time.Since(one.arrived) < wait {
			return false
		}
		d.workers.Go(func() {
			if digest != nil {
				_ = d.batcher.Submit(ctx, digest) // The block's own digest follows in any case.
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			d.declaring[one.Chain]--
		})
		return true
	})
}
