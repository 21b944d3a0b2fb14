package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	chaosDuration = 75 * time.Second
	// Events begin from chaosFirst to chaosLast, and last up to chaosLongest, so all end within the run.
	chaosFirst   = 8 * time.Second
	chaosLast    = 58 * time.Second
	chaosLongest = 10 * time.Second
	// chaosStorms is how many moments the events gather around, so that they overlap.
	chaosStorms = 4
)

// chaosActions are drawn by every seed. To change them, or their order, is to change every seed's workload.
var chaosActions = []Action{
	Burst, Cycle, Forge, Halt, IgnoreNotices, Kill, Partition, Pause, Rollback,
	SettleOtherBlocks, SettlementReorg, SlowLink, WithholdBatches,
}

// FirstStreamSeed is the first seed for which [Chaos] has the entry points follow streams of blocks.
const FirstStreamSeed = 700_000

// Chaos draws a light workload in which each of chaosActions happens at least rounds times, and many overlap.
// It takes disks from only a minority of the voters, so every promise must hold.
// Seeds from [FirstNodeFaultSeed] up also have replicas, and faults of nodes, and those from [FirstDecreeSeed] an operator's decrees.
// Those from [FirstWordSeed] have more still, those from [FirstAgeSeed] least ages, and those from [FirstOverloadSeed] overload.
func Chaos(seed uint64, rounds int) *Workload {
	d := &draw{Rand: rand.New(rand.NewPCG(seed, 0)), w: Default()}
	w := d.w
	w.Name, w.Seed, w.Duration = fmt.Sprint("chaos-", seed), seed, chaosDuration
	d.network()
	for range chaosStorms {
		d.storms = append(d.storms, d.between(chaosFirst, chaosLast-4*time.Second))
	}
	actions := slices.Repeat(chaosActions, rounds)
	for range (3 + d.IntN(5)) * rounds {
		actions = append(actions, pick(d, Kill, Kill, Kill, Partition, Partition, Pause, Rollback, Rollback))
	}
	for _, action := range actions {
		w.Events = append(w.Events, d.event(action))
	}
	w.Events = append(w.Events, d.lostDisks()...)
	if seed >= FirstNodeFaultSeed {
		d.nodeFaults(rounds)
	}
	if seed >= FirstDecreeSeed {
		d.decrees(rounds)
	}
	if seed >= FirstWordSeed {
		if seed%2 == 1 {
			d.derivedChains(rounds)
		}
		d.words(rounds)
	}
	if seed >= FirstAgeSeed {
		d.ages(rounds)
	}
	if seed >= FirstOverloadSeed {
		d.overload(rounds)
	}
	w.Cluster.Followers = seed >= FirstStreamSeed
	for i, e := range w.Events {
		if w.abandonsDerived(e) { // Its operator must void instead.
			w.Events[i] = Event{At: e.At, Do: Void, Chain: e.Chain, Depth: 1}
		}
	}
	slices.SortStableFunc(w.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return w
}

type draw struct {
	*rand.Rand
	w      *Workload
	storms []time.Duration
}

func pick[T any](d *draw, from ...T) T { return from[d.IntN(len(from))] }

func (d *draw) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.Int64N(int64(most-least)))).Round(10 * time.Millisecond)
}

func (d *draw) network() {
	w := d.w
	w.Network.Chains = 3 + d.IntN(4)
	if d.IntN(2) == 0 {
		w.Network.BlockTimeOverrides = map[int]time.Duration{d.IntN(w.Network.Chains): time.Second}
	}
	if d.IntN(3) == 0 {
		w.Network.ExpiryWindow, w.Network.History = time.Minute, History{Span: 2 * time.Minute, MessagesPerSecond: 20}
	}
	w.Network.RebuildDelay = pick(d, 0, 100*time.Millisecond, 500*time.Millisecond)
	w.Settlement = Settlement{BlockTime: 2 * time.Second, BatchInterval: pick(d, 6*time.Second, 10*time.Second), FinalityDelay: 12 * time.Second}
	w.Cluster = Cluster{Voters: pick(d, 3, 3, 5), Readers: pick(d, 0, 0, 1, 2), EntryPoints: 2}
	w.Traffic.MessageAge = MessageAge{Fresh: 0.9, Minutes: 0.09, Oldest: 0.01}
	w.Traffic.SameTimestampShare = pick(d, 0, 0.01, 0.2)
	w.Checks.PerSecond = 200
	w.Checks.MessagesPerCheck = map[int]float64{1: 0.95, 8: 0.05}
	w.Checks.MinLevel = MinLevel{LocalUnsafe: 0.1, CrossUnsafe: 0.7, CrossSafe: 0.15, Finalized: 0.05}
	w.Checks.Mix = Mix{Real: 0.8, Forged: 0.04, Future: 0.02, RolledBack: 0.1, Expired: 0.02, Malformed: 0.02}
}

// event draws the fields that an action takes.
func (d *draw) event(action Action) Event {
	e := Event{Do: action, At: pick(d, d.storms...) + d.between(0, 4*time.Second)}
	if e.has("for") {
		e.For = d.between(500*time.Millisecond, chaosLongest)
	}
	if e.has("chain") {
		e.Chain = d.IntN(d.w.Network.Chains)
	}
	if e.has("depth") {
		e.Depth = 1 + d.IntN(4)
	}
	if e.has("node") {
		e.Node = d.node()
	}
	switch action {
	case Rollback:
		e.Reemit = pick(d, 0, 0, 0.5, 1)
	case Cycle:
		e.Chains, e.Circular = d.Perm(d.w.Network.Chains)[:2+d.IntN(2)], d.IntN(2) == 0
	case Kill:
		e.Disk = DiskKeep
	case Partition:
		e.Sides, e.OneWay = d.sides(), d.IntN(3) == 0
	case SlowLink:
		e.Delay = d.between(20*time.Millisecond, 300*time.Millisecond)
	case Burst:
		e.Factor, e.Of = float64(2+d.IntN(3)), pick(d, OfChecks, OfMessages)
	case Halt:
		e.Via = pick(d, "", Follower, Leader)
	}
	return e
}

// node favours validators. It spares entry-0, so that somebody always watches them.
func (d *draw) node() Node {
	validator := pick(d, d.w.Validators()...)
	return pick(d, Leader, Leader, Follower, validator, validator, validator,
		pick(d, d.w.ChainNodes()...), pick(d, SettlementNode, RoleEntry.Node(1)))
}

func (d *draw) sides() [][]Node {
	validators := d.w.Validators()
	d.Shuffle(len(validators), func(i, j int) { validators[i], validators[j] = validators[j], validators[i] })
	some := validators[:1+d.IntN(len(validators)-1)]
	source := pick(d, append(d.w.ChainNodes(), SettlementNode)...)
	sides := pick(d,
		[][]Node{{Leader, RoleEntry.Node(0)}, {Others}},
		[][]Node{{d.node()}, {Others}},
		[][]Node{some, {Others}},
		[][]Node{some, validators[len(some):]},
		[][]Node{{Leader}, {Follower}},
		[][]Node{{source}, some},
		[][]Node{{source}, validators})
	if d.IntN(2) == 0 {
		slices.Reverse(sides)
	}
	return sides
}

// lostDisks draws the kills that lose a disk. Whatever a majority wrote is then still on a disk
// that survives, however the faults overlap and however long a rejoin is held up.
func (d *draw) lostDisks() (events []Event) {
	lose := func(victim Node, at time.Duration) {
		e := d.event(Kill)
		e.Node, e.Disk, e.At = victim, pick(d, DiskEmpty, DiskOld, DiskDamaged), cmp.Or(at, e.At)
		events = append(events, e)
	}
	for _, voter := range d.Perm(d.w.Cluster.Voters)[:d.w.Cluster.Voters/2] {
		// The leader may be anyone, so it can stand for a victim only once.
		victim := pick(d, Leader, RoleVoter.Node(voter))
		lose(victim, 0)
		if again := events[len(events)-1].At + chaosLongest + d.between(time.Second, chaosLongest); victim != Leader && again < chaosLast {
			lose(victim, again)
		}
	}
	if d.w.Cluster.Readers > 0 {
		lose(RoleReader.Node(0), 0)
	}
	return events
}
