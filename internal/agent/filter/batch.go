package filter

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"sync"
)

// ServeHTTP serves JSON-RPC. go-ethereum's server runs a batch's calls in turn, and each check may be held for over a
// second. So each call goes to it as a batch of its own, all at once, and the replies are joined.
func (f *Filter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var calls []json.RawMessage
	if json.Unmarshal(body, &calls) != nil || len(calls) < 2 || len(calls) > maxBatchCalls {
		f.server.ServeHTTP(w, withBody(r, body))
		return
	}
	parts := make([]partReply, len(calls))
	var running sync.WaitGroup
	for k, call := range calls {
		parts[k].header, parts[k].status = http.Header{}, http.StatusOK
		running.Go(func() { f.server.ServeHTTP(&parts[k], withBody(r, []byte("["+string(call)+"]"))) })
	}
	running.Wait()
	var replies []json.RawMessage
	for k := range parts {
		if parts[k].status != http.StatusOK { // It refuses the request as a whole, as for its content type.
			http.Error(w, parts[k].String(), parts[k].status)
			return
		}
		var own []json.RawMessage
		_ = json.Unmarshal(parts[k].Bytes(), &own) // A notification has no reply.
		replies = append(replies, own...)
	}
	if w.Header().Set("Content-Type", contentType); len(replies) > 0 {
		_ = json.NewEncoder(w).Encode(replies) // The pool has hung up.
	}
}

func withBody(r *http.Request, body []byte) *http.Request {
	r = r.WithContext(r.Context())
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return r
}

// partReply takes the reply to one call of a batch.
type partReply struct {
	bytes.Buffer
	header http.Header
	status int
}

func (p *partReply) Header() http.Header    { return p.header }
func (p *partReply) WriteHeader(status int) { p.status = status }
