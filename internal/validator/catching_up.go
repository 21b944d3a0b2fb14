package validator

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/diagnosis"
)

// reportCatchingUp has the status give the time left while the validators work off unread blocks, or say what is
// short while they fall behind.
func (v *Validator) reportCatchingUp() {
	var progress diagnosis.CatchUp
	v.reportTroubles(func() []api.Trouble {
		return progress.Observe(diagnosis.Lags(v.replica.Load().State), v.shortage(), time.Now())
	})
}

// shortage is for a validator that follows the chains.
func (v *Validator) shortage() diagnosis.Shortage {
	switch v.following.Load().digester.Shortage() {
	case intake.OfCPU:
		return diagnosis.ShortOfCPU
	case intake.OfLink:
		return diagnosis.ShortOfBandwidth
	default:
		return ""
	}
}
