package validator

import (
	"context"

	"github.com/meridian-network/belay/api"
)

var errNotImplemented = refused("not implemented")

// PreviewAbandon returns what [Validator.Abandon] would undo.
func (v *Validator) PreviewAbandon(context.Context, api.AbandonRequest) (api.Exposure, error) {
	return api.Exposure{}, errNotImplemented
}

// Readmit ends a forced abandon.
func (v *Validator) Readmit(context.Context, api.ReadmitRequest) error { return errNotImplemented }

// Void makes a block invalid, and returns the number of the notice.
func (v *Validator) Void(context.Context, api.VoidRequest) (uint64, error) {
	return 0, errNotImplemented
}

// PreviewVoid returns what [Validator.Void] would undo.
func (v *Validator) PreviewVoid(context.Context, api.VoidRequest) (api.Exposure, error) {
	return api.Exposure{}, errNotImplemented
}

// ConfirmChains ends the wait after a restore.
func (v *Validator) ConfirmChains(context.Context, api.ConfirmRequest) error {
	return errNotImplemented
}
