package digest

import (
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// logsPatience is how long a validator waits for a source's logs before it passes a block on.
	logsPatience = 2 * time.Second
	// proofPatience is the same for the proof that a log is absent, once that is due. It is due a second
	// after the block was seen and a block of the source later, for which at most maxProofBlockTime is allowed.
	proofPatience     = 250 * time.Millisecond
	maxProofBlockTime = 4 * time.Second
)

// lack is what keeps this validator from deciding a block, of the things that another may have. A source
// block that has yet to be published or digested is not among them: all validators wait for that alike.
type lack struct {
	// logs is set if a source's logs are not in the index. This validator may be unable to reach its nodes.
	logs bool
	// proof is set if a log is absent, but this validator's readings of the nodes don't prove it.
	// proofDue is how long after the block was seen they should.
	proof    bool
	proofDue time.Duration

	logsLacked verdict.Stopwatch
	proofSince time.Time
}

// forget begins another look at the block's messages.
func (l *lack) forget() { l.logs, l.proof = false, false }

// note takes the finding about a message that has neither matched nor been refuted.
func (l *lack) note(c safety.Chain, consumed ethrpc.Consumed, finding verdict.Finding, blockTime time.Duration) {
	switch n := consumed.BlockNumber; {
	case finding.Outcome == verdict.Absent:
		l.proof, l.proofDue = true, verdict.MaxLag+min(blockTime, maxProofBlockTime)
	case finding.Outcome == verdict.NotIndexed, n > c.Top() && len(c.Gone(n)) > 0:
		l.logs = true
	}
}

// lasts is called after each look. It reports whether the block is better passed on to the next validator.
func (l *lack) lasts(seen, now time.Time) bool {
	if !l.logs {
		l.logsLacked = verdict.Stopwatch{}
	}
	l.logsLacked.Look(now, 2*maxLookPace)
	if !l.proof || l.proofSince.IsZero() || now.Sub(seen) < l.proofDue {
		l.proofSince = now
	}
	return l.logsLacked.Total > logsPatience || now.Sub(l.proofSince) > proofPatience
}
