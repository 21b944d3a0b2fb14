package diagnosis

import (
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// A chain is behind once its unread blocks span minLag. A healthy one has a block or two unread.
	minLag = 15 * time.Second
	// The pace of catching up is measured over paceWindow, and over no less than minPaceWindow.
	paceWindow, minPaceWindow = 10 * time.Second, time.Second
)

// Lags returns the time that each chain's unread blocks span, by their timestamps.
func Lags(state *safety.State) []time.Duration {
	lags := make([]time.Duration, len(state.Network().Chains))
	for i := range lags {
		c := state.Chain(i)
		oldest, newest := c.Matched()+1, min(c.Known(), c.Height(api.LocalUnsafe))
		if oldest < newest && c.At(oldest).Time > 0 && c.At(newest).Time > c.At(oldest).Time {
			lags[i] = time.Duration(min(c.At(newest).Time-c.At(oldest).Time, 1<<30)) * time.Second
		}
	}
	return lags
}

// CatchUp follows how quickly the validators work off unread blocks. The zero CatchUp is ready for use.
type CatchUp struct {
	// looks has those of the last paceWindow, oldest first.
	looks []lagsAt
}

type lagsAt struct {
	lags  []time.Duration
	short Shortage
	at    time.Time
}

// Observe takes the [Lags], and says how long catching up will take, or why the validators fall further behind. A chain
// that does not gain for any other reason has another trouble.
func (c *CatchUp) Observe(lags []time.Duration, short Shortage, now time.Time) []api.Trouble {
	c.looks = append(c.looks, lagsAt{lags, short, now})
	for now.Sub(c.looks[0].at) > paceWindow {
		c.looks = c.looks[1:]
	}
	if trouble, falls := c.fallingBehind(); falls {
		return []api.Trouble{trouble}
	}
	var behind, left time.Duration
	for chain, lag := range lags {
		if pace := c.pace(chain, lag, now); lag >= minLag && pace > 0 {
			behind, left = max(behind, lag), max(left, time.Duration(float64(lag)/pace))
		}
	}
	if behind == 0 {
		return nil
	}
	left = max(time.Second, left.Round(time.Second))
	return []api.Trouble{{
		Kind:   api.TroubleCatchingUp,
		Text:   fmt.Sprintf("The validators are catching up: %v of blocks remain, with about %v left.", behind, left),
		Advice: "Wait. Checks of newer messages get retry until then. More cores, or nearer nodes, shorten it.",
	}}
}

// pace returns how many seconds a chain has gained in each second, since it was furthest behind.
func (c *CatchUp) pace(chain int, lag time.Duration, now time.Time) (pace float64) {
	worst := lag
	for _, look := range c.looks {
		if ago := now.Sub(look.at); chain < len(look.lags) && look.lags[chain] > worst && ago >= minPaceWindow {
			worst = look.lags[chain]
			pace = float64(worst-lag) / float64(ago)
		}
	}
	return pace
}
