package entry

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEntryPointGetsAllCoresOnlyWhileItIsBehind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		wantAfter := func(pause time.Duration, want int) {
			t.Helper()
			time.Sleep(pause)
			synctest.Wait()
			if got := runtime.GOMAXPROCS(0); got != want {
				t.Errorf("it has %d cores, want %d", got, want)
			}
		}
		limit := newCoreLimit(1.5 * checksPerCore)
		wantAfter(0, 2)
		for range 3 {
			limit.lift()
			wantAfter(liftedFor/2, 8)
		}
		wantAfter(liftedFor, 2)
	})
}
