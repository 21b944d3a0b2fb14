package protocol_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
)

// On etcd, checks once stalled for 6.7 s soon after the leader's disk had slowed to 20 operations a second.
func TestALeadersDiskThatSlowsUnderLoadStallsNoCheck(t *testing.T) {
	t.Parallel()
	for _, writeTime := range []time.Duration{50 * ms, time.Second, time.Minute} {
		w, all := serving(t, 3, 1)
		w.run(time.Second)
		leader, _ := w.leader()
		leader.writeTime = writeTime
		asked, answered := 0, 0
		for end := w.now + 10*time.Second; w.now < end; w.run(20 * ms) {
			for _, v := range all {
				began := w.now
				v.append("load")
				asked++
				v.ask(func(*cluster.Snapshot) {
					if answered++; w.now-began > 50*ms {
						w.fail("with writes of %v, a check at %s waited %v for the read barrier", writeTime, v.name, w.now-began)
					}
				})
			}
		}
		w.await("every check has passed the read barrier", func() bool { return answered == asked })
	}
}
