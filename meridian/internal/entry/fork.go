package entry

import (
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// fork says that a node of a chain serves a made-up branch, as an attacker's accomplice would know.
type fork struct {
	Chain       int
	From, Until history.Time
}

// forks holds those that the entry point has been told of. The zero value is ready.
type forks struct {
	mu    sync.Mutex
	known []fork
}

func (f *forks) add(news fork) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.Contains(f.known, news) {
		f.known = append(f.known, news)
	}
}

// inForce returns the forks that are being served.
func (f *forks) inForce(now time.Time) []fork {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.known = slices.DeleteFunc(f.known, func(old fork) bool { return old.Until < history.At(now) })
	return slices.Clone(f.known)
}

// madeUp returns one of the newest blocks of a fork that is being served, or nil if none is.
func (d *drawer) madeUp(now time.Time) *traffic.Block {
	served := d.forks.inForce(now)
	if len(served) == 0 {
		return nil
	}
	f := served[d.random.IntN(len(served))]
	pace := d.plan.Chains[f.Chain]
	first := pace.ForkBase(time.UnixMicro(int64(f.From))) + 1
	block := d.plan.MadeUp(f.Chain, max(first+2, pace.NumberAt(now)+uint64(d.random.IntN(3)))-2)
	return &block
}
