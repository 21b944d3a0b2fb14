package checkstream_test

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/message"
)

func readChecks(frame []byte) (checkstream.Header, []api.Check, error) {
	r, _ := checkstream.Open(frame)
	header := r.Header()
	checks := make([]api.Check, header.Count)
	for i := range checks {
		r.Check(&checks[i])
	}
	return header, checks, r.End()
}

func writeChecks(header checkstream.Header, checks []api.Check) []byte {
	frame := checkstream.AppendHeader(nil, header)
	for i := range checks {
		frame = checkstream.AppendCheck(frame, &checks[i])
	}
	return frame
}

func FuzzChecksSurviveARoundTrip(f *testing.F) {
	const most = 1<<64 - 1
	at := message.Position{ChainID: message.ChainID{0: 1, 31: 2}, BlockNumber: most, Timestamp: 3, LogIndex: 1<<32 - 1}
	header, checks := checkstream.Header{Span: checkstream.Span{FirstID: 300, Count: 2}, GiveBack: true}, []api.Check{{
		Messages: []message.Message{{
			Identifier: message.Identifier{Origin: common.Address{4}, Position: at}, PayloadHash: common.Hash{5},
		}},
		AccessList: []common.Hash{{6}, {7}}, MinLevel: api.CrossSafe, WaitMS: most,
		Executing: api.Executing{ChainID: message.ChainIDFromUint64(256), Timestamp: 8, Timeout: 9},
	}, {}}
	seed := writeChecks(header, checks)
	if gotHeader, got, err := readChecks(seed); err != nil || gotHeader != header || !reflect.DeepEqual(got, checks) {
		f.Fatalf("got %+v, %+v, %v", gotHeader, got, err)
	}
	for length := range seed {
		if _, _, err := readChecks(seed[:length]); err == nil {
			f.Fatalf("the first %d bytes pass for a frame", length)
		}
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, frame []byte) {
		header, checks, err := readChecks(frame)
		if err != nil {
			return
		}
		gotHeader, got, err := readChecks(writeChecks(header, checks))
		if err != nil || gotHeader != header || !reflect.DeepEqual(got, checks) {
			t.Errorf("%+v came back as %+v, %v", checks, got, err)
		}
	})
}

func TestResultsSurviveARoundTrip(t *testing.T) {
	results := []checkstream.Result{
		{ID: 1 << 63, Answer: api.Answer{Verdict: api.Valid, Level: api.Finalized, Notice: 1<<64 - 1}},
		{ID: 2, Answer: api.Answer{Verdict: api.Invalid, Reason: api.ReasonRolledBack}},
		{ID: 1, Answer: api.Answer{Verdict: api.Retry, Reason: "a-reason-of-a-later-release"}},
		{ID: 1<<64 - 1, Answer: api.Answer{Verdict: api.Retry, Reason: api.ReasonNotSeen}, Held: true},
		{ID: 0, Error: &api.Error{Code: api.CodeInternal, Message: "a bug"}},
	}
	var w checkstream.ResultWriter
	for i := range results {
		w.Add(&results[i])
	}
	r, kind := checkstream.Open(w.Frame)
	for _, want := range results {
		if got := r.Result(); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if kind != checkstream.Results || r.End() != nil {
		t.Errorf("the frame has kind %x, and ends with %v", kind, r.End())
	}
}
