package obey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
)

// A chain's agents share one record of its rebuild, in the agreed log. Three rules keep them in step:
//
//   - An agent stops a program only once the record says that it is to be started again.
//   - It acts only on a record that it has read in the same pass. So one that cannot reach Belay touches nothing.
//   - A change is made from one version, and fails if another came first.
//
// A reading and a call are still two steps, so a stop can come any time after another agent's start. So the programs
// are started again in every pass, until each agent has said that it will stop nothing more. No time-out ends that, as
// an agent that is held up looks like one that is dead. If an operator gives one up too soon, it undoes its own stops.

// changeTimeout is short, as the batcher is not watched while a change is waited for.
const changeTimeout = 3 * time.Second

var errNoKey = errors.New("a rebuild beside a sequencer needs the chain's key in belay.key")

// inCharge reports whether a record says which sequencer runs, and keeps the conductors paused.
func inCharge(r api.RebuildRecord) bool { return r.Open() && r.Stage != api.StageResuming }

// hasReplacement reports whether some agent has built the block that the chain is to go on from.
func hasReplacement(r api.RebuildRecord) bool { return r.Replacement != (api.Block{}) && r.Kept == "" }

func orderOf(r api.RebuildRecord) order {
	return order{FirstReplaced: r.FirstReplaced, RebuildOn: r.RebuildOn}
}

// isOf reports whether a record is of this order.
func (o order) isOf(r api.RebuildRecord) bool { return o.isLike(orderOf(r)) }

// usesRecord is false of an agent that has no program to stop, and no other agent to wait for.
func (o *Obeyer) usesRecord() bool { return o.rollup != nil || o.batcher != nil }

// takesPart is false beside a replica. Its agent only reads the record.
func (o *Obeyer) takesPart() bool {
	return o.batcher != nil || len(o.conductors) > 0 || o.active || o.plan.Record.Sequencer == o.plan.Name ||
		slices.Contains(o.plan.Record.Agents, o.plan.Name)
}

func (o *Obeyer) readRecord(ctx context.Context) error {
	agreed, err := o.orders.belay.RebuildRecord(ctx, o.orders.chain)
	if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Code == api.CodeNoSuchMethod {
		return errors.New("the validators keep no record of rebuilds: upgrade them")
	} else if err != nil {
		return fmt.Errorf("asking Belay: %w", err)
	}
	if lost := o.plan.Record; agreed.Version < lost.Version && o.hasKey {
		o.logger.Warn("Belay has lost changes of the rebuild's record, so the agent puts its copy back")
		lost.Version, lost.Writer = lost.Version+1, o.plan.Name
		keepCharge(&lost, agreed)
		return o.send(ctx, api.RebuildRecordChange{After: agreed.Version, Record: lost})
	}
	o.keepRecord(agreed)
	return nil
}

// keepCharge carries into a copy what the record that it replaces may have stopped. Another agent may have acted on
// that record since the restore, and nothing else would start those programs.
func keepCharge(copied *api.RebuildRecord, replaced api.RebuildRecord) {
	if !replaced.Open() {
		return
	}
	if !copied.Open() {
		copied.Stage, copied.Agents, copied.Batcher, copied.Conductors = api.StageResuming, nil, "", false
	}
	agents := slices.Compact(slices.Sorted(slices.Values(slices.Concat(copied.Agents, replaced.Agents))))
	copied.Agents = agents[:min(len(agents), api.MaxRebuildNames)]
	copied.Batcher = cmp.Or(copied.Batcher, replaced.Batcher)
	if !copied.Conductors {
		copied.Conductors, copied.LeftPaused = replaced.Conductors, replaced.LeftPaused
	}
}

// write changes the record that this pass has read. While that is in charge, it also enters the agent in it.
func (o *Obeyer) write(ctx context.Context, change func(*api.RebuildRecord)) error {
	next := o.plan.Record
	change(&next)
	if inCharge(next) && !slices.Contains(next.Agents, o.plan.Name) && len(next.Agents) < api.MaxRebuildNames {
		next.Agents = append(slices.Clip(next.Agents), o.plan.Name)
	}
	if reflect.DeepEqual(next, o.plan.Record) {
		return nil
	}
	next.Version, next.Writer = next.Version+1, o.plan.Name
	return o.send(ctx, api.RebuildRecordChange{After: o.plan.Record.Version, Record: next})
}

func (o *Obeyer) send(ctx context.Context, change api.RebuildRecordChange) error {
	if !o.hasKey {
		return errNoKey
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	change.ChainID = o.orders.chain
	if err := o.orders.belay.SetRebuildRecord(ctx, change); err != nil {
		return fmt.Errorf("changing the rebuild's record: %w", err)
	}
	o.keepRecord(change.Record)
	return nil
}

func (o *Obeyer) keepRecord(r api.RebuildRecord) {
	if r.Stage != o.plan.Record.Stage {
		o.logger.Info("the rebuild is "+string(r.Stage), "block", r.FirstReplaced, "by", r.Writer)
		o.stageSeenAt, o.flushedAt = time.Now(), time.Time{}
	}
	if takenOver := r.Stage == api.StageClosed && (r.Batcher != "" || r.Conductors); takenOver { // by an operator
		o.stoppedBatcher = false
		for _, c := range o.conductors {
			c.toResume = false
		}
	}
	o.amend(func(p *plan) { p.Record = r })
	o.noteWhoMaySeal()
}

// begin opens the record for a task, or sends it back to its first stage, unless it covers that task already.
func (o *Obeyer) begin(ctx context.Context, t *task) error {
	if t == nil || !o.mustBegin(t) {
		return nil
	}
	if err := o.requireGuard(); err != nil {
		return err
	}
	return o.write(ctx, func(r *api.RebuildRecord) { o.reopen(r, t.order) })
}

func (o *Obeyer) mustBegin(t *task) bool {
	r := o.plan.Record
	canFinish := o.takesPart() && (o.batcher != nil || o.config.Inbox)
	switch {
	case t.cutShort || !canFinish:
		return false
	case !t.isOf(r) && !t.missed:
		return true
	case r.Holding() || (t.isOf(r) && r.Kept == api.KeptByOperator):
		return false
	}
	// The chain has dealt with this order. A standby can then catch up by itself, but the batcher reads from this node.
	return o.feedsBatcher(t)
}

// feedsBatcher reports whether the batcher may be reading from this agent's node.
func (o *Obeyer) feedsBatcher(t *task) bool {
	r := o.plan.Record
	if inCharge(r) {
		return r.Active == o.plan.Name
	}
	return o.active || o.rollup == nil || (t.isOf(r) && r.Sequencer == o.plan.Name)
}

// reopen keeps what the record says of any program that is yet to be started. It also keeps the sequencer that has
// gone on after this same order: another that runs on the old branch is the one that must stop.
func (o *Obeyer) reopen(r *api.RebuildRecord, owed order) {
	hasGoneOn := owed.isOf(*r) && r.Kept == ""
	if !hasGoneOn {
		r.Replacement = api.Block{}
	}
	if !r.Open() {
		r.Agents, r.OldHead, r.Held, r.Batcher, r.Conductors = nil, 0, false, "", false
	}
	if !inCharge(*r) && !hasGoneOn {
		r.Sequencer, r.Active, r.Elected = "", "", r.Elected && r.Conductors
	}
	r.Stage, r.FirstReplaced, r.RebuildOn = api.StageStopping, owed.FirstReplaced, owed.RebuildOn
	r.Kept, r.LastSealed, r.Unposted = "", api.Block{}, !o.config.Inbox
	r.BatcherStops++
}

// keep gives up the replacement, and lets the programs start on the old branch.
func (o *Obeyer) keep(ctx context.Context, why string) error {
	return o.write(ctx, func(r *api.RebuildRecord) {
		r.Stage, r.Kept = api.StageReplacing, printable(why)
	})
}

// printable fits a program's words into the record.
func printable(text string) string {
	quoted := strconv.QuoteToASCII(text)
	return quoted[1:min(len(quoted)-1, api.MaxRebuildTextBytes)]
}

// withdraw takes the agent out of the record once it will stop nothing more. It reports whether that is so of all.
func (o *Obeyer) withdraw(ctx context.Context) (settled bool, err error) {
	if o.plan.Record.Stage != api.StageResuming {
		return false, nil
	}
	if k := slices.Index(o.plan.Record.Agents, o.plan.Name); k >= 0 {
		err = o.write(ctx, func(r *api.RebuildRecord) { r.Agents = slices.Delete(slices.Clone(r.Agents), k, k+1) })
	}
	return len(o.plan.Record.Agents) == 0, err
}

// awaitedAgents says why a record is still open, once this agent has done its own part.
func awaitedAgents(r api.RebuildRecord) error {
	if r.Stage != api.StageResuming || len(r.Agents) == 0 {
		return errors.New("waiting for the chain's other agents; see `belay rebuild`")
	}
	return fmt.Errorf("waiting for %s to see that the rebuild is over. Until then the batcher and the conductors are "+
		"kept running. If that host is gone, run `belay rebuild forget`", strings.Join(r.Agents, " and "))
}

func (o *Obeyer) closeRecord(ctx context.Context) error {
	if r := o.plan.Record; !o.takesPart() {
		return nil
	} else if r.Batcher != "" || r.Conductors {
		return errors.New("waiting for the batcher to start, and for the conductors to resume. If they never will, " +
			"run `belay rebuild close`")
	}
	return o.write(ctx, func(r *api.RebuildRecord) { r.Stage = api.StageClosed })
}
