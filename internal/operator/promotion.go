package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// A machine that was invited to vote joins as a reader. The voter that invited it then does what `belay members add` or
// `replace` would, and tries again for as long as that is refused. If that voter stops first, an operator runs the command.

const (
	promotionPace = 250 * time.Millisecond
	// The pause after a refusal doubles from the first of these to the second, as an attempt may enter an act.
	firstPromotionPause, maxPromotionPause = time.Second, 5 * time.Minute
)

// promotion is the state of those attempts.
type promotion struct {
	heardAt, nextAt time.Time
	pause           time.Duration
	// refused is the last attempt's error.
	refused error
}

func (all *invitations) beginPromotion(i *invitation) {
	all.Lock()
	defer all.Unlock()
	if i.Voter && i.promotion == nil {
		i.promotion = &promotion{heardAt: time.Now(), pause: firstPromotionPause}
	}
}

// promotions returns a copy of each that is unfinished.
func (all *invitations) promotions() map[*invitation]promotion {
	all.Lock()
	defer all.Unlock()
	open := map[*invitation]promotion{}
	for _, i := range all.bySecret {
		if i.promotion != nil {
			open[i] = *i.promotion
		}
	}
	return open
}

// keepPromoting makes voters of those that were invited to vote, until ctx ends.
func (o *Operator) keepPromoting(ctx context.Context) {
	for sleep.For(ctx, promotionPace) {
		for i, p := range o.invitations.promotions() {
			next := o.promote(ctx, i, p)
			o.invitations.Lock()
			i.promotion = next
			o.invitations.Unlock()
		}
	}
}

// promote makes an attempt if one is due. It returns nil once there are to be no more.
func (o *Operator) promote(ctx context.Context, i *invitation, p promotion) *promotion {
	member, _ := o.member(i.Name)
	switch {
	case member.Voter, time.Since(p.heardAt) > maxTokenLife:
		return nil
	case !member.Alive:
		return &p
	}
	if p.heardAt = time.Now(); p.heardAt.Before(p.nextAt) {
		return &p
	}
	ctx = i.context(ctx, "admin_addVoter")
	if p.refused = o.stillInvited(ctx, i); p.refused == nil {
		p.refused = o.AddVoter(ctx, i.VoterRequest)
	} else if unsure, is := errors.AsType[*api.Error](p.refused); !is || unsure.Code != api.CodeRetry {
		o.Logger.Warn("a new member stays a reader", "name", i.Name, "error", p.refused)
		return nil
	}
	if p.refused == nil {
		return nil
	}
	o.Logger.Info("a new member is not yet a voter", "name", i.Name, "error", p.refused)
	p.nextAt, p.pause = time.Now().Add(p.pause), min(2*p.pause, maxPromotionPause)
	return &p
}

func finishCommand(i *invitation) string {
	if i.Replaces != "" {
		return fmt.Sprintf("belay members replace %s %s", i.Replaces, i.Name)
	}
	return "belay members add " + i.Name
}

// PromotionTroubles says why a validator that this one has invited to vote does not yet.
func (o *Operator) PromotionTroubles() (all []api.Trouble) {
	for i, p := range o.invitations.promotions() {
		if p.refused != nil {
			all = append(all, api.Trouble{
				Kind: api.TroubleJoinUnfinished, Warning: true, Name: i.Name,
				Text:   fmt.Sprintf("The validator %s has joined, but is not yet a voter: %v.", i.Name, p.refused),
				Advice: fmt.Sprintf("This voter keeps trying while it runs. `%s` tries at once.", finishCommand(i)),
			})
		}
	}
	return all
}
