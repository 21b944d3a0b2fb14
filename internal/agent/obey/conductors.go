package obey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/upstream"
)

// raftServer names a conductor among the others.
type raftServer struct {
	ID   string `json:"id"`
	Addr string `json:"addr"`
}

// pauseConductors keeps them from taking the stop for a failure. A minority that fails can elect nobody, and is left.
func (o *Obeyer) pauseConductors(ctx context.Context) error {
	var failures []error
	for _, conductor := range o.conductors {
		if err := o.pause(ctx, conductor); err != nil {
			failures = append(failures, err)
		}
	}
	err := errors.Join(failures...)
	if err != nil && o.isMajority(len(o.conductors)-len(failures)) {
		o.logger.Warn("going on without a conductor", "error", err)
		return nil
	}
	return err
}

func (o *Obeyer) isMajority(conductors int) bool { return 2*conductors > len(o.conductors) }

// nameOf gives the plan's name for a conductor. Several may share a host and port, and a URL's path may be secret.
func (o *Obeyer) nameOf(conductor *upstream.Client) string {
	isNamesake := func(other *upstream.Client) bool { return other != conductor && other.Name() == conductor.Name() }
	if !slices.ContainsFunc(o.conductors, isNamesake) {
		return conductor.Name()
	}
	return fmt.Sprint(conductor.Name(), "#", slices.Index(o.conductors, conductor))
}

// pause leaves alone a conductor that an operator has paused.
func (o *Obeyer) pause(ctx context.Context, conductor *upstream.Client) error {
	var paused bool
	if err := conductor.Ask(ctx, &paused, "conductor_paused"); paused || err != nil {
		return err
	}
	if name := o.nameOf(conductor); !slices.Contains(o.plan.Conductors, name) {
		var leader raftServer
		if err := conductor.Ask(ctx, &leader, "conductor_leaderWithID"); err != nil { // That need not stop a rebuild.
			o.logger.Warn("an election during this rebuild may need an operator", "error", err)
		}
		o.amend(func(p *plan) { p.Conductors, p.Leader = append(p.Conductors, name), cmp.Or(p.Leader, leader) })
	}
	return conductor.Ask(ctx, nil, "conductor_pause")
}

// conductorsHaveResumed reports whether most of those that answer are not paused. They then choose the sequencer.
// Those that the agent has paused decide a tie, as any other may only have missed the pause.
func (o *Obeyer) conductorsHaveResumed(ctx context.Context) (bool, error) {
	var failures error
	saying, oursSay := map[bool]int{}, map[bool]bool{}
	for _, conductor := range o.conductors {
		var paused bool
		if err := conductor.Ask(ctx, &paused, "conductor_paused"); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		oursSay[paused] = oursSay[paused] || slices.Contains(o.plan.Conductors, o.nameOf(conductor))
		if saying[paused]++; o.isMajority(saying[paused]) {
			break
		}
	}
	switch {
	case len(saying) == 0 || ctx.Err() != nil:
		return false, cmp.Or(failures, ctx.Err())
	case saying[false] == saying[true]:
		return oursSay[false] || !oursSay[true], nil
	}
	return saying[false] > saying[true], nil
}

// askAny puts a call to one conductor after another, until one takes it.
func (o *Obeyer) askAny(ctx context.Context, result any, method string, params ...any) (failures error) {
	for _, conductor := range o.conductors {
		err := conductor.Ask(ctx, result, method, params...)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// regainLead is for a sequencer that will not start on its head. Conductors elect even while they are paused, and only
// the leader's sequencer starts. But if an operator has started that one, it keeps the lead, and this one is overtaken.
func (o *Obeyer) regainLead(ctx context.Context, head api.Block) (overtaken bool, err error) {
	var leader raftServer
	ours := o.plan.Leader
	if ours == leader {
		return false, nil
	}
	if err := o.askAny(ctx, &leader, "conductor_leaderWithID"); err != nil || leader == ours {
		return false, err
	}
	if o.plan.Left && head.Number > o.plan.Owed.FirstReplaced.Number {
		return true, nil
	}
	if overtaken, err := o.overtaken(ctx, head); overtaken || err != nil {
		return overtaken, err
	}
	o.logger.Info("asking the conductors for the lead", "from", leader.ID, "to", ours.ID)
	return false, o.askAny(ctx, nil, "conductor_transferLeaderToServer", ours.ID, ours.Addr)
}

// undoNeedlessPause is for a pause that came in mid-handover. Until it ends, the conductors start no other sequencer.
// Once another node has the replacement, its agent relies on the pause, which then ends as after any rebuild.
func (o *Obeyer) undoNeedlessPause(ctx context.Context) {
	if o.plan.Sequencer || o.plan.Recipe != nil {
		return
	}
	o.amend(func(p *plan) { p.Leader = raftServer{} })
	if len(o.plan.Conductors) == 0 || o.plan.Owed.Agreed != (common.Hash{}) {
		return
	}
	_, err := o.orders.replacementElsewhere(ctx, o.plan.Owed.FirstReplaced, o.unmatched)
	if !errors.Is(err, errNotReplacedElsewhere) {
		return
	}
	if err := o.resumeConductors(ctx, false); err != nil { // The next pass tries again.
		o.logger.Warn("a conductor is still paused", "error", err)
	}
}

// resumeConductors first waits for a new branch to pass the old one. A conductor's record of the head only rises,
// and it stops a sequencer that is below that. But if the head has long stood still, this sequencer will not pass it.
func (o *Obeyer) resumeConductors(ctx context.Context, replaced bool) error {
	if len(o.plan.Conductors) == 0 {
		return nil
	}
	if replaced {
		head, err := o.node.Head(ctx)
		if err != nil {
			return err
		}
		if head.Number != o.risenTo {
			o.risenTo, o.rising = head.Number, patience{}
		}
		if head.Number <= o.plan.OldHead && !o.rising.spent() {
			return o.whyNotRisen(ctx)
		}
	}
	var err error
	for _, name := range o.plan.Conductors {
		err = errors.Join(err, o.resume(ctx, name))
	}
	return err
}

// resume takes a conductor out of the plan, so that an operator can pause it while another is yet to answer.
func (o *Obeyer) resume(ctx context.Context, name string) error {
	for _, conductor := range o.conductors {
		if o.nameOf(conductor) != name && conductor.Name() != name { // 659892ff saved only the second.
			continue
		}
		if err := conductor.Ask(ctx, nil, "conductor_resume"); err != nil {
			return err
		}
	}
	rest := slices.DeleteFunc(slices.Clone(o.plan.Conductors), func(other string) bool { return other == name })
	o.amend(func(p *plan) { p.Conductors = rest })
	return nil
}

// whyNotRisen always fails.
func (o *Obeyer) whyNotRisen(ctx context.Context) error {
	waiting := fmt.Errorf("the conductors stay paused until the chain has passed block %d", o.plan.OldHead)
	if active, err := o.sequencing(ctx); active || err != nil {
		return waiting
	}
	return fmt.Errorf("%w. This sequencer is stopped, and not by the agent: unless another runs, call admin_startSequencer", waiting)
}
