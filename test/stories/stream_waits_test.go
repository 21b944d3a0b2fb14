package stories

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// blockWaiter has how a wait for a block has ended, in words.
type blockWaiter struct {
	t       *testing.T
	outcome atomic.Value
}

func clientOf(t *testing.T, validators ...*node) *client.Client {
	var urls []string
	for _, v := range validators {
		urls = append(urls, "http://"+v.config.Listen.RPC)
	}
	c, err := newClient(urls, client.Options{})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func awaitBlock(t *testing.T, b *block, level api.Level, validators ...*node) *blockWaiter {
	return awaitBlockBy(t, clientOf(t, validators...), b, level)
}

func awaitBlockBy(t *testing.T, c *client.Client, b *block, level api.Level) *blockWaiter {
	w := &blockWaiter{t: t}
	w.outcome.Store("waiting")
	go func() {
		switch outcome, err := c.AwaitBlock(t.Context(), b.Chain.ID, b.Block, level); {
		case err != nil:
			w.outcome.Store(err.Error())
		case outcome.Notice != 0:
			w.outcome.Store(fmt.Sprintf("%s by %d", outcome.Standing, outcome.Notice))
		default:
			w.outcome.Store(string(outcome.Standing))
		}
	}()
	return w
}

func (w *blockWaiter) ends(want string) {
	w.t.Helper()
	eventually(w.t, "the wait", want, func() string { return w.outcome.Load().(string) })
}

// stillWait lets more than one held call run out.
func stillWait(waiters ...*blockWaiter) {
	time.Sleep(4 * time.Second)
	for _, w := range waiters {
		if got := w.outcome.Load(); got != "waiting" {
			w.t.Helper()
			w.t.Errorf("a wait has ended too soon: %s", got)
		}
	}
}

func TestStream_AWaitEndsAtItsLevelOrAtItsNotice(t *testing.T) {
	n, v := alone(t)
	c := clientOf(t, v)
	a1 := n.A.Head().Child(hello)
	unsafe, safe, final := awaitBlockBy(t, c, a1, api.CrossUnsafe), awaitBlockBy(t, c, a1, api.CrossSafe), awaitBlockBy(t, c, a1, api.Finalized)
	unseen := awaitBlockBy(t, c, n.A.Head().Child(), api.CrossUnsafe)
	stillWait(unsafe)
	n.A.Move(a1)
	unsafe.ends("live")
	stillWait(safe, final, unseen)
	s1 := n.S.Add(post(a1))
	safe.ends("live")
	stillWait(final, unseen)
	n.S.Finalize(s1)
	final.ends("live")
	unseen.ends("replaced")

	a2, b1 := n.pair()
	v.shows("cross-unsafe", a2, b1)
	source, consumer := awaitBlockBy(t, c, a2, api.Finalized), awaitBlockBy(t, c, b1, api.CrossSafe)
	stillWait(source, consumer)
	rival, child := rivalBranch(a2)
	early := awaitBlockBy(t, c, rival, api.CrossUnsafe) // Its height has another block at that level, for now.
	source.ends("rolled-back by 1")
	consumer.ends("invalid by 1")
	early.ends("live")

	n.S.Finalize(n.S.Add(post(rival, child)))
	v.shows("finalized", child)
	awaitBlockBy(t, c, a1, api.CrossUnsafe).ends("live")
	awaitBlockBy(t, c, a2, api.CrossUnsafe).ends("rolled-back by 1")
	_, err := c.AwaitBlock(t.Context(), message.ChainIDFromUint64(4242), a1.Block, api.CrossUnsafe)
	wantCode(t, err, api.CodeUnknownChain)
}

func TestStream_AWaitLeavesAValidatorThatIsDeafOrStopped(t *testing.T) {
	n, voters := threeVoters(t)
	deaf, a0 := voters[0], n.A.Add(hello)
	deaf.shows("cross-unsafe", a0)
	refusesAll(deaf.endpoints[n.A])
	eventually(t, "the deaf validator's page", "retry", func() string { return deaf.page(streamAfter(a0, api.CrossUnsafe)) })
	a1 := n.A.Add(hello)
	stays, c := awaitBlock(t, a1, api.CrossUnsafe, deaf), clientOf(t, voters...)
	awaitBlockBy(t, c, a1, api.CrossUnsafe).ends("live")
	stillWait(stays)
	deaf.endpoints[n.A].Heal()
	stays.ends("live")

	w := awaitBlockBy(t, c, a1, api.CrossSafe)
	stillWait(w)
	voters[0].stop()
	n.S.Add(post(a0, a1))
	w.ends("live")
}

func TestStream_ACrowdOfWaitsIsTold(t *testing.T) {
	n, v := alone(t)
	c, blocks := clientOf(t, v), grow(n.A, 20)
	var crowd []*blockWaiter
	for k := range 2000 {
		crowd = append(crowd, awaitBlockBy(t, c, blocks[k%len(blocks)], api.CrossSafe))
	}
	stillWait(crowd...)
	n.S.Add(post(blocks...))
	for _, w := range crowd {
		w.ends("live")
	}
}
