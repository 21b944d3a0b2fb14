package stories

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// The chains are live from when the first validator is launched. Blocks that are built before then are history, and are
// a second apart. Later ones have the time of day. Live chains add empty blocks, called fillers:
//
//   - Settlement adds two a second, unless the story has given it a block time.
//   - A rollup adds one on each rival, and one once a validator has started, if it has blocks above its anchor.
//   - A rollup that is a source adds two a second in a wait for a notice, or against one.
//
// A story that needs a chain to stand still calls its Pause. One that needs it to go on calls its KeepFilling.

const (
	settlementBlockTime = time.Second
	// rollupBlockTime is that of a chain that builds on demand. No story leaves one idle for so long.
	rollupBlockTime = time.Hour
	// noBlockTime leaves the setting out.
	noBlockTime = -1
)

// genesisTime leaves room for a history of 3,600 blocks. Its lowest byte is zero, as some stories flip a bit of that.
var genesisTime = uint64(time.Now().Add(-rollupBlockTime).Unix()) &^ 0xff

// realistic returns the configuration with what `belay init` and an operator would add, unless the story has set it:
// each chain has a block time, and a rollup's only node is marked as its sequencer's.
func (v *node) realistic() *config.Config {
	cfg := *v.config
	cfg.Network.Settlement.BlockTime = max(0, cmp.Or(cfg.Network.Settlement.BlockTime, settlementBlockTime))
	cfg.Network.Chains = slices.Clone(cfg.Network.Chains)
	for k := range cfg.Network.Chains {
		c := &cfg.Network.Chains[k]
		if c.BlockTime = max(0, cmp.Or(c.BlockTime, rollupBlockTime)); c.RPC != "" && len(c.URLs()) == 1 {
			c.Sequencer = c.RPC
		}
	}
	return &cfg
}

// countSeconds stamps the rollups' blocks a second apart, for a story that depends on their timestamps.
// It also serves as an option of [alone].
func countSeconds(v *node) {
	for _, c := range v.rollups() {
		c.SetMode(chaintest.CountingRollup)
	}
	v.countsSeconds = true
}

// longAgo returns a network that began so many seconds ago.
func longAgo(t testing.TB, seconds uint64) *network {
	return networkSince(t, uint64(time.Now().Unix())-seconds)
}

func (n *network) rollups() []*chain { return []*chain{n.A, n.B, n.C} }

// startChains makes the chains live.
func (v *node) startChains() {
	v.goesLive.Do(func() {
		for _, c := range v.rollups() {
			if !v.countsSeconds {
				c.SetMode(chaintest.LiveRollup)
			}
		}
		if v.S.SetMode(chaintest.LiveSettlement); v.follows(v.S).BlockTime <= 0 {
			v.S.KeepFilling(v.t)
		}
	})
}

// seesRollupsMove shows a validator that has just started that the rollups' nodes are not frozen. It lets it read each
// head, so that the next block is a move. A rollup that has blocks above its anchor then adds an empty one.
func (v *node) seesRollupsMove() {
	v.hearsSoundNodes()
	moved := false
	for _, c := range v.rollups() {
		if head := c.Head(); head != v.anchors[c] {
			c.Fill()
			moved = moved || c.Head() != head
		}
	}
	if moved {
		v.hearsSoundNodes()
	}
}

// hearsSoundNodes gives up after a while, as the validator may not be following each chain.
func (v *node) hearsSoundNodes() {
	chaintest.AwaitPolls(2*time.Second, slices.Collect(maps.Values(v.endpoints))...)
}

// seesMove shows the validator that one chain's node is not frozen.
func (v *node) seesMove(c *chain) {
	v.hears(c)
	c.Fill()
	v.hears(c)
}

// settlesRarely gives settlement so long a block time that a node which lacks its newest blocks still seems current.
// The story moves it, and must add no block before [node.seesMove] does.
func settlesRarely(voters ...*node) {
	for _, v := range voters {
		v.follows(v.S).BlockTime = rollupBlockTime
	}
}

// No consumer of a chain that stands still can be refuted. So a wait for a notice, or against one, takes a step with each
// look. In that, some chains add an empty block: at once, and then steadily.

// sourcesBuild is the step of a wait against a notice. Every chain builds that a block consumes from.
func (n *network) sourcesBuild() (step func()) {
	return n.build(func(*chain, message.Message) bool { return true })
}

// lackingSourcesBuild is that of a wait for a notice. A chain builds only if it lacks a message that a block consumes.
func (n *network) lackingSourcesBuild() (step func()) {
	return n.build(func(source *chain, m message.Message) bool { return !source.Has(m) })
}

// awaitedSourceBuilds is that of a wait for one block to become invalid. A chain also builds if the block waits for it.
func (v *node) awaitedSourceBuilds(b *block) (step func()) {
	lacking, awaited := v.lackingSourcesBuild(), atFillPace(func() {
		report, err := v.client.BlockByHash(v.t.Context(), b.Chain.ID, b.Hash)
		if err == nil && report.Waiting != nil && report.Waiting.For == api.NeedSource && v.chain(report.Waiting.ChainID) != nil {
			v.chain(report.Waiting.ChainID).Fill()
		}
	})
	return func() { lacking(); awaited() }
}

// eventually is for a wait that a notice may end. It takes a step with each look. If it lasts, a rollup also builds while
// the status says that a notice waits for its next block.
func (v *node) eventually(what, want string, step func(), look func() string) {
	v.t.Helper()
	began, awaited := time.Now(), atFillPace(func() {
		ctx, cancel := context.WithTimeout(v.t.Context(), chaintest.FillPace)
		defer cancel()
		status, _ := v.client.Status(ctx) // It may be down.
		for _, s := range status.Chains {
			awaits := slices.ContainsFunc(s.Problems, func(p api.Problem) bool { return p.Kind == api.ProblemAwaitsNextBlock })
			if c := v.chain(s.ChainID); awaits && c != nil {
				c.Fill()
			}
		}
	})
	eventually(v.t, what, want, func() string {
		v.t.Helper()
		if step(); time.Since(began) > 2*verdict.MaxLag {
			awaited()
		}
		return look()
	})
}

func (n *network) build(needs func(source *chain, m message.Message) bool) (step func()) {
	return atFillPace(func() {
		consumed := slices.Concat(n.A.Consumed(), n.B.Consumed(), n.C.Consumed())
		for _, c := range n.rollups() {
			if slices.ContainsFunc(consumed, func(m message.Message) bool { return m.Identifier.ChainID == c.ID && needs(c, m) }) {
				c.Fill()
			}
		}
	})
}

// atFillPace returns a step that does something, unless it has just done so.
func atFillPace(do func()) (step func()) {
	var last time.Time
	return func() {
		if time.Since(last) >= chaintest.FillPace {
			last = time.Now()
			do()
		}
	}
}

// nameOfBase names the block to rebuild on. If that is the last filler after A1, it is called A1.
func nameOfBase(c *chain, base api.Block) string {
	if b := c.Find(base.Hash); b != nil && b.Last() != b {
		return b.String() + " without its fillers"
	}
	return strings.TrimSuffix(c.NameOf(base), "+")
}
