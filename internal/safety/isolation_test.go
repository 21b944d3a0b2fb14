package safety_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// burst gives chain 0 many blocks at once, each consuming its parent's log, and returns their digests.
func (l *load) burst(blocks int, secondsApart uint64) (digests []safety.Record) {
	c := l.state.Chain(0)
	parent, time := c.At(c.Top()).Block, c.At(c.Top()).Time
	head := &safety.Head{Revision: c.Revision(), Base: parent}
	for k := range blocks {
		b := api.Block{Number: parent.Number + 1, Hash: l.newHash()}
		time += secondsApart
		head.Headers = append(head.Headers, safety.Header{Hash: b.Hash, Time: time})
		d := &safety.Digest{Block: b, Parent: parent.Hash, Time: time, Messages: 1, Links: []safety.Link{{Block: parent}}}
		if secondsApart == 0 && k > 0 {
			d.Edges = []safety.Edge{{Log: 1, SourceBlock: parent.Number}}
		}
		digests, parent = append(digests, d), b
	}
	l.apply(head)
	return digests
}

// Allocations stand in for time, which a test cannot rely on.
func TestTheWorkOfABurstIsLinear(t *testing.T) {
	for _, secondsApart := range []uint64{0, 1} {
		perBlock := func(blocks int) float64 {
			start := newLoad(t, 3, 0)
			start.round()
			digests := start.burst(blocks, secondsApart)
			return testing.AllocsPerRun(1, func() { l := *start; l.apply(digests...) }) / float64(blocks)
		}
		if few, many := perBlock(50), perBlock(800); many > 2*few {
			t.Errorf("blocks %d s apart: %.0f allocations for each of 50, and %.0f for each of 800", secondsApart, few, many)
		}
	}
}

// BenchmarkBurstInTheCore has 20,000 blocks arrive at once on one chain. It times all their digests, the
// slowest single record, and a cascade on other chains and a halt while half are still undigested.
func BenchmarkBurstInTheCore(b *testing.B) {
	for name, secondsApart := range map[string]uint64{"one-timestamp": 0, "rising-timestamps": 1} {
		start := newLoad(b, 12, 0)
		start.round()
		start.settle(false)
		digests := start.burst(20_000, secondsApart)
		b.Run(name+"/digests", func(b *testing.B) {
			var slowest time.Duration
			for b.Loop() {
				l := *start
				for _, d := range digests {
					began := time.Now()
					l.apply(d)
					slowest = max(slowest, time.Since(began))
				}
			}
			b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
		})
		halfway := *start
		halfway.apply(digests[:len(digests)/2]...)
		halfway.consume(1, 2)
		for what, record := range map[string]safety.Record{"cascade": halfway.rollback(1, 1), "halt": &safety.Halt{Key: "drill"}} {
			b.Run(name+"/"+what, func(b *testing.B) {
				for b.Loop() {
					l := halfway
					l.apply(record)
				}
			})
		}
	}
}

// consume gives two chains a block each, of which the second consumes from the first.
func (l *load) consume(source, consumer int) {
	var links []safety.Link
	for _, i := range []int{source, consumer} {
		c := l.state.Chain(i)
		top, hash := c.At(c.Top()), l.newHash()
		l.apply(&safety.Head{Chain: uint32(i), Revision: c.Revision(), Base: top.Block, Headers: []safety.Header{{Hash: hash, Time: top.Time + blockSeconds}}})
		l.apply(l.digest(i, links))
		links = []safety.Link{{Chain: uint32(i), Block: api.Block{Number: top.Number + 1, Hash: hash}}}
	}
}

// Chain 0 posts made-up blocks without end, each batch on the last.
func TestJunkBatchesTakeBoundedRoom(t *testing.T) {
	t.Parallel()
	l := newLoad(t, 2, 0)
	junk := safety.Batch{First: 1}
	var sizes []int
	for range 40 {
		for len(junk.Hashes) < 4096 {
			junk.Hashes = append(junk.Hashes, l.newHash())
		}
		head, _, revision := l.state.SettlementHeads()
		l.apply(&safety.Settlement{Revision: revision, Base: head, Blocks: []safety.SettlementBlock{{Hash: l.newHash(), Batches: []safety.Batch{junk}}}})
		junk = safety.Batch{First: junk.First + 4096, Parent: junk.Hashes[4095]}
		sizes = append(sizes, len(l.state.Checkpoint()))
	}
	if grown := sizes[39] - sizes[9]; grown > 30*100 {
		t.Errorf("the last 30 batches added %d bytes to the checkpoint", grown)
	}
	if _, _, wanted := l.state.Chain(0).Unread(); wanted || !l.state.Chain(0).Pending() {
		t.Errorf("with no room, the core wants more: %v", wanted)
	}
}

func TestAFlappingChainCausesTwoNoticesAndTouchesNoOther(t *testing.T) {
	s := newScript(t, 3)
	s.run("block B1 A1.0", "see A1 B1 C1", "head C1'")
	for range 50 {
		s.run("see A1'", "see A1")
	}
	s.same("the latest notice", s.state.LatestNotice(), uint64(3))
	for i, want := range []uint64{3, 2, 1} {
		s.same("the last notice of chain "+letterOf(idOf(i)), s.state.Chain(i).LastNotice(), want)
	}
}

func TestIdleAnnouncementsChangeNoRevision(t *testing.T) {
	l := newLoad(t, 2, 0)
	l.consume(0, 1)
	rollback := l.rollback(0, 1)
	for k := range uint64(200) {
		madeUp := api.Block{Number: 1 + k%3, Hash: l.newHash()}
		l.apply(&safety.Rewind{First: madeUp, Last: madeUp})
	}
	if l.apply(rollback); l.state.LatestNotice() != 1 || l.state.Chain(1).Owed() == nil {
		t.Errorf("the rollback left %q", describeChains(l.state))
	}
}

// BenchmarkTangle times the search for cycles. Two chains have many blocks of one timestamp,
// each consuming from the other's last, and none can rise. One more digest is applied.
func BenchmarkTangle(b *testing.B) {
	for _, blocks := range []int{200, 2000} {
		l := newLoad(b, 3, 0)
		var last safety.Link
		var before load
		var digest *safety.Digest
		for k := range blocks {
			i := k % 2
			c := l.state.Chain(i)
			l.apply(&safety.Head{Chain: uint32(i), Revision: c.Revision(), Base: c.At(c.Top()).Block, Headers: []safety.Header{{Hash: l.newHash(), Time: 1}}})
			if digest = l.digest(i, nil); k == 0 {
				digest.Waits = []safety.Wait{{Chain: 2, Number: 1}}
			} else {
				digest.Links, digest.Edges = []safety.Link{last}, []safety.Edge{{Source: last.Chain}}
			}
			before, last = *l, safety.Link{Chain: uint32(i), Block: digest.Block}
			l.apply(digest)
		}
		b.Run(fmt.Sprint("blocks=", blocks), func(b *testing.B) {
			for b.Loop() {
				l := before
				l.apply(digest)
			}
		})
	}
}

// Chain 0's blocks are posted and their headers read, but none is digested, as if the first waited for a source.
func TestBlocksThatWaitLeaveRoomForTheirChainsNextBatch(t *testing.T) {
	t.Parallel()
	l := newLoad(t, 1, 0)
	for range 2 {
		c := l.state.Chain(0)
		head := &safety.Head{Revision: c.Revision(), Base: c.At(c.Top()).Block}
		for len(head.Headers) < 16384 {
			head.Headers = append(head.Headers, safety.Header{Hash: l.newHash(), Time: 1})
		}
		l.apply(head)
		l.settle(false)
	}
	if c := l.state.Chain(0); c.Posted() != c.Top() {
		t.Errorf("only %d of its %d blocks are posted", c.Posted(), c.Top())
	}
}
