package cluster

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/peer"
)

type roundTripper func(*http.Request) *http.Response

func (r roundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	return r(request), nil
}

func TestAnAnswerIsCompressedOnlyForAnAskerThatTakesIt(t *testing.T) {
	answer, sentBytes := slices.Repeat([]string{"the same way to each block"}, 500), 0
	serve := func(request *http.Request) *http.Response {
		reply := httptest.NewRecorder()
		AnswerCompressed(reply, request, answer)
		sentBytes = reply.Body.Len()
		return reply.Result()
	}
	var got, gotPlain []string
	asker := Asker{Transport: &peer.Transport{Client: &http.Client{Transport: roundTripper(serve)}}}
	if err := asker.readJSON(t.Context(), http.MethodGet, "http://peer/word", nil, &got); err != nil || !slices.Equal(got, answer) || sentBytes > 500 {
		t.Errorf("%d of %d entries came in %d bytes: %v", len(got), len(answer), sentBytes, err)
	}
	plain := serve(httptest.NewRequest(http.MethodGet, "/word", nil))
	defer plain.Body.Close()
	if err := json.NewDecoder(plain.Body).Decode(&gotPlain); err != nil || !slices.Equal(gotPlain, answer) {
		t.Errorf("an earlier release gets %d entries: %v", len(gotPlain), err)
	}
}
