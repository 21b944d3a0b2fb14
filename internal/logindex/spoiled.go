package logindex

import (
	"errors"

	"github.com/meridian-network/belay/internal/ethrpc"
)

// A fingerprint that differs makes a check invalid, so no flipped bit may spoil one unnoticed. Three guards overlap:
// the parity of the logs' hashes, a second packing, and each page's sum.

var errSpoiled = errors.New("a bit flipped as the block was read")

// packTwice checks the parity last, as a bit may flip while the hashes wait to be packed.
func (f format) packTwice(b Block, logs *ethrpc.Logs) (*packed, error) {
	p := f.pack(b, logs.Hashes)
	if !p.equal(f.pack(b, logs.Hashes)) || ethrpc.Parity(logs.Hashes...) != logs.Parity {
		return nil, errSpoiled
	}
	return p, nil
}

// dropIfSpoiled takes a block out of memory if one page of it does not fit its sum.
func (x *Index) dropIfSpoiled(p *packed, page uint32) (dropped bool) {
	stored := p.pages[int(page)*pageBytes:]
	if x.format.isSound(&p.Block, page, stored[:min(len(stored), pageBytes)]) {
		return false
	}
	x.memory.mu.Lock()
	defer x.memory.mu.Unlock()
	x.memory.remove(p)
	return true
}
