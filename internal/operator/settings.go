package operator

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/settings"
)

// ShowSettings gives the agreed settings, with no secret.
func (o *Operator) ShowSettings(ctx context.Context) (api.Settings, error) {
	view, err := o.Settings.View(ctx)
	if err != nil {
		return api.Settings{}, err
	}
	return api.Settings{YAML: string(new(view.Hidden()).Marshal()), Differences: view.Differences()}, nil
}

// ApplySettings tests some settings, and puts them in force on every validator, as one act.
func (o *Operator) ApplySettings(ctx context.Context, request api.SettingsChange) (api.SettingsOutcome, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	outcome, err := o.putInForce(ctx, request)
	if err != nil || request.DryRun {
		return outcome, err
	}
	// Even if nothing has changed: this may repeat a call whose change the archive lacks.
	return outcome, o.Quorum.AwaitArchived(ctx, o.Replica.Load())
}

func (o *Operator) putInForce(ctx context.Context, request api.SettingsChange) (api.SettingsOutcome, error) {
	for {
		outcome, record, err := o.planSettings(ctx, request)
		if err != nil || record == nil || request.DryRun {
			return outcome, err
		}
		act, _ := caller.ActOf(ctx)
		act.Detail = strings.Join(outcome.Changes, "; ")
		_, err = o.Quorum.ChangeAtOnce(caller.WithAct(ctx, act), record)
		o.Settings.Now()
		// Another record may have come first. If that changed what was got, the next plan is refused.
		if _, now := o.Replica.Load().Apply(record); err == nil || !errors.Is(now, safety.ErrStale) {
			return outcome, err
		}
		if !isRefusal(err) { // This one may have been in force for a moment, and must not then be called refused.
			if again, record, failure := o.planSettings(ctx, request); failure != nil || record == nil {
				return again, outcomeUnknown(failure)
			}
		}
	}
}

func isRefusal(err error) bool {
	failure, worded := errors.AsType[*api.Error](err)
	return worded && failure.Code == api.CodeRefused
}

func outcomeUnknown(err error) error {
	if err == nil {
		return nil
	}
	return &api.Error{Code: api.CodeRetry, Message: "another change came at the same time, and this one may be lost; " +
		"`belay config get` shows what is in force"}
}

func (o *Operator) planSettings(ctx context.Context, request api.SettingsChange) (api.SettingsOutcome, *safety.Configure, error) {
	var outcome api.SettingsOutcome
	view, err := o.Settings.View(ctx)
	if err != nil {
		return outcome, nil, err
	}
	if err := caller.Reauthorize(ctx); err != nil { // Even a test makes the voters call a URL.
		return outcome, nil, err
	}
	plan, err := view.Plan(request)
	if err != nil {
		return outcome, nil, err
	}
	if plan.RotatesMain && o.Takeover.IsAdminSecret {
		return outcome, nil, caller.Refused("the admin secret is also the takeover secret, so replace the takeover secret " +
			"first, with `belay recover --forget-old-secrets`")
	}
	outcome.Changes = append([]string{}, plan.Changes...)
	if outcome.Warnings, err = o.testNodes(ctx, view, plan.Chains); err != nil {
		return outcome, nil, caller.Refused("nothing was changed, because %v", err)
	}
	outcome.Warnings = append(outcome.Warnings, overrideWarnings(o.Settings.Pinned(), plan.Chains)...)
	return outcome, plan.Record, nil
}

func overrideWarnings(overrides []api.Override, changes []settings.ChainChange) (warnings []string) {
	for _, override := range overrides {
		for _, id := range override.ChainIDs {
			for _, change := range changes {
				if change.New.ID == id {
					warnings = append(warnings, fmt.Sprintf("%s keeps its own nodes for chain %v, as its file has `override`", override.Validator, id))
				}
			}
		}
	}
	return warnings
}
