package caller

import (
	"context"
	"strings"

	"github.com/meridian-network/belay/api"
)

// The bounds on an entry's texts.
const maxByBytes, maxReasonBytes, maxDetailBytes = 256, 2048, 1024

// actKey finds, in a context, the act that a change made with it is recorded as.
type actKey struct{}

// WithAct has each change that is made with a context entered in the record of acts. Every admin method's has one.
func WithAct(ctx context.Context, act api.RecordedAct) context.Context {
	act.By, act.Reason = clip(act.By, maxByBytes), clip(act.Reason, maxReasonBytes)
	act.Detail = clip(act.Detail, maxDetailBytes)
	return context.WithValue(ctx, actKey{}, act)
}

// ActOf returns what [WithAct] was given.
func ActOf(ctx context.Context) (act api.RecordedAct, found bool) {
	act, found = ctx.Value(actKey{}).(api.RecordedAct)
	return act, found
}

func clip(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit], "") + "..."
}
