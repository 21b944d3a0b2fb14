package diagnosis

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

const (
	// A validator that is short of something is falling behind once unread blocks span minFallingLag, unless they span
	// over leastGain less than at the start of the paceWindow. A lag moves in whole blocks, so less shows no gain.
	minFallingLag, leastGain = 10 * time.Second, 2 * time.Second
)

// Shortage is what a validator lacks to read its share of the blocks in time. The zero Shortage is nothing.
type Shortage string

// The shortages, as a status words them.
const (
	ShortOfCPU       Shortage = "CPU"
	ShortOfBandwidth Shortage = "bandwidth"
)

var shortageCures = map[Shortage]string{
	ShortOfCPU:       "give the validators more cores, add validators, or send fewer checks",
	ShortOfBandwidth: "give the validators wider links, add validators, or run agents. If their links have room, the chains' nodes are sending too slowly",
}

// fallingBehind returns the trouble of validators that do not gain, while this one is short of something.
func (c *CatchUp) fallingBehind() (api.Trouble, bool) {
	first, last := c.looks[0], c.looks[len(c.looks)-1]
	behind, short := worstOf(last.lags), c.usualShortage()
	gains := worstOf(first.lags)-behind > leastGain
	if short == "" || behind < minFallingLag || gains || last.at.Sub(first.at) < paceWindow/2 {
		return api.Trouble{}, false
	}
	return api.Trouble{
		Kind:   api.TroubleFallingBehind,
		Text:   sentence("the validators are falling behind: %v of blocks are unread, and this one is short of %s", behind, short),
		Advice: sentence("undo no block: they catch up once the load drops. If it will not, %s", shortageCures[short]),
	}, true
}

// usualShortage returns the commonest of the last looks, if most of them had any.
func (c *CatchUp) usualShortage() Shortage {
	seen := map[Shortage]int{}
	for _, look := range c.looks {
		seen[look.short]++
	}
	switch {
	case 2*seen[""] >= len(c.looks):
		return ""
	case seen[ShortOfCPU] >= seen[ShortOfBandwidth]:
		return ShortOfCPU
	}
	return ShortOfBandwidth
}

// fallsBehind reports whether this validator has said that it is falling behind.
func (h *Timeline) fallsBehind() bool {
	return slices.ContainsFunc(h.reported, func(t api.Trouble) bool { return t.Kind == api.TroubleFallingBehind })
}

func worstOf(lags []time.Duration) time.Duration {
	if len(lags) == 0 {
		return 0
	}
	return slices.Max(lags)
}
