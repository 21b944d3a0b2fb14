//go:build timed

package stories

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// slowsDown has a validator get a chain's receipts ever later, up to 3 s. No step is so large that a fetch counts as stalled.
func (v *node) slowsDown(c *chain) {
	var replies atomic.Int64
	v.endpoints[c].Tamper(chaintest.Receipts, func(reply string) string {
		time.Sleep(min(time.Duration(replies.Add(1))*450*time.Millisecond, 3*time.Second))
		return reply
	})
}

func (v *node) callsSlow(other *node) bool {
	self, err := v.client.Node(v.t.Context())
	must(v.t, err)
	return slices.ContainsFunc(self.Members, func(m api.Member) bool { return m.Name == other.config.Name && m.Slow })
}

func TestMember_SlowValidatorDelaysNoLevelByASecondAndIsNamedUntilItRecovers(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"voter", "reader"} {
		t.Run(role, func(t *testing.T) {
			n, voters := threeVoters(t)
			quick, slow := voters[0], voters[2]
			if role == "reader" {
				slow = n.configure("reader").start()
			}
			rise := func() time.Duration {
				began := time.Now()
				_, consumer := n.pair()
				quick.shows("cross-unsafe", consumer)
				return time.Since(began)
			}
			var usual []time.Duration
			for range 12 {
				usual = append(usual, rise())
			}
			limit := slices.Max(usual[4:]) + time.Second

			slow.slowsDown(n.A)
			for range 30 {
				if took := rise(); took > limit {
					t.Fatalf("a block took %v to rise, and may take %v", took, limit)
				}
			}
			if !quick.callsSlow(slow) {
				t.Fatal("it is not called slow")
			}
			slow.endpoints[n.A].Heal()
			waitFor(t, "it to take its share back", func() bool {
				rise()
				return !quick.callsSlow(slow)
			})
			quick.told()
		})
	}
}
