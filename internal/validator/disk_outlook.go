package validator

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
)

// diskTroubles says when this validator's disk will fill, if it will.
func (v *Validator) diskTroubles() []api.Trouble {
	if f := v.following.Load(); f != nil {
		if o := f.Logs.Filler.Outlook(); o.Fills {
			return []api.Trouble{diagnosis.DiskFilling(o.NeededBytes, o.RoomBytes, o.FullIn)}
		}
	}
	return nil
}
