package entry

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
)

func TestForgedChecksNameAForksLogsWhileItIsServed(t *testing.T) {
	w := workload.Default()
	w.Checks.Mix = workload.Mix{Forged: 1}
	world := newWorld(t, w)
	pace, d := world.plan.Chains[1], world.drawer()
	from := pace.Due(pace.Anchor + 10)
	d.forks.add(fork{Chain: 1, From: history.At(from), Until: history.At(from.Add(time.Second))})

	var madeUp []message.Claim
	for _, number := range []uint64{pace.Anchor + 9, pace.Anchor + 10} {
		block := world.plan.MadeUp(1, number)
		for k := range block.Messages {
			madeUp = append(madeUp, world.plan.Message(block.Message(k)).Claim())
		}
	}
	asked := func(at time.Time) (count int) {
		for range 1000 {
			if claims, _ := claimsOf(d.draw(at).Check); slices.Contains(madeUp, claims[0]) {
				count++
			}
		}
		return count
	}
	if during, after := asked(from), asked(from.Add(2*time.Second)); during < 400 || during > 600 || after != 0 {
		t.Errorf("of 1,000 forged checks, %d name the fork's logs while it is served, and %d after", during, after)
	}
}
