package obey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/upstream"
)

// Conductors would take a stopped sequencer for a failure. And their record of the head only rises, so they stop a
// sequencer that is below it. So they stay paused until the new branch has passed the old one.

// conductorTimeout is short, as each pass of a rebuild waits for a conductor that is silent.
const conductorTimeout = time.Second

type conductor struct {
	*upstream.Client
	// name is its host and port, and its place in the list if others share those. A URL's path may be secret.
	name string
	// toResume is set from when this process finds it paused for a rebuild, until it has seen it resume.
	toResume bool
}

func newConductors(urls []string) (all []*conductor) {
	namesakes := map[string]int{}
	for _, url := range urls {
		c := &conductor{Client: upstream.New(url).Within(conductorTimeout)}
		c.name, all = printable(c.Name()), append(all, c)
		namesakes[c.name]++
	}
	for i, c := range all {
		if namesakes[c.name] > 1 {
			c.name = fmt.Sprint(c.name, "#", i)
		}
	}
	return all
}

// askConductors calls them all at once, and returns each one's error.
func (o *Obeyer) askConductors(ask func(i int, c *conductor) error) []error {
	failures := make([]error, len(o.conductors))
	var asking sync.WaitGroup
	for i, c := range o.conductors {
		asking.Go(func() { failures[i] = ask(i, c) })
	}
	asking.Wait()
	return failures
}

// unlessMinority passes over the failures of a minority, as that can elect nobody.
func unlessMinority(failures []error) error {
	failed := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return err == nil })
	if 2*len(failed) < len(failures) {
		return nil
	}
	return errors.Join(failed...)
}

// pauseConductors returns nil once most are paused. It looks in every pass, as one that restarts forgets its pause.
func (o *Obeyer) pauseConductors(ctx context.Context) error {
	if len(o.conductors) == 0 {
		return nil
	}
	paused := make([]bool, len(o.conductors))
	silent := o.askConductors(func(i int, c *conductor) error { return c.Ask(ctx, &paused[i], "conductor_paused") })
	if err := unlessMinority(silent); err != nil {
		return err
	}
	if err := o.takeChargeOfConductors(ctx, paused, silent); err != nil {
		return err
	}
	return unlessMinority(o.askConductors(func(i int, c *conductor) error {
		if silent[i] != nil {
			return silent[i]
		}
		c.toResume = !slices.Contains(o.plan.Record.LeftPaused, c.name)
		if paused[i] {
			return nil
		}
		return c.Ask(ctx, nil, "conductor_pause")
	}))
}

// takeChargeOfConductors records those that an operator had paused. If the others were at work, they wanted a sequencer.
func (o *Obeyer) takeChargeOfConductors(ctx context.Context, paused []bool, silent []error) error {
	if o.plan.Record.Conductors {
		return nil
	}
	var leftPaused []string
	atWork := false
	for i, c := range o.conductors {
		if paused[i] && !c.toResume {
			leftPaused = append(leftPaused, c.name)
		} else if silent[i] == nil {
			atWork = true
		}
	}
	return o.write(ctx, func(r *api.RebuildRecord) {
		r.Conductors, r.LeftPaused, r.Elected = true, leftPaused, r.Elected || atWork
	})
}

// resumeConductors goes on after the record is closed, for a conductor that did not answer or was paused late.
// If no other pause can come, it takes them out of the record.
func (o *Obeyer) resumeConductors(ctx context.Context, settled bool) error {
	r := o.plan.Record
	if inCharge(r) || len(o.conductors) == 0 {
		return nil
	}
	inRecord := r.Open() && r.Conductors
	failures := o.askConductors(func(_ int, c *conductor) error {
		if c.toResume || (inRecord && !slices.Contains(r.LeftPaused, c.name)) {
			return c.resume(ctx)
		}
		return nil
	})
	err := unlessMinority(failures)
	if err == nil && inRecord && settled {
		err = o.write(ctx, func(r *api.RebuildRecord) { r.Conductors = false })
	}
	for i, c := range o.conductors {
		if c.toResume && err == nil {
			err = fmt.Errorf("a conductor may still be paused: %w", failures[i])
		}
	}
	return err
}

// resume looks afterwards, as a call to pause that got no reply may have lain there until now.
func (c *conductor) resume(ctx context.Context) error {
	if err := c.Ask(ctx, nil, "conductor_resume"); err != nil {
		return err
	}
	var paused bool
	if err := c.Ask(ctx, &paused, "conductor_paused"); err != nil {
		return err
	}
	if c.toResume = paused; paused {
		return fmt.Errorf("%s is paused again", c.name)
	}
	return nil
}
