package safety

import "github.com/meridian-network/belay/api"

// makeRoomForRewind drops the oldest announcement, if as many are kept as may be. Its blocks must still not
// return without a block above its last, so those that are remembered are marked. No notice has named any other.
func (c *chain) makeRoomForRewind() {
	for ; len(c.rewinds) >= rewindsKept; c.rewinds = c.rewinds[1:] {
		r := c.rewinds[0]
		for _, named := range []api.Block{r.First, r.Last} {
			if gone := c.findGone(named); gone != nil {
				marked := *gone
				marked.Announced = max(gone.Announced, r.Last.Number)
				c.remember(&marked)
			}
		}
	}
}

// firstMarkedAnnounced is [chain.firstAnnounced] for the announcements that were dropped. first is what those that are kept gave.
func (c *chain) firstMarkedAnnounced(h *Head, from, to int, tip api.Block, first int) int {
	for k := max(from, 0); k < to && (first < 0 || k < first); k++ {
		if gone := c.findGone(h.block(k)); gone != nil && gone.Announced >= max(1, tip.Number) {
			return k
		}
	}
	return first
}
