package rpc_test

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

const streamTranscript = "testdata/checkstream.hex"

func dialStream(t *testing.T, url string, header http.Header) *websocket.Conn {
	t.Helper()
	options := &websocket.DialOptions{HTTPHeader: header, Subprotocols: []string{"belay.checks.1"}}
	conn, _, err := websocket.Dial(t.Context(), url, options)
	must(t, err)
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	return conn
}

func askStream(t *testing.T, conn *websocket.Conn, frame []byte) []byte {
	t.Helper()
	must(t, conn.Write(t.Context(), websocket.MessageBinary, frame))
	_, reply, err := conn.Read(t.Context())
	must(t, err)
	return reply
}

func checksFrame(firstID uint64, checks ...api.Check) []byte {
	span := checkstream.Span{FirstID: firstID, Count: len(checks)}
	frame := checkstream.AppendHeader(nil, checkstream.Header{Span: span, GiveBack: true})
	for i := range checks {
		frame = checkstream.AppendCheck(frame, &checks[i])
	}
	return frame
}

// checkOfBlock asks about so many messages of a block.
func checkOfBlock(block uint64, messages int) api.Check {
	list := slices.Repeat([]message.Message{rpctest.Message(block, 0)}, messages)
	return api.Check{Messages: list, MinLevel: api.CrossUnsafe, Executing: api.Executing{Timestamp: 300}}
}

func unhex(t testing.TB, text string) []byte {
	frame, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	must(t, err)
	return frame
}

func TestCheckStreamTranscript(t *testing.T) {
	want, err := os.ReadFile(streamTranscript)
	must(t, err)
	backend := new(rpctest.Backend)
	backend.Publish()
	door := open(t, rpctest.NewServer(backend))
	var conn *websocket.Conn
	var got strings.Builder
	for line := range strings.Lines(string(want)) {
		switch verb, rest, _ := strings.Cut(strings.TrimSpace(line), " "); verb {
		case "connect":
			conn = dialStream(t, door.URL, nil)
		case "arrive":
			backend.Arrive(101)
		case "-->":
			must(t, conn.Write(t.Context(), websocket.MessageBinary, unhex(t, rest)))
		case "<--":
			_, reply, err := conn.Read(t.Context())
			if line = fmt.Sprintf("<-- % x\n", reply); err != nil {
				line = fmt.Sprintf("<-- closed with %d\n", websocket.CloseStatus(err))
			}
		}
		got.WriteString(line)
	}
	if *rewrite {
		must(t, os.WriteFile(streamTranscript, []byte(got.String()), 0o644))
	} else if got.String() != string(want) {
		t.Errorf("the replies differ; review them with -rewrite and git diff:\n%s", &got)
	}
}

// FuzzCheckFrame holds a frame to the meaning that its checks have as JSON.
func FuzzCheckFrame(f *testing.F) {
	transcript, err := os.ReadFile(streamTranscript)
	must(f, err)
	for line := range strings.Lines(string(transcript)) {
		if text, ok := strings.CutPrefix(line, "--> "); ok {
			f.Add(unhex(f, text))
		}
	}
	f.Add(checksFrame(0, checkOfBlock(85, 9), checkOfBlock(3, 0), checkOfBlock(4, 1)))
	server := rpctest.NewServer(new(rpctest.Backend))
	f.Fuzz(func(t *testing.T, frame []byte) {
		got, err := rpc.DecodeFrame(frame)
		if err != nil {
			return
		}
		r, _ := checkstream.Open(frame)
		calls := make([]string, r.Header().Count)
		for i := range calls {
			var check api.Check
			r.Check(&check)
			text, err := json.Marshal(check)
			must(t, err)
			calls[i] = callOf("belay_check", string(text))
		}
		want := server.Decode([]byte("[" + strings.Join(calls, ",") + "]")).Questions
		for i := range got {
			got[i].GiveBack = 0
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("the frame asks %+v, and its JSON %+v", got, want)
		}
	})
}

func TestAFrameWithNoMemoryIsRefusedWholeAndItsStreamGoesOn(t *testing.T) {
	s := newSiege(t, 1000)
	conn, small := dialStream(t, s.URL, nil), checkOfBlock(85, 1)
	if got := askStream(t, conn, checksFrame(0, checkOfBlock(85, 30_000), small)); string(got) != "\x83\x00\x02" {
		t.Errorf("a vast frame got % x", got)
	}
	if got := askStream(t, conn, checksFrame(2, small)); string(got) != "\x81\x04\x01\x02\x00" {
		t.Errorf("the next got % x", got)
	}
	_, metrics := fetch(t, http.MethodGet, s.URL+"/metrics", nil, "")
	for _, want := range []string{
		`belay_checks_total{reason="overloaded",verdict="retry"} 2`, `belay_checks_total{reason="",verdict="valid"} 1`,
		"belay_check_duration_seconds_count 1",
	} {
		if !strings.Contains(metrics, want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestAFrameOverTheLimitEndsItsStream(t *testing.T) {
	conn := dialStream(t, open(t, rpctest.NewServer(new(rpctest.Backend))).URL, nil)
	_ = conn.Write(t.Context(), websocket.MessageBinary, checksFrame(0, checkOfBlock(85, 40_000)))
	if _, reply, err := conn.Read(t.Context()); err == nil {
		t.Errorf("got % x", reply)
	}
}

func TestAStreamsHeldChecksAreOnItsClientsAccountUntilItEnds(t *testing.T) {
	s, waiting := newSiege(t, 1000), checkOfBlock(101, 1)
	waiting.WaitMS = 30_000
	for class, header := range map[*admit.Class]http.Header{s.Public(): nil, s.Keyed(): keyed(rpctest.EntryKey)} {
		conn := dialStream(t, s.URL, header)
		if askStream(t, conn, checksFrame(0, waiting)); class.InUse(admit.Held) == 0 {
			t.Error("a held check costs its client nothing")
		}
		_ = conn.CloseNow()
		s.until("its memory is free", func() bool { return class.InUse(admit.Held)+class.InUse(admit.Memory) == 0 })
	}
}

func TestAFloodOfFramesWaitsForThePublicsTurn(t *testing.T) {
	const attackers = 8
	s, checks := newSiege(t, 0.001), slices.Repeat([]api.Check{checkOfBlock(85, 1)}, 1000)
	for range attackers {
		s.attackers.Go(func() {
			conn, _, err := websocket.Dial(s.ctx, s.URL, &websocket.DialOptions{Subprotocols: []string{checkstream.Protocol}})
			if err == nil {
				context.AfterFunc(s.ctx, func() { _ = conn.CloseNow() })
			}
			for id := uint64(0); err == nil; id += 1000 {
				err = conn.Write(s.ctx, websocket.MessageBinary, checksFrame(id, checks...))
			}
		})
	}
	s.until("the attackers wait", func() bool { return s.Public().Waiting() >= attackers && s.Sessions() == attackers })
	sequencer := dialStream(t, s.URL, keyed(rpctest.SequencerKey))
	if got := askStream(t, sequencer, checksFrame(0, checks[0])); string(got) != "\x81\x00\x01\x02\x00" {
		t.Errorf("a sequencer got % x", got)
	}
	s.serves()
}

func TestStreamsThroughAProxyHaveSharesOfTheirOwn(t *testing.T) {
	options, waiting := behind("127.0.0.1/32", true), checkOfBlock(101, 100)
	options.Limits, waiting.WaitMS = rpc.Limits{MemoryBytes: siegeMemoryBytes, PublicCores: 1000}, 30_000
	door := open(t, rpc.New(new(rpctest.Backend), options))
	heldFor := func(address string) (count uint64) {
		as := websocket.DialOptions{HTTPClient: prefaced(2, address), Subprotocols: []string{checkstream.Protocol}}
		conn, _, err := websocket.Dial(t.Context(), door.URL, &as)
		must(t, err)
		t.Cleanup(func() { _ = conn.CloseNow() })
		for ; ; count++ {
			reply, kind := checkstream.Open(askStream(t, conn, checksFrame(count, waiting)))
			if kind != checkstream.Results || !reply.Result().Held {
				return count
			}
		}
	}
	if greedy, other := heldFor("192.0.2.1"), heldFor("192.0.2.2"); greedy == 0 || other == 0 {
		t.Errorf("%d checks are held for one client, and then %d for another", greedy, other)
	}
}
