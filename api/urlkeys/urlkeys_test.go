package urlkeys

import (
	"net/http"
	"net/url"
	"testing"
)

func TestEveryFormOfAKeyIsHidden(t *testing.T) {
	u, _ := url.Parse("https://me:hunter2@node/v2/in%20the%20path?key=in%2Bthe%2Bquery")
	keys := Of(u, http.Header{"X-Key": {"in-a-header"}})
	for text, want := range map[string]string{
		"POST " + u.RequestURI():                "POST /v2/...?key=...",
		"POST /v2/in the path?key=in+the+query": "POST /v2/...?key=...",
		"Basic bWU6aHVudGVyMg== is me:hunter2":  "Basic ... is me:...",
		"in-a-header is spent":                  "... is spent",
	} {
		if got := keys.Hide(text); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
