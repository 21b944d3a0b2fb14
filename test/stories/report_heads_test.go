package stories

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// headsFollower has the last update that a client has handled.
type headsFollower struct {
	t    *testing.T
	last atomic.Pointer[api.HeadsUpdate]
}

func followHeads(t *testing.T, validators ...*node) *headsFollower {
	var urls []string
	for _, v := range validators {
		urls = append(urls, "http://"+v.config.Listen.RPC)
	}
	c, err := newClient(urls, client.Options{})
	must(t, err)
	t.Cleanup(c.Close)
	f := &headsFollower{t: t}
	f.last.Store(new(api.HeadsUpdate))
	go func() { _ = c.FollowHeads(t.Context(), func(update api.HeadsUpdate) { f.last.Store(&update) }) }()
	return f
}

func (f *headsFollower) until(what string, wanted func(api.HeadsUpdate) bool) (update api.HeadsUpdate) {
	f.t.Helper()
	waitFor(f.t, what, func() bool { update = *f.last.Load(); return wanted(update) })
	return update
}

func (f *headsFollower) hasHead(level api.Level, b *block) api.HeadsUpdate {
	f.t.Helper()
	return f.until(fmt.Sprintf("%v as the %v head", b, level), func(u api.HeadsUpdate) bool {
		head := u.Head(b.Chain.ID, level)
		return head != nil && head.Hash == b.Hash
	})
}

func TestReport_HeadsArePushedAsTheyRiseFallAndComeIntoDoubt(t *testing.T) {
	n, v := alone(t)
	f := followHeads(t, v)
	a1, b1 := n.pair()
	f.hasHead(api.CrossUnsafe, b1)
	rival := replace(a1)
	if fallen := f.hasHead(api.CrossUnsafe, b1.Parent); fallen.Notice == 0 {
		t.Error("a head fell before its notice")
	}
	s1 := n.S.Add(post(rival))
	f.hasHead(api.CrossSafe, rival)
	n.S.Finalize(s1)
	f.hasHead(api.Finalized, rival)

	halt := v.halt("pushed")
	f.until("the halt", func(u api.HeadsUpdate) bool { return len(u.Halts) == 1 })
	v.resume(halt)
	f.until("the resume", func(u api.HeadsUpdate) bool { return len(u.Halts) == 0 })

	f.hasHead(api.CrossUnsafe, n.C.Add(hello))
	refusesAll(v.endpoints[n.C])
	f.until("a silent chain's head to be withheld", func(u api.HeadsUpdate) bool {
		return !u.Stale && u.Head(n.C.ID, api.CrossUnsafe) == nil
	})
}

func TestReport_HeadsGoOnAtAnotherValidatorAndAreStaleWithNoQuorum(t *testing.T) {
	n, voters := threeVoters(t)
	f := followHeads(t, voters...)
	for _, v := range voters { // One of them has the subscription.
		v.kill()
		f.hasHead(api.CrossUnsafe, n.A.Add(hello))
		v.start()
	}
	killAll(voters[1:]...)
	stale := f.until("a stale update", func(u api.HeadsUpdate) bool { return u.Stale })
	if head := stale.Head(n.A.ID, api.Finalized); head != nil {
		t.Errorf("a validator with no quorum pushed the head %v", head)
	}
}

func TestReport_ABlockByLevelNamesItsUnpostedSourcesAtAnyDistance(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(consume(b1.Message(0)))
	n.A.Add(hello)
	c2 := n.C.Add(hello)
	head := func(level api.Level, b *block, sources ...*block) {
		t.Helper()
		want := []api.ChainBlock{}
		for _, s := range sources {
			want = append(want, api.ChainBlock{ChainID: s.Chain.ID, Block: api.Block{Number: s.Number, Hash: s.Hash}})
		}
		eventually(t, "C's head", fmt.Sprintf("%v %#v", b.Hash, want), func() string {
			report, _ := v.client.BlockByLevel(t.Context(), n.C.ID, level)
			return fmt.Sprintf("%v %#v", report.Block.Hash, report.UnpostedSources)
		})
	}
	head(api.CrossUnsafe, c2, a1, b1)
	n.S.Add(post(b1), post(c1))
	head(api.CrossUnsafe, c2, a1)
	n.S.Add(post(a1))
	head(api.CrossUnsafe, c2)
	head(api.CrossSafe, c1)

	// An empty list would tell a batcher that this block is safe to post.
	waiting := n.C.Add(consume(n.A.Head().Child(hello).Message(0)))
	v.shows("needs source A3", waiting)
	if report, _ := v.client.BlockByHash(t.Context(), n.C.ID, waiting.Hash); report.UnpostedSources != nil {
		t.Errorf("a block whose source is unseen has the unposted sources %v", report.UnpostedSources)
	}
}

func TestReport_HeadsOfOneChainListNoOtherAndAnUnknownChainIsRefused(t *testing.T) {
	n, v := alone(t)
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	waitFor(t, "the refusal", func() bool {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		// A validator that has no quorum just then cannot tell.
		err := v.client.FollowChainHeads(ctx, message.ChainIDFromUint64(7777), func(api.HeadsUpdate) { stop() })
		refusal, refused := errors.AsType[*api.Error](err)
		return refused && refusal.Code == api.CodeUnknownChain
	})
	var listed []api.ChainHeads
	_ = v.client.FollowChainHeads(ctx, n.B.ID, func(update api.HeadsUpdate) {
		if !update.Stale {
			listed = update.Chains
			stop()
		}
	})
	if len(listed) != 1 || listed[0].ChainID != n.B.ID {
		t.Errorf("the update lists %v", listed)
	}
}
