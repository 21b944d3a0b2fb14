package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// A's last block reaches its node long after its timestamp, and late in a gap between two polls. That node is frozen
// only 8 s later. Just before then, no answer may rest on it, and it is too early for retry.
func TestNode_NoCheckGetsRetryUntilItsNodeHasFrozen(t *testing.T) {
	eachCase(t, []string{"the chain builds just in time", "it does not"}, func(t *testing.T, then string) {
		n, v := alone(t, func(v *node) { v.follows(v.A).BlockTime = 2 * time.Second })
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		n.ticks(n.B)
		n.ticks(n.S)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 300*time.Millisecond)))
		v.endpoints[n.A].Hold(chaintest.Everything)
		time.Sleep(600 * time.Millisecond)
		n.A.Move(n.A.Head().ChildAt(uint64(time.Now().Unix())))
		frozen := time.Now().Add(8 * time.Second)
		v.endpoints[n.A].Heal()
		time.Sleep(time.Until(frozen) - 500*time.Millisecond)

		answers := make(chan string)
		for name, m := range map[string]message.Message{"forged": forged(a1.Message(0)), "real": a1.Message(0), "dependent": b1.Message(0)} {
			go func() {
				answer := v.ask(checkOf(m, api.LocalUnsafe))
				if answer == "retry unconfirmed" && !time.Now().Before(frozen) {
					answer = "retry once frozen"
				}
				answers <- name + ": " + answer
			}()
		}
		want := []string{"dependent: retry once frozen", "forged: retry once frozen", "real: retry once frozen"}
		if then != "it does not" {
			want = []string{"dependent: valid cross-unsafe", "forged: invalid no-such-log", "real: valid cross-unsafe"}
			time.Sleep(100 * time.Millisecond)
			n.A.Add()
		}
		got := []string{<-answers, <-answers, <-answers}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("the checks get %q, and not %q", got, want)
		}
	})
}
