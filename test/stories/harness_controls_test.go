package stories

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// These serve the stories in which some evidence is missing for a while. A case named "control" lacks the fault.

// eachCase runs a story once for each name.
func eachCase(t *testing.T, names []string, story func(t *testing.T, name string)) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) { story(t, name) })
	}
}

// withAndWithout runs a story with its trigger, and as a control without it.
func withAndWithout(t *testing.T, trigger string, story func(t *testing.T, triggered bool)) {
	eachCase(t, []string{trigger, "control"}, func(t *testing.T, name string) { story(t, name == trigger) })
}

// neverFor fails the story, and lets it go on, if within some time a look gives what begins with the wrong words.
func neverFor(t testing.TB, span time.Duration, what, wrong string, look func() string) {
	t.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(lookPace) {
		if got := look(); strings.HasPrefix(got, wrong) {
			t.Errorf("WRONG: %s is %s, after %.1f s", what, got, time.Since(began).Seconds())
			return
		}
	}
}

// neverShows demands, for a time, that a block does not have a standing.
func (v *node) neverShows(span time.Duration, wrong string, b *block) {
	v.t.Helper()
	build := v.sourcesBuild()
	neverFor(v.t, span, b.String(), wrong, func() string { build(); return v.standing(b) })
}

// neverSays demands, for a time, that no answer about a message, asked at a level, begins with the wrong words.
func (v *node) neverSays(span time.Duration, wrong string, m message.Message, level api.Level) {
	v.t.Helper()
	what := fmt.Sprintf("log %d of chain %v's block %d", m.Identifier.LogIndex, m.Identifier.ChainID, m.Identifier.BlockNumber)
	neverFor(v.t, span, what, wrong, func() string { return v.ask(checkOf(m, level)) })
}

// every does something now, and then at a steady pace until the story ends.
func (n *network) every(pace time.Duration, do func()) {
	ctx := n.t.Context()
	var doing sync.WaitGroup
	doing.Go(func() {
		for ok := true; ok; ok = sleep.For(ctx, pace) {
			do()
		}
	})
	n.t.Cleanup(doing.Wait)
}

// addNow is Add, with the present time as the timestamp even if the block is history or a rival.
func addNow(c *chain, logs ...chaintest.Log) *block {
	return c.Move(c.Head().ChildAt(uint64(time.Now().Unix())+1, logs...))
}

// ticks adds a block every second, until the story ends.
func (n *network) ticks(c *chain) { n.every(time.Second, func() { c.Add() }) }

// keepFinalizing has settlement make final blocks until the story ends.
func (n *network) keepFinalizing() { n.every(time.Second/2, func() { n.S.Finalize(n.S.Add()) }) }

func settlesEvery(pace time.Duration) func(*node) {
	return func(v *node) { v.follows(v.S).BlockTime = pace }
}

// withOpNode begins a story in which one chain is derived, with a rollup node. The others post to the inbox.
func withOpNode(t *testing.T, pick func(*network) *chain, options ...func(*node)) (n *network, v *node, op *chaintest.RollupNode) {
	n, v = alone(t, append(options, func(v *node) {
		c := pick(v.network)
		op = c.ServeRollupNode(t, v.S)
		v.follows(c).Derived, v.follows(c).RollupNodes = true, []string{op.URL}
	})...)
	return n, v, op
}

func chainA(n *network) *chain { return n.A }
func chainB(n *network) *chain { return n.B }
