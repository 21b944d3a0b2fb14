package digest

import "time"

// farBehind is how long blocks must have waited for room without a break, before none is hashed ahead. It would only
// take the workers from earlier blocks, and might be forgotten before its turn came.
const farBehind = time.Second

// trailsAfter is in the seconds of timestamps.
const trailsAfter = 4

// WillBeFirst reports whether this validator should hash a block that is yet to be published, as its turn will come first.
// A wrong answer only means that the block is not hashed ahead, or is hashed in vain.
func (d *Digester) WillBeFirst(chain int, number, timestamp uint64) bool {
	c := d.Replica.Load().Chain(chain)
	next := &task{chain: chain, ticket: ticket(chain, number, timestamp, c.At(c.Top()).Time)}
	d.mu.Lock()
	defer d.mu.Unlock()
	_, able, _ := d.team.ahead(next)
	// A link that is narrow or untried cannot spare the bytes, while earlier blocks have waited for about as long as a draft is kept.
	trails := c.Matched()+1 < number && timestamp > c.At(min(c.Matched()+1, c.Top())).Time+trailsAfter
	maySpare := !trails || len(d.planner.reads) > 0 && !d.Link.State().Narrow() && !d.planner.crowded
	return able == 0 && !d.planner.isFarBehind() && maySpare
}

func (p *planner) isFarBehind() bool { return p.lastCrowded.Sub(p.lastRoomy) >= farBehind }
