package stories

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestAccess_ARevocationThatWasHedgedDoesNotEndTheNextKeyOfThatName(t *testing.T) {
	n, voters := threeVoters(t)
	sleeper, awake := follower(voters)
	admin := adminOf(sleeper, awake[0], awake[1])
	awake[0].issueKey("sequencer", n.A.ID)
	sleeper.pause()
	must(t, admin.RevokeKey(t.Context(), api.KeyRequest{Name: "sequencer"}))
	awake[0].issueKey("sequencer", n.A.ID)
	sleeper.wakeAndSettle()
	keys, err := awake[0].admin.Keys(t.Context())
	if must(t, err); keys[1].Revoked != nil {
		t.Fatal("the key that was issued after the revocation has been revoked")
	}
}

// A key is stolen, and the thief takes all the subscriptions that it can. The operator issues another under the same name.
func TestAccess_ARevokedKeyHoldsNothingOfItsSuccessors(t *testing.T) {
	n, v := alone(t)
	issue := func() string {
		key, err := v.admin.IssueKey(t.Context(), api.KeyRequest{Name: "sequencer", ChainID: n.A.ID})
		must(t, err)
		return key.Key
	}
	var sockets []*websocket.Conn
	subscribes := func(key string) bool {
		const call = `{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices","0x0"]}`
		options := &websocket.DialOptions{HTTPHeader: http.Header{"Authorization": {"Bearer " + key}}}
		socket, _, err := websocket.Dial(t.Context(), "ws://"+v.config.Listen.RPC, options) //nolint:bodyclose // Dial closes it.
		must(t, err)
		t.Cleanup(func() { _ = socket.CloseNow() })
		sockets = append(sockets, socket)
		must(t, socket.Write(t.Context(), websocket.MessageText, []byte("["+strings.Repeat(call+",", 7)+call+"]")))
		_, reply, err := socket.Read(t.Context())
		must(t, err)
		return bytes.Contains(reply, []byte(`"result"`))
	}
	for stolen := issue(); len(sockets) < 2000 && subscribes(stolen); {
	}
	thiefs := sockets
	must(t, v.admin.RevokeKey(t.Context(), api.KeyRequest{Name: "sequencer"}))
	if !subscribes(issue()) {
		t.Fatalf("the new key cannot subscribe to notices: %d sockets of the revoked one still hold its share", len(thiefs))
	}
	closing, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, socket := range thiefs {
		if _, _, err := socket.Read(closing); err == nil || closing.Err() != nil {
			t.Fatal("a socket of the revoked key is still open")
		}
	}
}

func TestAccess_AKeyHoldsOnEveryValidatorUntilItIsRevoked(t *testing.T) {
	n, voters := threeVoters(t)
	source, consumer := n.pair()
	voters[0].shows("cross-unsafe", consumer)
	announce := func(v *node, key string) error {
		return v.withKey(key).AnnounceRewind(t.Context(), n.A.ID, source.Block, source.End())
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
