package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/entry"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// castingLead is how long before an event the machines of a run each find its leader. If they asked
// at the moment, one might hear of the successor to a leader that another had just killed.
const castingLead = time.Second

// reminder is how often an entry point is given an order again, for it forgets them in a restart.
const reminder = 50 * time.Millisecond

// firing is one occurrence of an event, on its way into the history.
type firing struct {
	workload.Event
	due    time.Time
	cast   cast
	backup backups
	record history.Event
}

// effect brings an event about, and returns once it has seen it in force. If lift is not nil, it
// is called when the event has lasted its time, or at once after an error.
type effect func(context.Context, *firing) (lift func() error, err error)

// play fires the workload's events, counting their times from origin.
func (r *run) play(ctx context.Context, origin time.Time, events *sync.WaitGroup) {
	origin = time.Now().Add(time.Until(origin)) // on the monotonic clock, for this machine's may be made to jump
	for _, e := range r.Workload.Schedule() {
		due := origin.Add(e.At)
		if r.resumed && time.Now().After(due) {
			continue
		}
		events.Go(func() { r.fire(ctx, e, due) })
	}
}

// fire carries out an event at its time if it is this machine's to, and records it once it is over.
func (r *run) fire(ctx context.Context, e workload.Event, due time.Time) *history.Event {
	f := &firing{Event: e, due: due, backup: backups{}}
	defer f.backup.discard()
	err := r.prepare(ctx, f)
	if !sleep.Until(ctx, due) || !r.carriesOut(f) {
		return nil
	}
	f.record = r.opening(f)
	if err == nil {
		err = r.carryOut(ctx, f)
	}
	f.record.End, f.record.TookEffect = history.Now(), err == nil
	if err != nil && ctx.Err() == nil {
		f.record.Detail = err.Error()
		r.say("DID NOT TAKE EFFECT: {%s}: %v", e, err)
	}
	r.record.Write(&f.record)
	return &f.record
}

// prepare does what must come before the event's moment, and finds who plays its parts.
func (r *run) prepare(ctx context.Context, f *firing) (err error) {
	if f.Disk == workload.DiskOld {
		if err := r.backUp(ctx, f); err != nil {
			return err
		}
	}
	casting := f.due
	if r.Hosts != nil {
		casting = casting.Add(-castingLead)
	}
	if sleep.Until(ctx, casting) && f.CastByRole() {
		f.cast, err = r.castNow(ctx)
	}
	return err
}

// carriesOut reports whether the event is this machine's: whether it runs the node most concerned.
// Halts and decrees are settlement's machine's, so that they and their timing outlive any harm to a validator's.
// So are lies, since one machine must know of all the liars on a chain.
func (r *run) carriesOut(f *firing) bool {
	subject := workload.SettlementNode
	if f.Do == workload.Kill || f.Do == workload.Pause || f.Do == workload.SlowCPU || f.Starves() || f.HarmsMachine() {
		subject = f.cast.of(f.Node)
	}
	if f.NamesChain() && !f.IsDecree() {
		subject = workload.RoleChain.Node(f.Chain)
	}
	if n := r.nodes[subject]; n != nil {
		return n.local
	}
	return r.keepsRecord() // nobody could be cast, and somebody must say so
}

// opening returns what is known of an event before anything is done.
func (r *run) opening(f *firing) history.Event {
	record := history.Event{
		Do: string(f.Do), Start: history.Now(), Node: string(f.cast.of(f.Node)), OneWay: f.OneWay,
		Disk: string(f.Disk), Chains: f.Chains, Factor: f.Factor, Of: cmp.Or(f.Of, f.With), Behind: f.Behind, How: f.How,
		Sent: f.Sent || f.Do == workload.FalseWord,
	}
	if f.NamesChain() {
		record.Chains = []int{f.Chain}
	}
	sides := resolveSides(f.Sides, f.cast, r.Workload.Nodes())
	leader, _ := r.lastLeader.Load().(workload.Node)
	leader = cmp.Or(f.cast[workload.Leader], leader)
	record.Sides = sideNames(sides)
	record.Leader = leader != "" && (f.cast.of(f.Node) == leader || len(sides) > 0 && slices.Contains(sides[0], leader))
	return record
}

func (r *run) carryOut(ctx context.Context, f *firing) error {
	ctx, cancel := context.WithTimeout(ctx, f.For+f.CatchUp+r.patience())
	defer cancel()
	lift, err := r.effectOf(f.Event)(ctx, f)
	f.record.Applied = cmp.Or(f.record.Applied, history.Now())
	if err == nil {
		r.say("{%s} %s", f.Event, f.record.Detail)
		sleep.Until(ctx, time.UnixMicro(int64(f.record.Applied)).Add(f.For))
	}
	f.record.Lifted = history.Now()
	if lift != nil {
		err = errors.Join(err, lift())
	}
	if err == nil && f.For > 0 {
		r.say("{%s} is over", f.Event)
	}
	return err
}

// patience is how long an event may take to come about. It may have to outwait another, such as a halt, and then a batch.
func (r *run) patience() time.Duration {
	var longest time.Duration
	for _, e := range r.Workload.Events {
		longest = max(longest, e.For+e.CatchUp)
	}
	return longest + 2*r.Workload.Settlement.BatchInterval + eventPatience
}

func (r *run) effectOf(e workload.Event) effect {
	if control.Stages(e) {
		return r.stage
	}
	return map[workload.Action]effect{
		workload.Kill: r.kill, workload.Pause: r.pause, workload.Partition: r.partition,
		workload.SlowLink: r.slowLink, workload.Halt: r.halt, workload.Burst: r.burstChecks,
		workload.Freeze: r.distort, workload.Lag: r.distort, workload.Lie: r.distort, workload.Reset: r.distort,
		workload.Flood: r.flood, workload.SetRoute: r.setRoute,
		workload.Abandon: r.abandon, workload.ForceAbandon: r.forceAbandon, workload.Void: r.void, workload.SlowCPU: r.slowCPU,
		workload.FullDisk: r.fullDisk, workload.SlowDisk: r.slowDisk, workload.WrongClock: r.wrongClock, workload.LosePackets: r.losePackets,
		workload.NarrowLink: r.narrowLink, workload.CapCPU: r.capCPU,
	}[e.Do]
}

// stage leaves the event to the chains and settlement, who also end it.
func (r *run) stage(ctx context.Context, f *firing) (func() error, error) {
	network := control.Network{Plan: r.plan, Chains: r.urls(r.Workload.ChainNodes()), Settlement: r.nodes[workload.SettlementNode].url(rpcService)}
	outcome, err := network.Inject(ctx, f.Event)
	f.record.Depth, f.record.Detail = outcome.Depth, outcome.Detail
	return nil, err
}

// burstChecks raises the load of every entry point that runs, or comes back before the burst is over.
func (r *run) burstChecks(ctx context.Context, f *firing) (func() error, error) {
	var group errgroup.Group
	asked, until := 0, time.Now().Add(f.For)
	order := func(url string) error { return entry.Burst(ctx, url, f.Factor, until) }
	for _, name := range r.Workload.EntryNodes() {
		if n := r.nodes[name]; !n.harmed() {
			asked++
			group.Go(func() error { return order(n.url(rpcService)) })
		}
	}
	r.remindEntryPoints(ctx, order)
	if asked == 0 {
		return nil, errors.New("no entry point was running")
	}
	f.record.Detail = fmt.Sprintf("at %d entry points", asked)
	return nil, group.Wait()
}

// remindEntryPoints gives each entry point an order again and again, until ctx ends.
func (r *run) remindEntryPoints(ctx context.Context, order func(url string) error) {
	for _, url := range r.urls(r.Workload.EntryNodes()) {
		go func() {
			for sleep.For(ctx, reminder) {
				_ = order(url) // fails only when the event is over
			}
		}()
	}
}

// crashed records that a node was down since at, though no event asked for it.
func (r *run) crashed(n *node, at time.Time, how error) {
	if n.isRetired() {
		return
	}
	detail := fmt.Sprintf("%s ended with no event asking (%v)", n.name, how)
	r.say("%s: see %s", detail, n.program.Log)
	now := history.Now()
	r.record.Write(&history.Event{
		Do: string(workload.Kill), Node: string(n.name), Disk: string(workload.DiskKeep),
		Start: history.At(at), Applied: now, Lifted: now, End: now,
		Unplanned: true, TookEffect: r.Supervise, Detail: detail,
	})
}
