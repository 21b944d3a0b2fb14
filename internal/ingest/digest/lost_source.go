package digest

import (
	"errors"
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

var errUnknownSource = errors.New("which the cluster does not follow, and may have lost in its restore")

// mayHaveLostSource fails for a refutation that rests only on a chain's being unknown, if a lost log may have known it.
// The block then waits. No block comes to be such a one later, so the core need not check this again.
func (m *matching) mayHaveLostSource(record safety.Record) error {
	r, refutes := record.(*safety.Refutation)
	if !refutes || r.Reason != api.ReasonUnknownChain {
		return nil
	}
	if !m.Replica.Load().MayHaveHadOtherChains(m.chain, m.header.Number, m.header.Time) {
		return nil
	}
	return fmt.Errorf("consumes from chain %v, %w", r.Source, errUnknownSource)
}
