//go:build timed

package stories

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// slowStore begins a story with one validator, whose disk has none of A's past. The store has it, and takes some time over each
// read. A's node is healthy. It returns some old messages of each of 1,023 blocks, no two from one page.
func slowStore(t *testing.T, delay time.Duration, pages uint32) (*network, *node, []message.Message) {
	n, store := newNetwork(heavy(t)), s3test.Start(t)
	var old []message.Message
	logs := make([]chaintest.Log, pages*32)
	for k := range logs {
		logs[k] = hello
	}
	for range 4*256 - 1 {
		b := n.A.Add(logs...)
		for page := range pages {
			old = append(old, b.Message(32*page))
		}
	}
	grow(n.A, 10)
	n.B.Move(n.B.Head().ChildAt(n.A.Head().Time))

	archive, slow := slowArchive(t, store, delay)
	v := n.configure("validator-0")
	v.config.Archive = archive
	v.start().hasFilled()
	v.stop()
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))      // as the disk's budget would in time
	v.endpoints[n.A].Hold(chaintest.Calls(n.A.Head().Parent.Hash.Hex())) // so that the past is not simply read back at once
	v.start().hears(n.A)
	slow.Store(true)
	return n, v, old
}

// A store that answers nothing is passed over for the nodes. One that answers just in time is not.
func TestDigest_ASlowStoreDelaysNoForgerysNotice(t *testing.T) {
	for name, delay := range map[string]time.Duration{"quick": 30 * time.Millisecond, "slow": time.Second, "silent": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n, v, old := slowStore(t, delay, 8)
			logs := make([]chaintest.Log, len(old))
			for k, m := range old {
				if k == len(old)*17/32 { // Pages are read from both ends, so this one is among the last.
					m = forged(m)
				}
				logs[k] = consume(m)
			}
			consumer, published := n.B.Add(logs...), time.Now()
			v.shows("invalid", consumer)
			if t.Log("the notice took", time.Since(published)); time.Since(published) > 10*time.Second {
				t.Error("it is late")
			}
		})
	}
}

// The block needs more pages than may wait for the store, and its forgery is among those that are turned away.
func TestDigest_ASlowStoreDelaysNoForgeryBeyondItsQueue(t *testing.T) {
	n, v, old := slowStore(t, 1500*time.Millisecond, 16)
	logs := make([]chaintest.Log, len(old))
	for k, m := range old {
		logs[k] = consume(m)
	}
	logs[len(old)-1] = consume(forged(old[len(old)-1]))
	consumer, published := n.B.Add(logs...), time.Now()
	v.shows("invalid", consumer)
	if t.Log("the notice took", time.Since(published)); time.Since(published) > 10*time.Second {
		t.Error("it is late")
	}
}

// B's first blocks wait for a block that C has yet to build, and fill the queue. The next is read a moment before its source.
func TestDigest_ABlockBeyondAFullQueueFallsWithItsSource(t *testing.T) {
	n, v := alone(heavy(t))
	awaited, tip := consume(n.C.Head().Foresee(0, hello)), n.B.Head()
	for range 4096 {
		tip = tip.ChildAt(genesisTime+1, awaited)
	}
	n.B.Move(tip)
	digested := func(b *block) func() bool {
		return func() bool { return v.ask(checkOf(b.Message(0), api.CrossUnsafe)) == "retry below-level" }
	}
	waitFor(t, "the queue to fill", digested(tip))

	a1 := n.A.Head().Child(hello)
	consumer := n.B.Move(tip.Child().Child(consume(a1.Message(0))))
	waitFor(t, "the consumer to be read", digested(consumer))
	v.shows("cross-unsafe", n.A.Move(a1))
	replace(a1)
	v.fallsInTime(consumer)
}
