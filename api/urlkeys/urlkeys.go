// Package urlkeys keeps the keys of a URL out of what is said about a request to it. A server or a proxy may quote
// the request in its error, and errors go to logs and to the public status.
package urlkeys

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

var (
	// mayBeKey matches the parts of a path or a query that are long enough to be a key.
	mayBeKey = regexp.MustCompile(`[^/?&=:]{8,}`)
	// mayBeToken does the same for a password, and for the words of a header's value.
	mayBeToken = regexp.MustCompile(`\S{4,}`)
)

// Keys are the words of a request that may be secret, longest first.
type Keys []string

// Of returns the keys in a URL, both escaped and plain, and in the headers that go with it.
func Of(u *url.URL, headers http.Header) Keys {
	query, _ := url.QueryUnescape(u.RawQuery) // A malformed query has only its escaped form.
	keys := mayBeKey.FindAllString(strings.Join([]string{u.User.String(), u.RequestURI(), u.Path, query}, "/"), -1)
	if u.User != nil {
		password, _ := u.User.Password()
		keys = append(keys, base64.StdEncoding.EncodeToString([]byte(u.User.Username()+":"+password)))
		keys = append(keys, mayBeToken.FindAllString(password, -1)...)
	}
	for _, values := range headers {
		keys = append(keys, mayBeToken.FindAllString(strings.Join(values, " "), -1)...)
	}
	slices.SortFunc(keys, func(a, b string) int { return len(b) - len(a) })
	return keys
}

// Hide returns a text without the keys. Call it before the text is cut short.
func (keys Keys) Hide(text string) string {
	for _, key := range keys {
		text = strings.ReplaceAll(text, key, "...")
	}
	return text
}

// HideIn returns an error that wraps another, and whose text lacks the keys.
func (keys Keys) HideIn(err error) error {
	if err == nil || len(keys) == 0 {
		return err
	}
	if text := keys.Hide(err.Error()); text != err.Error() {
		return &hidden{text, err}
	}
	return err
}

type hidden struct {
	text  string
	cause error
}

func (h *hidden) Error() string { return h.text }
func (h *hidden) Unwrap() error { return h.cause }
