package validator

import (
	"sync"

	"github.com/meridian-network/belay/api"
)

// reporters are the parts of a validator that find troubles of their own.
type reporters struct {
	mu  sync.Mutex
	all []func() []api.Trouble
}

// reportTroubles adds a source to the list of troubles. It is asked once a second while the validator follows the
// chains, and must not wait. A trouble is the same from one time to the next if its Kind, ChainID and Name are.
// Its Since may be left zero.
func (v *Validator) reportTroubles(report func() []api.Trouble) {
	v.reporters.mu.Lock()
	defer v.reporters.mu.Unlock()
	v.reporters.all = append(v.reporters.all, report)
}

func (r *reporters) troubles() (all []api.Trouble) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, report := range r.all {
		all = append(all, report()...)
	}
	return all
}
