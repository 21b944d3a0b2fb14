package validator

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
)

// diskTroubles says when this validator's disk will fill, if it will.
func (v *Validator) diskTroubles() (all []api.Trouble) {
	f := v.following.Load()
	if f == nil {
		return nil
	}
	if f.Logs.Index.IsOutOfRoom() {
		all = append(all, diagnosis.OutOfRoom())
	}
	if o := f.Logs.Filler.Outlook(); o.Fills {
		all = append(all, diagnosis.DiskFilling(o.NeededBytes, o.RoomBytes, o.FullIn))
	}
	return all
}
