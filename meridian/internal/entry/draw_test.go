package entry

import (
	"cmp"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/question"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
)

// world is chains that stand still, with every message that they hold.
type world struct {
	hot          *hotBlocks
	plan         *traffic.Plan
	branches     []*feed.Branch
	status       *api.Status
	live, fallen map[message.Claim]bool
}

func newWorld(t *testing.T, w *workload.Workload) *world {
	w.Network.History = workload.History{Span: 20 * time.Minute, MessagesPerSecond: 20}
	world := &world{plan: traffic.NewPlan(w, time.Unix(1_800_000_000, 0)), live: map[message.Claim]bool{}, fallen: map[message.Claim]bool{}}
	enter := func(into map[message.Claim]bool, block feed.Block) {
		for k := range block.Messages {
			into[world.plan.Message(block.Message(k)).Claim()] = true
		}
	}
	for chain, pace := range world.plan.Chains {
		branch := *feed.FollowChain(t.Context(), world.plan, chain, "").Branch()
		for _, block := range branch.Blocks {
			enter(world.live, block)
		}
		branch.RolledBack = []feed.Block{{Block: world.plan.Describe(chain, pace.Anchor, 1, 5), Hash: common.Hash{1}}}
		enter(world.fallen, branch.RolledBack[0])
		world.branches = append(world.branches, &branch)
	}
	return world
}

func (w *world) drawer() *drawer {
	branch := func(chain int) *feed.Branch { return w.branches[chain] }
	w.hot = cmp.Or(w.hot, newHotBlocks(w.plan))
	return newDrawer(w.hot, branch, func() *api.Status { return w.status }, new(forks), rand.New(rand.NewPCG(1, 2)))
}

func claimsOf(check api.Check) ([]message.Claim, error) {
	claims, err := message.ParseAccessList(check.AccessList)
	for _, m := range check.Messages {
		claims = append(claims, m.Claim())
	}
	return claims, err
}

// kindOf tells what a check is from the wire alone.
func (w *world) kindOf(check api.Check) kind {
	claims, err := claimsOf(check)
	if err != nil {
		return malformed
	}
	window := uint64(w.plan.Workload.Network.ExpiryWindow.Seconds())
	for _, claim := range claims {
		switch {
		case w.fallen[claim]:
			return rolledBack
		case claim.BlockNumber > w.plan.Chains[0].Anchor:
			return future
		case !w.live[claim]:
			return forged
		case message.CheckTime(claim.Timestamp, uint64(check.Executing.Timestamp), uint64(check.Executing.Timeout), window) != nil:
			return expired
		}
	}
	return genuine
}

func TestChecksHaveTheWorkloadsMix(t *testing.T) {
	w := workload.Default()
	w.Traffic.MessageAge = workload.MessageAge{Fresh: 0.6, Minutes: 0.3, Oldest: 0.1}
	w.Checks.MessagesPerCheck = map[int]float64{1: 0.8, 5: 0.2}
	w.Checks.MinLevel = workload.MinLevel{LocalUnsafe: 0.1, CrossUnsafe: 0.6, CrossSafe: 0.3}
	w.Checks.Mix = workload.Mix{Real: 0.5, Forged: 0.2, Future: 0.1, RolledBack: 0.08, Expired: 0.07, Malformed: 0.05}
	world := newWorld(t, w)
	d, now := world.drawer(), world.plan.Start

	const draws = 10_000
	got := map[any]float64{}
	for range draws {
		q := d.draw(now)
		k := world.kindOf(q.Check)
		got[k]++
		got[q.Check.MinLevel]++
		claims, _ := claimsOf(q.Check)
		got[len(claims)]++
		world.requireFaithful(t, q, claims, k)
		if q.Check.Messages != nil {
			got["as messages"]++
		}
		if k != genuine {
			continue
		}
		if age := uint64(now.Unix()) - claims[0].Timestamp; age < 60 {
			got["fresh"]++
		} else if age <= 600 {
			got["minutes"]++
		}
	}
	for what, want := range map[any]float64{
		genuine: 0.5, forged: 0.2, future: 0.1, rolledBack: 0.08, expired: 0.07, malformed: 0.05,
		api.LocalUnsafe: 0.1, api.CrossUnsafe: 0.6, api.CrossSafe: 0.3, api.Finalized: 0,
		1: 0.8 * 0.95, 5: 0.2 * 0.95, "as messages": 0.5 * 0.95, "fresh": 0.5 * 0.6, "minutes": 0.5 * 0.3,
	} {
		if share := got[what] / draws; math.Abs(share-want) > 0.015 {
			t.Errorf("%T %v: a share of %.3f, want %.3f", what, what, share, want)
		}
	}
}

// requireFaithful demands that the judge is told the question that went on the wire.
func (w *world) requireFaithful(t *testing.T, q *question.Question, claims []message.Claim, k kind) {
	t.Helper()
	r := &q.Record
	if r.Malformed != (k == malformed) || len(r.Messages) != len(claims) || r.MinLevel != q.Check.MinLevel ||
		r.Timestamp != uint64(q.Check.Executing.Timestamp) || r.Timeout != uint64(q.Check.Executing.Timeout) {
		t.Fatalf("asked %+v, recorded %+v", q.Check, r)
	}
	for i, claim := range claims {
		m := r.Messages[i]
		if (m.Chain != history.NoChain) != (claim.ChainID[0] == 0) || m.Chain != history.NoChain && traffic.ChainID(m.Chain) != claim.ChainID ||
			m.Number != claim.BlockNumber || m.Timestamp != claim.Timestamp || m.LogIndex != claim.LogIndex {
			t.Fatalf("asked %+v, recorded %+v", claim, m)
		}
		if w.isRecordedAsLive(m) != w.live[claim] {
			t.Fatalf("asked %+v, for which live is %v, but the judge would find otherwise of %+v", claim, w.live[claim], m)
		}
	}
}

// isRecordedAsLive compares a message with its block, as the judge does.
func (w *world) isRecordedAsLive(m history.Message) bool {
	if m.Chain == history.NoChain {
		return false
	}
	b := w.branches[m.Chain].At(m.Number)
	return b != nil && b.Timestamp == m.Timestamp && int(m.LogIndex) < b.Logs && b.Log(int(m.LogIndex)).Tag() == m.Tag
}

func TestKeySkewMakesHotMessages(t *testing.T) {
	hottest := func(skew float64) (most int) {
		w := workload.Default()
		w.Network.Chains, w.Checks.KeySkew = 1, skew
		world := newWorld(t, w)
		d, asked := world.drawer(), map[history.Message]int{}
		for range 3000 {
			m := d.draw(world.plan.Start).Record.Messages[0]
			asked[m]++
			most = max(most, asked[m])
		}
		return most
	}
	if even, skewed := hottest(0), hottest(1.1); skewed < 4*even {
		t.Errorf("the hottest message was asked %d times with skew, and %d without", skewed, even)
	}
}

func TestMostChecksForASettledLevelAskWhatHasReachedIt(t *testing.T) {
	w := workload.Default()
	w.Network.Chains, w.Checks.MinLevel = 1, workload.MinLevel{CrossSafe: 1}
	world := newWorld(t, w)
	safe := world.plan.Chains[0].Anchor - 20
	world.status = &api.Status{Chains: []api.ChainStatus{{ChainID: traffic.ChainID(0), Heads: api.Heads{CrossSafe: &api.Block{Number: safe}}}}}
	d, tooEarly := world.drawer(), 0
	for range 1000 {
		if d.draw(world.plan.Start).Record.Messages[0].Number > safe {
			tooEarly++
		}
	}
	if tooEarly < 70 || tooEarly > 130 {
		t.Errorf("%d of 1,000 checks were too early, want about 100", tooEarly)
	}
}

func TestHashingHotMessagesOnceChangesNoQuestion(t *testing.T) {
	w := workload.Default()
	w.Traffic.MessagesPerSecond, w.Checks.MessagesPerCheck = 1000, map[int]float64{1: 0.5, 4: 0.5}
	w.Checks.Mix = workload.Mix{Real: 0.5, Forged: 0.3, Expired: 0.1, Malformed: 0.1}
	hot, cold := newWorld(t, w), newWorld(t, w)
	hot.grow()
	cold.grow()
	for _, branch := range cold.branches {
		branch.Head().Hash = common.Hash{}
	}
	synctest.Test(t, func(t *testing.T) {
		now, withHot, without := hot.plan.Start.Add(w.Network.BlockTime), hot.drawer(), cold.drawer()
		for range 1000 {
			got, want := withHot.draw(now), without.draw(now)
			if !reflect.DeepEqual(got.Check, want.Check) || !reflect.DeepEqual(&got.Record, &want.Record) {
				t.Fatalf("got %+v, want %+v", got.Check, want.Check)
			}
			synctest.Wait()
		}
		if hot.hot.of(hot.branches[0].Head()).at(0) == nil || cold.hot.byHash.Len() > 0 {
			t.Error("the two drawers did not differ in what they knew")
		}
	})
}

// BenchmarkDrawAtTheTarget has the twelve entry points of target.yaml draw a tick's checks in turn.
func BenchmarkDrawAtTheTarget(b *testing.B) {
	const perTick = 67
	w, err := workload.Load("../../../workloads/target.yaml")
	if err != nil {
		b.Fatal(err)
	}
	world := &world{plan: traffic.NewPlan(w, time.Unix(1_800_000_000, 0))}
	world.plan.Prepare()
	for chain := range world.plan.Chains {
		world.branches = append(world.branches, feed.FollowChain(b.Context(), world.plan, chain, "").Branch())
	}
	drawers := make([]*drawer, w.Cluster.EntryPoints)
	for i := range drawers {
		drawers[i] = world.drawer()
		drawers[i].random = rand.New(rand.NewPCG(1, uint64(i)))
	}
	now := world.plan.Start
	for tick := 0; b.Loop(); tick++ {
		if now = now.Add(Tick(w)); tick%int(w.Network.BlockTime/Tick(w)) == 0 {
			world.grow()
		}
		for _, d := range drawers {
			d.drawMany(perTick, now.Add(w.Network.BlockTime))
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(drawers)*perTick), "ns/check")
}

// grow gives each chain its next block.
func (w *world) grow() {
	for chain, old := range w.branches {
		next := *old
		next.Highest = old.Head().Number + 1
		messages := w.plan.Quota(chain, next.Highest, w.plan.Workload.Traffic.MessagesPerSecond)
		block := feed.Block{Block: w.plan.Describe(chain, next.Highest, 0, messages)}
		block.Hash = common.BigToHash(new(big.Int).SetUint64(block.Layers[0].Seed))
		next.Blocks = append(slices.Clip(next.Blocks), block)
		w.branches[chain] = &next
	}
}
