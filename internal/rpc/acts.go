package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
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

// actOf describes a call of an admin method. It takes "by" and "reason" from whichever parameter has them.
// The method itself refuses parameters that are malformed.
func actOf(from *proof, method string, params []byte) api.RecordedAct {
	act := api.RecordedAct{Method: method, Credential: from.Name, Address: from.address}
	const mostParams = 8
	values, _ := elements(params, mostParams)
	var details []string
	for _, value := range values {
		var fields map[string]json.RawMessage
		if json.Unmarshal(value, &fields) == nil {
			for name, text := range map[string]*string{"by": &act.By, "reason": &act.Reason} {
				_ = json.Unmarshal(fields[name], text)
				delete(fields, name)
			}
			delete(fields, "key") // This and the next only make a halt safe to repeat.
			if delete(fields, "after"); len(fields) == 0 {
				continue
			}
			value, _ = json.Marshal(fields)
		}
		details = append(details, withoutSecrets(value))
	}
	act.Detail = strings.Join(details, " ")
	return act
}

// withoutSecrets cuts each URL in some JSON short, after its host. The caller may have escaped its slashes.
func withoutSecrets(text []byte) string {
	value := jsontext.Value(text).Clone()
	if value.Format(jsontext.AllowInvalidUTF8(true)) != nil {
		return ""
	}
	pieces := strings.Split(string(value), `","`)
	for k, piece := range pieces {
		pieces[k] = config.HideURLs(piece)
	}
	return strings.Join(pieces, `","`)
}

// Credit returns whom an admin method's change is shown as made by. A named credential cannot pass for another.
func Credit(ctx context.Context, claimed string) string {
	x, isCall := ctx.Value(exchangeKey{}).(*exchange)
	switch {
	case !isCall:
		return claimed
	case x.caller.proof.Name == api.MainAdmin:
		return cmp.Or(claimed, x.caller.admin)
	case claimed == "":
		return x.caller.proof.Name
	}
	return fmt.Sprintf("%s (%s)", x.caller.proof.Name, claimed)
}
