package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/meridian-network/belay/internal/config"
)

// validator stands in for internal/validator until that lands.
var validator unbuilt

type unbuilt struct{}

func (unbuilt) Serve(context.Context, *config.Config, *slog.Logger) error {
	return errors.ErrUnsupported
}
func (unbuilt) Found(*config.Config) error { return errors.ErrUnsupported }
