package stories

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// withKey returns a client of the validator that sends a key.
func (v *node) withKey(key string) *client.Client {
	c, err := client.New([]string{"http://" + v.config.Listen.RPC}, client.Options{Key: key, Timeout: patience})
	must(v.t, err)
	v.t.Cleanup(c.Close)
	return c
}

func (v *node) issueKey(name string, chain message.ChainID) string {
	issued, err := v.admin.IssueKey(v.t.Context(), api.KeyRequest{Name: name, ChainID: chain})
	must(v.t, err)
	return issued.Key
}

func TestAKeyHoldsOnEveryValidatorUntilItIsRevoked(t *testing.T) {
	n, voters := threeVoters(t)
	source, consumer := n.pair()
	voters[0].shows("cross-unsafe", consumer)
	announce := func(v *node, key string) error {
		return v.withKey(key).AnnounceRewind(t.Context(), n.A.ID, source.Block, source.Block)
	}
	revoked, own := voters[0].issueKey("old", n.A.ID), voters[0].issueKey("new", n.A.ID)
	must(t, voters[0].admin.RevokeKey(t.Context(), api.KeyRequest{Name: "old"}))
	for _, key := range []string{revoked, voters[0].issueKey("b", n.B.ID), voters[0].issueKey("entry", message.ChainID{}), ""} {
		wantCode(t, announce(voters[1], key), api.CodeUnauthorized)
	}
	voters[2].told()

	voters[2].kill()
	voters[2].start()
	must(t, announce(voters[2], own))
	voters[1].told("rollback A1: A0 B0")
	keys, err := voters[2].admin.Keys(t.Context())
	if must(t, err); len(keys) != 4 || keys[0].Revoked == nil || keys[1].Revoked != nil {
		t.Errorf("the keys are %+v", keys)
	}
}

func TestACheckThatWaitsIsAnsweredWhenItsBlockComes(t *testing.T) {
	n, v := alone(t)
	coming := n.A.Head().Child(hello)
	real, forgery := checkOf(coming.Message(0), api.CrossUnsafe), checkOf(forged(coming.Message(0)), api.CrossUnsafe)
	real.WaitMS, forgery.WaitMS = 60_000, 60_000
	refused := make(chan struct{}, 100)
	waiting, err := client.New([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience, Observe: func(client.Attempt) { refused <- struct{}{} }})
	must(t, err)
	defer waiting.Close()
	go func() { <-refused; <-refused; n.A.Move(coming) }()
	answers, err := waiting.CheckAll(t.Context(), []api.Check{real, forgery})
	if must(t, err); inWords(answers[0]) != "valid cross-unsafe" || inWords(answers[1]) != "invalid no-such-log" {
		t.Errorf("got %+v", answers)
	}
}

func TestAFlappingChainKeepsNoUnrelatedChainFromSealing(t *testing.T) {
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

func TestSyncStatusDoesNotGoBackWhileANodeIsSlow(t *testing.T) {
	for _, calls := range []chaintest.Calls{"eth_getBlockByHash", chaintest.Everything} {
		t.Run("held="+string(calls), func(t *testing.T) {
			n, v := alone(t)
			a, b, c := grow(n.A, 3), grow(n.B, 3), grow(n.C, 3)
			n.S.Finalize(n.S.Add(post(a[:2]...), post(b[:2]...), post(c[:2]...)))
			n.S.Add(post(a[2]))
			v.shows("finalized", a[1], b[1], c[1])
			v.shows("cross-safe", a[2])
			look := func() {
				var status struct{ SafeTimestamp, FinalizedTimestamp uint64 }
				waitFor(t, "a sync status", func() bool { return v.client.Call(t.Context(), &status, "supervisor_syncStatus") == nil })
				if status.FinalizedTimestamp != a[1].Time || status.SafeTimestamp != b[1].Time {
					t.Errorf("got %+v, and not %d", status, a[1].Time)
				}
			}
			look()
			v.kill()
			v.endpoints[n.A].Hold(calls)
			v.start()
			look()
		})
	}
}
