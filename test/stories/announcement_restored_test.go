package stories

import (
	"context"
	"testing"
	"time"

	"github.com/meridian-network/belay/client"
)

func TestAnnouncement_OutlastsTheWaitForARestoresConfirmation(t *testing.T) {
	n, v := alone(t)
	sequencer, dropped := v.sequencerOf(n.A), n.A.Add(hello)
	v.shows("cross-unsafe", dropped)
	v.backUp()()
	v.hears(n.A)
	n.A.Move(dropped.Parent)
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	defer stop()
	ended := make(chan error, 1)
	go func() {
		_, err := sequencer.Announce(ctx, n.A.ID, client.Rewind{First: dropped.Block, Last: dropped.End()})
		ended <- err
	}()
	passesUnstalled(t, time.Second)
	v.confirm()
	must(t, <-ended)
}
