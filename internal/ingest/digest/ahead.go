package digest

// WillBeFirst reports whether this validator's turn will come first for a block that is yet to be published.
// A wrong answer only means that the block is not hashed ahead, or is hashed in vain.
func (d *Digester) WillBeFirst(chain int, number, timestamp uint64) bool {
	c := d.Replica.Load().Chain(chain)
	next := &task{chain: chain, ticket: ticket(chain, number, timestamp, c.At(c.Top()).Time)}
	d.mu.Lock()
	defer d.mu.Unlock()
	_, able, _ := d.team.ahead(next)
	return able == 0
}
