package rpc_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

// checkCall is a belay_check of one true message, in either form.
func checkCall(accessList bool) string {
	m := rpctest.Message(85, 7)
	check := api.Check{MinLevel: api.CrossUnsafe, Executing: api.Executing{ChainID: rpctest.Chain, Timestamp: 200, Timeout: 6}}
	if accessList {
		check.AccessList = message.AccessList(m.Claim())
	} else {
		check.Messages = []message.Message{m}
	}
	text, _ := json.Marshal(check)
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_check","params":[%s]}`, text)
}

func batchOf(n int, call string) string { return "[" + strings.Repeat(call+",", n-1) + call + "]" }

func addRequests(f *testing.F) {
	for _, text := range transcripts(f) {
		for line := range strings.Lines(text) {
			if body, ok := strings.CutPrefix(line, "--> "); ok {
				f.Add([]byte(body))
			}
		}
	}
}

func requireSameMeaning(t *testing.T, server *rpc.Server, body []byte) (scanned bool) {
	quick, scanned := rpc.Scan(body)
	if scanned {
		if full := server.Decode(body); !reflect.DeepEqual(quick, full) {
			t.Fatalf("%q\n   scan: %+v\n decode: %+v", body, quick, full)
		}
	}
	return scanned
}

func FuzzScan(f *testing.F) {
	addRequests(f)
	server := rpctest.NewServer(new(rpctest.Backend))
	f.Fuzz(func(t *testing.T, body []byte) { requireSameMeaning(t, server, body) })
}

// TestScanAgreesAfterAnyOneEdit does without luck what a fuzzer finds slowly.
func TestScanAgreesAfterAnyOneEdit(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	body := "[" + checkCall(true) + "," + checkCall(false) + "]"
	if !requireSameMeaning(t, server, []byte(body)) {
		t.Fatal("an ordinary batch misses the shortcut")
	}
	for at := range len(body) {
		for _, edit := range append(strings.Split("\x00 \t\"\\,:[]{}019aFgxX-.", ""), "") {
			requireSameMeaning(t, server, []byte(body[:at]+edit+body[at:]))
			requireSameMeaning(t, server, []byte(body[:at]+edit+body[at+1:]))
		}
	}
}

// TestScanHashesEachMessageOfALongBatch has malformed checks between the others, whose claims are dropped.
func TestScanHashesEachMessageOfALongBatch(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	var calls []string
	for i := range 40 {
		call := strings.Replace(checkCall(i%3 == 0), `"logIndex":"0x7"`, fmt.Sprintf(`"logIndex":"%#x"`, i), 1)
		if i%5 == 1 {
			call = strings.Replace(call, `"messages"`, fmt.Sprintf(`"accessList":["0x%064x"],"messages"`, 1), 1)
		}
		if calls = append(calls, call); !requireSameMeaning(t, server, []byte("["+strings.Join(calls, ",")+"]")) {
			t.Fatalf("a batch of %d misses the shortcut", len(calls))
		}
	}
}

// Messages are hashed a few hundred at a time.
func TestScanHashesEachMessageOfTheLongestBatch(t *testing.T) {
	calls := make([]string, 1000)
	for i := range calls {
		calls[i] = strings.Replace(checkCall(false), `"logIndex":"0x7"`, fmt.Sprintf(`"logIndex":"%#x"`, i), 1)
	}
	if !requireSameMeaning(t, rpctest.NewServer(new(rpctest.Backend)), []byte("["+strings.Join(calls, ",")+"]")) {
		t.Error("it misses the shortcut")
	}
}

// FuzzAnswer demands a well-formed reply to anything, and no panic.
func FuzzAnswer(f *testing.F) {
	addRequests(f)
	server := rpctest.NewServer(new(rpctest.Backend))
	f.Fuzz(func(t *testing.T, body []byte) {
		reply := server.Answer(nil, body)
		if len(reply) == 0 && json.Valid(body) {
			return
		}
		if len(reply) > 0 && reply[0] != '[' {
			reply = fmt.Appendf(nil, "[%s]", reply)
		}
		var responses []map[string]json.RawMessage
		must(t, json.Unmarshal(reply, &responses))
		for _, r := range responses {
			if len(r) != 3 || r["id"] == nil || (r["result"] == nil) == (r["error"] == nil) {
				t.Fatalf("%q got %s", body, reply)
			}
		}
	})
}
