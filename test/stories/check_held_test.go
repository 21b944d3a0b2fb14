package stories

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// streamBatch sends some checks as one batch, on a WebSocket that gets its reply in parts. nextPart returns the next, in words.
func streamBatch(t *testing.T, address string, checks ...api.Check) (nextPart func() []string) {
	var calls []any
	for id, check := range checks {
		calls = append(calls, map[string]any{"jsonrpc": "2.0", "id": id, "method": "belay_check", "params": []any{check}})
	}
	batch, err := json.Marshal(calls)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	options := &websocket.DialOptions{Subprotocols: []string{api.StreamProtocol}}
	socket, _, err := websocket.Dial(ctx, "ws://"+address, options) //nolint:bodyclose // Dial closes it.
	must(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	must(t, socket.Write(ctx, websocket.MessageText, batch))
	return func() (answers []string) {
		_, text, err := socket.Read(ctx)
		must(t, err)
		var replies []struct{ Result api.Answer }
		must(t, json.Unmarshal(text, &replies))
		for _, reply := range replies {
			answers = append(answers, inWords(reply.Result))
		}
		return answers
	}
}

// A forgery is invalid only once its chain's node has been asked, and B's does not answer.
func TestCheck_OneThatNeedsAPollDelaysNoOtherOfItsBatch(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	// The validator waits for a node for only a second, and a starved test may miss that.
	waitFor(t, "the valid check to be answered first", func() bool {
		v.shows("cross-unsafe", a1, b1)
		v.says(forged(b1.Message(0)), "invalid no-such-log")
		v.endpoints[n.B].Hold(chaintest.Everything)
		defer v.endpoints[n.B].Heal()
		forgery, real := checkOf(forged(b1.Message(0)), api.CrossUnsafe), checkOf(a1.Message(0), api.CrossUnsafe)
		return slices.Equal(streamBatch(t, v.config.Listen.RPC, forgery, real)(), []string{"valid cross-unsafe"})
	})
}

// Two checks are held in one batch. One names a block that A has not built, and becomes invalid as soon as A passes
// its timestamp. The other stays in doubt, as B is not heard.
func TestCheck_AHeldCheckIsAnsweredThoughAnotherOfItsBatchIsInDoubt(t *testing.T) {
	for name, count := range map[string]int{"alone": 1, "beside one in doubt": 2} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a1, b1 := n.A.Add(hello), n.B.Add(hello)
			v.shows("cross-unsafe", a1, b1)
			v.endpoints[n.B].Hold(chaintest.Everything)
			waitFor(t, "doubt of B", func() bool { return v.ask(checkOf(b1.Message(0), api.CrossUnsafe)) == "retry unconfirmed" })
			unbuilt := a1.Message(0)
			unbuilt.Identifier.BlockNumber = 100
			v.says(unbuilt, "retry not-seen")

			checks := []api.Check{checkOf(unbuilt, api.CrossUnsafe), checkOf(b1.Message(0), api.CrossUnsafe)}
			checks[0].WaitMS, checks[1].WaitMS = 15_000, 15_000
			nextPart := streamBatch(t, v.config.Listen.RPC, checks[:count]...)
			time.Sleep(2 * time.Second)

			n.A.Add()
			v.says(unbuilt, "invalid no-such-log")
			definite := time.Now()
			if got := nextPart()[0]; got != "invalid no-such-log" {
				t.Errorf("%v after a new check was told invalid, the held one is told %s", time.Since(definite).Round(time.Second), got)
			}
		})
	}
}

// A builds nothing for over four block times, so no validator can vouch for B1, which consumes from it.
func TestCheck_OneThatRestsOnAnOverdueChainIsHeldAndNotSentRound(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	var urls []string
	for _, v := range voters {
		v.follows(n.A).BlockTime, urls = 2*time.Second, append(urls, "http://"+v.config.Listen.RPC)
	}
	start(voters...)
	n.ticks(n.B)
	b1 := n.B.Add(consume(addNow(n.A, hello).Message(0)))
	voters[0].says(b1.Message(0), "valid cross-unsafe")
	time.Sleep(10 * time.Second)
	voters[0].says(b1.Message(0), "retry unconfirmed")

	var attempts atomic.Int64
	waiting, err := newClient(urls, client.Options{Timeout: patience, Observe: func(client.Attempt) { attempts.Add(1) }})
	must(t, err)
	defer waiting.Close()
	check, answered := checkOf(b1.Message(0), api.CrossUnsafe), make(chan api.Answer, 1)
	check.WaitMS = 30_000
	waiting.Submit(check, nil, func(answer api.Answer, _ error) { answered <- answer })
	time.Sleep(3 * time.Second)
	if made := attempts.Load(); made > int64(len(voters)) { // A slow reply may have been hedged.
		t.Errorf("the check has had %d replies", made)
	}
	addNow(n.A)
	if got := inWords(<-answered); got != "valid cross-unsafe" {
		t.Errorf("once A has built, it is told %s", got)
	}
}

func TestCheckThatWaitsIsAnsweredWhenItsBlockComes(t *testing.T) {
	n, v := alone(t)
	coming := n.A.Head().Child(hello)
	real, forgery := checkOf(coming.Message(0), api.CrossUnsafe), checkOf(forged(coming.Message(0)), api.CrossUnsafe)
	real.WaitMS, forgery.WaitMS = 60_000, 60_000
	refused := make(chan struct{}, 100)
	waiting, err := newClient([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience, Observe: func(client.Attempt) { refused <- struct{}{} }})
	must(t, err)
	defer waiting.Close()
	go func() { <-refused; <-refused; n.A.Move(coming) }()
	answers, err := waiting.CheckAll(t.Context(), []api.Check{real, forgery})
	if must(t, err); inWords(answers[0]) != "valid cross-unsafe" || inWords(answers[1]) != "invalid no-such-log" {
		t.Errorf("got %+v", answers)
	}
}

func TestCheck_AFlappingChainKeepsNoUnrelatedChainFromSealing(t *testing.T) {
	n, v := alone(t)
	source, base := n.C.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", source, n.A.Add(hello))
	// sealing checks a message of C, lets something happen, and asks whether B may seal it.
	sealing := func(meanwhile func()) client.Action {
		var answer api.Answer
		v.shows("cross-unsafe", n.A.Head()) // A rival that was never agreed falls with no notice.
		waitFor(t, "a valid answer", func() bool {
			answer, _ = v.client.Check(t.Context(), checkOf(source.Message(0), api.CrossUnsafe))
			return answer.Verdict == api.Valid
		})
		meanwhile()
		waitFor(t, "a notice", func() bool { return v.status().Notice > answer.Notice })
		return v.client.BeforeSeal(t.Context(), client.Draft{ChainID: n.B.ID, Sources: []message.ChainID{n.C.ID}, Notice: uint64(answer.Notice)}).Action
	}
	for k := range 3 {
		if action := sealing(func() { n.A.Move(base.Child(emit(fmt.Sprint(k)))) }); action != client.Seal {
			t.Fatalf("after a rollback of an unrelated chain, B is told to %v", action)
		}
	}
	if action := sealing(func() { n.C.Move(source.Parent.Child(emit("rival"))) }); action != client.Recheck {
		t.Errorf("after a rollback of its source, B is told to %v", action)
	}
}
