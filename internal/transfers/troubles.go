package transfers

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/meridian-network/belay/api"
)

// troubleAfter is how long the record may lag, or fail to write, before an operator hears of it.
const troubleAfter = 30 * time.Second

var (
	listedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_transfers_transactions_total", Help: "Transactions' hashes that the record of transfers has read from nodes.",
	})
	unarchivedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_transfers_blocks_unarchived_total", Help: "Blocks whose transactions were not archived, as too many waited for the store.",
	})
	passedOverTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_transfers_blocks_passed_over_total", Help: "Blocks whose transactions were not recorded, for want of time or memory.",
	})
)

func (r *Record) noteWrite(err error) {
	if err == nil {
		r.unwritable.Store(nil)
	} else if r.unwritable.CompareAndSwap(nil, new(time.Now())) {
		r.Logger.Warn("could not save the record of transfers", "error", err)
	}
}

// Troubles says whether the record is falling behind.
func (r *Record) Troubles() []api.Trouble { return r.troublesAt(time.Now()) }

func (r *Record) troublesAt(now time.Time) []api.Trouble {
	lagging, passing := 0, 0
	for _, ch := range *r.chains.Load() {
		switch p := ch.progress.Load(); {
		case p == nil:
		case p.digested && now.Sub(p.awaited) > troubleAfter:
			lagging++
		case now.Sub(p.passedOver) < troubleAfter:
			passing++
		}
	}
	trouble := api.Trouble{
		Kind: api.TroubleTransfersBehind, Warning: true,
		Advice: "Checks and notices are not affected, but `belay tx` and `belay undone` may be incomplete. ",
	}
	switch since := r.unwritable.Load(); {
	case since != nil && now.Sub(*since) > troubleAfter:
		trouble.Text = "The record of transfers cannot be written."
		trouble.Advice += "Make room on the data folder's disk. The validator's log has the error."
	case lagging > 0:
		trouble.Text = fmt.Sprintf("The record of transfers is behind on %d of the chains.", lagging)
		trouble.Advice += "It catches up once its peers or the chains' nodes serve those blocks, and the load allows."
	case passing > 0:
		trouble.Text = fmt.Sprintf("The record of transfers is passing over large blocks of %d of the chains.", passing)
		trouble.Advice += "Each further validator, even a reader, takes a share of that work."
	default:
		return nil
	}
	return []api.Trouble{trouble}
}
