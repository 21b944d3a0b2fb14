package digest

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A block is not hashed ahead while one that is over aheadSeconds older is unmatched. That work would expire
// before its turn came, and would take the time that is needed to catch up.
const aheadSeconds = 4

// WillBeFirst reports whether this validator should hash a block that is yet to be published, as its turn will come first.
// A wrong answer only means that the block is not hashed ahead, or is hashed in vain.
func (d *Digester) WillBeFirst(chain int, number, timestamp uint64) bool {
	c := d.Replica.Load().Chain(chain)
	if isFarBehind(c, timestamp) {
		return false
	}
	next := &task{chain: chain, ticket: ticket(chain, number, timestamp, c.At(c.Top()).Time)}
	d.mu.Lock()
	defer d.mu.Unlock()
	_, able, _ := d.team.ahead(next)
	return able == 0
}

func isFarBehind(c safety.Chain, timestamp uint64) bool {
	return c.Matched() < c.Height(api.LocalUnsafe) && c.At(c.Matched()+1).Time+aheadSeconds < timestamp
}
