package diagnosis

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
)

// unreadTooLong is how long a settlement block may go unrecorded before it is taken to hide something.
const unreadTooLong = 5 * time.Second

// settlementRead is how far settlement has been read. A chain may have posted anything since.
type settlementRead struct {
	// readTo is when the nodes showed the latest block that has since been recorded. It stands still if they freeze.
	readTo time.Time
	// shown is a block's number, and shownAt when the nodes first had it. It is the first that has yet to be recorded, if any is.
	shown   uint64
	shownAt time.Time
	// behind is set once that has taken too long.
	behind bool
}

func (s settlementRead) observe(now time.Time, settlement api.SettlementStatus) settlementRead {
	recorded := settlement.Head.Number
	if recorded >= s.shown {
		s.readTo = s.shownAt
		if head := max(recorded, concurredHeight(settlement.Source)); head > s.shown {
			s.shown, s.shownAt = head, now
		}
	}
	if recorded >= s.shown {
		s.readTo = s.shownAt
	} else if concurredHeight(settlement.Source) < s.shown { // A reorganization has left it lower.
		s.shown = max(recorded, concurredHeight(settlement.Source))
	}
	s.behind = recorded < s.shown && now.Sub(s.shownAt) > unreadTooLong
	return s
}

// concurredHeight returns the height that enough nodes to agree have reached, or 0.
func concurredHeight(source api.Source) uint64 {
	var heights []uint64
	for _, node := range source.Nodes {
		if node.Head != nil {
			heights = append(heights, node.Head.Number)
		}
	}
	if slices.Sort(heights); source.Agree == 0 || len(heights) < int(source.Agree) {
		return 0
	}
	return heights[len(heights)-int(source.Agree)]
}

// blind reports whether settlement may have batches that Belay does not know of. Nothing that undoes
// blocks is advised meanwhile: they may be posted, or even final, and the wait may be Belay's own.
func (h *Timeline) blind(status api.Status) bool {
	logStandsStill := status.AwaitsConfirmation || h.self.Problem != "" || h.CommitsSlowly()
	return logStandsStill || len(status.Settlement.Problems) > 0 || h.settlement.behind
}
