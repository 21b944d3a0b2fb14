package digest

import "time"

// farBehind is how long blocks must have waited for room without a break, before none is hashed ahead. It would only
// take the workers from earlier blocks, and might be forgotten before its turn came.
const farBehind = time.Second

// WillBeFirst reports whether this validator should hash a block that is yet to be published, as its turn will come first.
// A wrong answer only means that the block is not hashed ahead, or is hashed in vain.
func (d *Digester) WillBeFirst(chain int, number, timestamp uint64) bool {
	c := d.Replica.Load().Chain(chain)
	next := &task{chain: chain, ticket: ticket(chain, number, timestamp, c.At(c.Top()).Time)}
	d.mu.Lock()
	defer d.mu.Unlock()
	_, able, _ := d.team.ahead(next)
	return able == 0 && !d.planner.isFarBehind()
}

func (p *planner) isFarBehind() bool { return p.lastCrowded.Sub(p.lastRoomy) >= farBehind }
