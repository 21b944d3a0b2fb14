package rpc

import (
	"encoding/json"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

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
			delete(fields, "yaml") // It may hold secrets. Its method says what changed.
			delete(fields, "key")  // This and the next only make a halt safe to repeat.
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
