package main

import (
	"context"
	"errors"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// isRetry reports whether a validator answered, and could not say.
func isRetry(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeRetry
}

// errorText puts an error for a person, with a hint if there is a usual cure.
func errorText(err error) string {
	text := strings.ReplaceAll(err.Error(), "belay: ", "") // as the client's errors begin
	if _, unreachable := errors.AsType[*client.UnreachableError](err); unreachable {
		text += "\nIs it running? --config, --rpc or --admin can name another."
	}
	return strings.ReplaceAll(text, context.DeadlineExceeded.Error(), "no answer came in time")
}
