package watch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestNothingIsReportedOfAnEndpointThatWasNeverHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		// With no replica, even to look for news would panic.
		newWatcher(nil, nil, nil, chainSubject{}).keepReporting(ctx, nil)
		if ctx.Err() == nil {
			t.Error("the reporter gave up")
		}
	})
}
