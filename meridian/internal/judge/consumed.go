package judge

import (
	"slices"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// reportConsumed gives the share of the stated messages that blocks consumed, over the calm seconds of the workload.
func (t *trial) reportConsumed(r *Report) {
	var consumed, stated float64
	for from := t.run.Start; from+history.Second <= t.run.Stop; from += history.Second {
		if messages, calm := t.consumedDuring(window{from, from + history.Second}); calm {
			consumed, stated = consumed+messages, stated+t.run.MessagesPerSecond
			r.Timeline.Checks[t.secondOf(from)].ConsumedShare = new(messages / max(t.run.MessagesPerSecond, 1))
		}
	}
	r.ConsumedShare = consumed / max(stated, 1)
}

// consumedDuring spreads each block's messages over the block time before it was due. A stretch is calm if it has no
// halt or burst, and no chain gave up a block that carried it.
func (t *trial) consumedDuring(w window) (messages float64, calm bool) {
	for _, c := range t.chains {
		if c.BlockTime == 0 {
			continue
		}
		for slot := (w.from - t.run.Start) / c.BlockTime; t.run.Start+slot*c.BlockTime < w.to; slot++ {
			carried := window{t.run.Start + slot*c.BlockTime, t.run.Start + (slot+1)*c.BlockTime}
			blocks := c.rivals(c.anchor.number + uint64(slot) + 1)
			rewound := slices.ContainsFunc(blocks, func(b *block) bool { return len(b.left) > 0 })
			halted := slices.ContainsFunc(t.halts, func(h halt) bool { return h.possible.overlaps(carried) })
			if rewound || halted || t.eventDuring(carried, func(e *history.Event) bool { return e.Do == doBurst }) {
				return 0, false
			}
			part := float64(min(w.to, carried.to)-max(w.from, carried.from)) / float64(c.BlockTime)
			for _, b := range blocks {
				if b.published != never {
					messages += part * float64(b.consumed)
				}
			}
		}
	}
	return messages, true
}
