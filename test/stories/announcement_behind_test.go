package stories

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// In these stories a sequencer starts below a posted block, while the status has no cross-safe head.

func (v *node) losesCrossSafeHeadOfA() {
	waitFor(v.t, "a status with no cross-safe head", func() bool { return v.status().Chains[0].Heads.CrossSafe == nil })
}

func wantBehind(ctx context.Context, t *testing.T, sequencer *client.Client, head *block) {
	t.Helper()
	onBranch := func(b api.Block) (bool, error) { return b.Number <= head.Number, nil }
	if lost, err := sequencer.AnnounceLost(ctx, head.Chain.ID, onBranch); !errors.Is(err, client.ErrBehind) {
		t.Fatalf("the sequencer lacks a posted block, and got %+v, %v", lost, err)
	}
}

func TestAnnouncement_ASequencerThatIsBehindAnnouncesNothingWhileSettlementIsUnheard(t *testing.T) {
	for _, cutOff := range []int{1, 3} {
		t.Run(fmt.Sprint("by ", cutOff), func(t *testing.T) {
			n, voters := threeVoters(t)
			v, behind, safe := voters[0], n.A.Add(), n.A.Add(hello)
			n.S.Add(post(behind, safe))
			_, consumer := n.pair()
			v.shows("cross-safe", safe)
			v.shows("cross-unsafe", consumer)
			var urls []string
			for _, voter := range voters {
				urls = append(urls, "http://"+voter.config.Listen.RPC)
			}
			sequencer, err := newClient(urls, client.Options{Key: v.issueKey("sequencer", n.A.ID)})
			must(t, err)
			defer sequencer.Close()
			for _, voter := range voters[:cutOff] {
				voter.endpoints[n.S].Hold(chaintest.Everything)
			}
			v.losesCrossSafeHeadOfA()
			outage, end := context.WithTimeout(t.Context(), 6*time.Second)
			defer end()
			wantBehind(outage, t, sequencer, behind)
			for _, voter := range voters[1:cutOff] {
				voter.endpoints[n.S].Heal()
			}
			patient, end := context.WithTimeout(t.Context(), time.Minute)
			defer end()
			wantBehind(patient, t, sequencer, behind)
			must(t, patient.Err())
			voters[1].keeps("cross-unsafe", consumer)
			voters[1].told()
		})
	}
}

func TestAnnouncement_ADerivedChainsSequencerThatIsBehindAnnouncesNothing(t *testing.T) {
	n, v, _ := derived(t, 1)
	behind, safe := n.A.Add(), n.A.Add(hello)
	source, consumer := n.pair()
	n.derive(safe)
	n.keepProducing(n.S, time.Second/2)
	v.shows("cross-safe", safe)
	v.shows("cross-unsafe", consumer)
	sequencer := v.sequencerOf(n.A)
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.endpoints[n.A].Lag(behind)
	passesUnstalled(t, 2*time.Second)
	v.endpoints[n.A].Heal()
	v.losesCrossSafeHeadOfA()
	wantBehind(t.Context(), t, sequencer, behind)
	v.endpoints[n.A].Lag(nil)
	v.keeps("cross-unsafe", source, consumer)
}

// The status still has a posted head, but a later block is posted during the outage.
func TestAnnouncement_APostedHeadThatIsOutOfDateLetsNothingBeAnnounced(t *testing.T) {
	play := func(t *testing.T, n *network, v *node, cut, heal func(), postUnseen func(*block)) {
		behind := n.A.Head()
		safe := n.A.Add(hello)
		_, consumer := n.pair()
		v.shows("cross-unsafe", consumer)
		sequencer := v.sequencerOf(n.A)
		cut()
		postUnseen(safe)
		passesUnstalled(t, 1500*time.Millisecond)
		outage, end := context.WithTimeout(t.Context(), 3*time.Second)
		defer end()
		wantBehind(outage, t, sequencer, behind)
		heal()
		n.keepProducing(n.S, time.Second/2)
		v.shows("cross-safe", safe)
		v.keeps("cross-unsafe", consumer)
		v.told()
	}
	t.Run("settlement is unheard", func(t *testing.T) {
		n, v := alone(t)
		node := v.endpoints[n.S]
		play(t, n, v, func() { node.Hold(chaintest.Everything) }, node.Heal, func(b *block) { n.S.Add(post(b, b)) })
	})
	t.Run("the rollup node is unheard", func(t *testing.T) {
		n, v, rollups := derived(t, 1)
		node := rollups[0]
		play(t, n, v, func() { node.Hold(chaintest.Everything) }, node.Heal, func(b *block) { n.derive(b) })
	})
}
