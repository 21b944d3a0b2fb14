package verdict_test

import (
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

func init() {
	verdict.Comparing = func(index *logindex.Index, filler *fill.Filler) func(safety.Chain, message.Claim) verdict.Finding {
		return match.Logs{Index: index, Filler: filler}.Compare
	}
}
