package digest

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

const (
	// A declaration waits linksPatience for the blocks that it links to be agreed, and declarationLife for its own.
	linksPatience   = 250 * time.Millisecond
	declarationLife = 2 * time.Second
	// maxChainDeclarations bounds those of one chain that wait. Any more are dropped, which only costs time.
	maxChainDeclarations = 16
)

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
		d.redeclare.Send()
	}
}

func (d *Digester) keepDeclaring(ctx context.Context) {
	var waiting []declaration
	for ctx.Err() == nil {
		d.mu.Lock()
		waiting, d.declared = append(waiting, d.declared...), nil
		d.mu.Unlock()
		snapshot, changed := d.Replica.Watch()
		now := time.Now()
		waiting = slices.DeleteFunc(waiting, func(one declaration) bool {
			digest, early := one.Digest(snapshot.State)
			if age := now.Sub(one.arrived); early && (age < linksPatience || digest == nil && age < declarationLife) {
				return false
			}
			d.workers.Go(func() { d.recordDeclared(ctx, one.Chain, digest) })
			return true
		})
		rest(ctx, time.Since(now))
		var tick <-chan time.Time
		if len(waiting) == 0 {
			changed = nil
		} else {
			tick = time.After(planPace)
		}
		select {
		case <-ctx.Done():
		case <-d.redeclare:
		case <-changed:
		case <-tick:
		}
	}
}

func (d *Digester) recordDeclared(ctx context.Context, chain uint32, digest *safety.Digest) {
	if digest != nil {
		_ = d.batcher.Submit(ctx, digest) // The block's own digest follows in any case.
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.declaring[chain]--
}
