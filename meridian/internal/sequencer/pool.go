package sequencer

import (
	"slices"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

const (
	// pooledQuotas is how many blocks' worth of messages one block takes from the pool, so that a backlog drains.
	pooledQuotas = 2
	// maxPooled is the bundles of 256 blocks.
	maxPooled = 256 * bundlesPerBlock
)

// pool has the bundles that were too young for their route, oldest first.
type pool struct {
	mu      sync.Mutex
	bundles []bundle
}

func (p *pool) add(b bundle) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.bundles) < maxPooled {
		b.pooled = true
		p.bundles = append(p.bundles, b)
	}
}

// take removes the first bundles that are ready, until it has so many messages.
func (p *pool) take(messages int, ready func(bundle) bool) (taken []bundle) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bundles = slices.DeleteFunc(p.bundles, func(b bundle) bool {
		if messages <= 0 || !ready(b) {
			return false
		}
		messages, taken = messages-len(b.logs), append(taken, b)
		return true
	})
	return taken
}

// keepForLater pools the bundles that are too young. One that has been pooled stays until its answer is definite.
// A bundle that got no answer has the zero one.
func (r *round) keepForLater(asked []bundle, answers []api.Answer) {
	for i, b := range asked {
		isNew := b.kind == ordinary && !r.repeats && answers[i].Reason == api.ReasonTooYoung
		isDefinite := answers[i].Verdict == api.Valid || answers[i].Verdict == api.Invalid
		if isNew || (b.pooled && !isDefinite) {
			r.pool.add(b)
		}
	}
}

// isOldEnough reports whether a bundle is worth checking again. The block is made before its own timestamp, so no
// source's head has that yet.
func (r *round) isOldEnough(b bundle) bool {
	var age uint64
	for _, route := range r.ceilings.routes {
		if route.Matches(r.plan.Chains[b.source].ID, r.pace.ID) {
			age = max(age, uint64(route.MinAge))
		}
	}
	isYoung := func(log traffic.Log) bool {
		return r.plan.Chains[b.source].Timestamp(log.Number)+age >= r.block.Timestamp
	}
	return !slices.ContainsFunc(b.logs, isYoung)
}
