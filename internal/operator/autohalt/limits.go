package autohalt

import (
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

// LimitsOf returns the limits in a validator's file, as the agreed log has them.
func LimitsOf(file config.AutoHalt) safety.AutoHalt {
	return safety.AutoHalt{
		CascadeBlocks: file.CascadeBlocks, Rollbacks: uint64(file.Rollbacks), WithinMS: uint64(file.Within.Milliseconds()),
	}
}

// Strictest returns limits that are reached whenever either of two is.
func Strictest(a, b safety.AutoHalt) safety.AutoHalt {
	return safety.AutoHalt{
		CascadeBlocks: lowest(a.CascadeBlocks, b.CascadeBlocks), Rollbacks: lowest(a.Rollbacks, b.Rollbacks),
		WithinMS: max(a.WithinMS, b.WithinMS),
	}
}

// lowest takes zero for no limit.
func lowest(a, b uint64) uint64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// limitsIn returns the agreed limits, or the validator's own until there are any.
func (t *Tripwire) limitsIn(state *safety.State) safety.AutoHalt {
	if limits, agreed := state.AutoHalt(); agreed {
		return limits
	}
	return t.own
}

func (t *Tripwire) span() time.Duration { return time.Duration(t.limits.WithinMS) * time.Millisecond }
