package fill

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
)

// Each block takes about 16 kB, and they are 2 s apart.
func TestTheOutlookSaysWhenADiskThatIsTooSmallWillFill(t *testing.T) {
	t.Parallel()
	for window, fills := range map[time.Duration]bool{time.Hour: true, 10 * time.Minute: false} {
		x := manual(t, t.TempDir(), logindex.Options{ExpiryWindow: window, CapacityBytes: 10_000_000})
		store(t, x, run(chainA, 0, 100, 1000)...)
		o := (&Filler{index: x}).Outlook()
		if o.Fills != fills || (fills && (o.FullIn < 16*time.Minute || o.FullIn > 18*time.Minute)) {
			t.Errorf("with a window of %v: %+v", window, o)
		}
	}
}
