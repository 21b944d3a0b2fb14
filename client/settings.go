package client

import (
	"context"

	"github.com/meridian-network/belay/api"
)

// Settings returns the agreed settings, with no secret, as the first validator has them.
func (a *Admin) Settings(ctx context.Context) (settings api.Settings, err error) {
	err = a.Call(ctx, &settings, "admin_settings")
	return settings, err
}

// ApplySettings tests some settings, and puts them in force on every validator. It is safe to repeat.
func (a *Admin) ApplySettings(ctx context.Context, change api.SettingsChange) (outcome api.SettingsOutcome, err error) {
	err = a.Call(ctx, &outcome, "admin_applySettings", change)
	return outcome, err
}
