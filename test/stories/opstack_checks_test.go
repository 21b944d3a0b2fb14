package stories

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// op-reth stops all messages on -320602, so a chain that is not halted altogether must not get it.
func TestOPStackClientsAreToldOfAHaltOnlyIfItCoversTheirChain(t *testing.T) {
	n, v := alone(t, countSeconds)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	op, err := rpc.Dial("http://" + v.config.Listen.RPC)
	must(t, err)
	defer op.Close()
	gives := func(want string, on *chain, blocks ...*block) {
		t.Helper()
		entries := []common.Hash{}
		for _, b := range blocks {
			entries = slices.Concat(entries, message.AccessList(b.Message(0).Claim()))
		}
		got := "null"
		err := op.CallContext(t.Context(), nil, "interop_checkAccessList", entries, "unsafe", api.Executing{ChainID: on.ID, Timestamp: hexutil.Uint64(genesisTime + 5)})
		if failure, ok := errors.AsType[rpc.Error](err); ok {
			got = fmt.Sprint(failure.ErrorCode())
		}
		if got != want {
			t.Errorf("messages of %v on %s give %s, and not %s", blocks, on.Name, got, want)
		}
	}
	gives("null", n.B)
	_, err = v.admin.Halt(t.Context(), api.HaltRequest{Reason: "a story", ChainID: n.A.ID})
	must(t, err)
	gives("-321401", n.B, a1)
	gives("-320602", n.A, c1)
	gives("-320602", n.A)
	gives("null", n.B)
}

func TestOPStackClientIsServed(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 3)
	s1 := n.S.Add(post(a[0]))
	n.S.Finalize(s1)
	b1 := n.B.Add(consume(a[2].Message(0)))
	s2 := n.S.Add(post(a[1]), post(b1))
	v.shows("finalized", a[0])
	v.shows("cross-safe", a[1])
	v.shows("cross-unsafe", b1)

	op, err := rpc.Dial("http://" + v.config.Listen.RPC)
	must(t, err)
	defer op.Close()
	// gives waits for a result that holds some text, or for an error's code.
	gives := func(want, method string, params ...any) {
		t.Helper()
		eventually(t, fmt.Sprint(method, params), want, func() string {
			var result json.RawMessage
			err := op.CallContext(t.Context(), &result, method, params...)
			if failure, ok := errors.AsType[rpc.Error](err); ok {
				return strconv.Itoa(failure.ErrorCode())
			} else if err != nil || !strings.Contains(string(result), want) {
				return fmt.Sprint(string(result), err)
			}
			return want
		})
	}
	check := func(want string, m message.Message, level string) {
		t.Helper()
		for _, method := range []string{"interop_checkAccessList", "supervisor_checkAccessList"} {
			gives(want, method, message.AccessList(m.Claim()), level, checkOf(m, 0).Executing)
		}
	}
	check("null", a[0].Message(0), "finalized")
	check("null", a[1].Message(0), "safe")
	check("null", b1.Message(0), "local-safe")
	check("-321401", b1.Message(0), "safe")
	check("null", a[2].Message(0), "unsafe")
	check("-321401", a[2].Message(0), "local-safe")
	check("-321401", a[2].Foresee(0, hello), "unsafe")
	check("-320600", forged(a[2].Message(0)), "unsafe")
	check("-320501", s1.Message(0), "unsafe")
	gives("-320501", "interop_checkAccessList", message.AccessList(a[0].Message(0).Claim()), "unsafe", map[string]string{"chainID": "9020", "timestamp": "0x6553f200"})
	gives("-32602", "interop_checkAccessList", []common.Hash{{9}}, "unsafe", checkOf(a[0].Message(0), 0).Executing)

	id := func(b *block) string { return fmt.Sprintf(`{"hash":"%s","number":%d`, b.Hash.Hex(), b.Number) }
	ref := func(b *block) string {
		return fmt.Sprintf(`%s,"parentHash":"%s","timestamp":%d}`, id(b), b.Parent.Hash.Hex(), b.Time)
	}
	gives(id(a[2]), "supervisor_localUnsafe", "1")
	gives(`"derived":`+id(b1), "supervisor_localSafe", "2")
	n.S.Pause()
	gives(`"source":`+id(s2.Last())+`},"derived":`+id(a[1]), "supervisor_crossSafe", "1")
	gives(id(a[0]), "supervisor_finalized", "1")
	gives(ref(s1), "supervisor_finalizedL1")
	gives(`"localUnsafe":`+ref(a[2]), "supervisor_syncStatus")

	must(t, v.admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", true))
	gives("true", "admin_getFailsafeEnabled")
	check("-320602", a[0].Message(0), "finalized")
	if err := v.admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", false); !client.IsRefusal(err) {
		t.Errorf("a request that names no halt gives %v", err)
	}
	check("-320602", a[0].Message(0), "finalized")
	v.resumeEveryHalt()
	check("null", a[0].Message(0), "finalized")
}

// Operators use an empty list for a probe.
func TestOPStack_AProbeWithNoEntriesIsValid(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.A.Add(hello))
	executing := map[string]any{"chainID": n.B.ID, "timestamp": "0x6553f200"}
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 0, "method": "interop_checkAccessList", "params": []any{[]string{}, "cross-unsafe", executing}})
	must(t, err)
	response, err := http.Post("http://"+v.config.Listen.RPC, "application/json", strings.NewReader(string(body)))
	must(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if must(t, err); !strings.Contains(string(reply), `"result":null`) {
		t.Errorf("an empty list gives %s", reply)
	}
}

// On -320602, op-reth stops the messages of every chain.
func TestOPStack_OnlyAChainThatIsHaltedAltogetherGetsTheFailsafesCode(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)
	ofA, ofB := message.AccessList(a1.Message(0).Claim()), message.AccessList(b1.Message(0).Claim())
	want := func(code int, what string, entries []common.Hash, on *chain) {
		t.Helper()
		if got := v.opStackCode(entries, on); got != code {
			t.Errorf("%s gives %d, and not %d", what, got, code)
		}
	}
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "only A", ChainID: n.A.ID})
	must(t, err)
	want(api.CodeRetry, "with A halted, a message from A to C", ofA, n.C)
	want(api.CodeRetry, "with A halted, a message from B to a chain that is not named", ofB, nil)
	want(api.CodeHalted, "with A halted, a message from B to A", ofB, n.A)
	want(0, "with A halted, a message from B to C", ofB, n.C)
	v.halt("all")
	want(api.CodeHalted, "with all halted, a message from B to C", ofB, n.C)
	want(api.CodeHalted, "with all halted, a message from B to a chain that is not named", ofB, nil)
}

// Operators use it for a probe.
func TestOPStack_AnEmptyAccessListIsValidUnlessHalted(t *testing.T) {
	n, v := alone(t)
	if got := v.opStackCode(nil, n.B); got != 0 {
		t.Errorf("it gives %d, and is not valid", got)
	}
	v.halt("all")
	if got := v.opStackCode(nil, n.B); got != api.CodeHalted {
		t.Errorf("in a halt it gives %d, and not %d", got, api.CodeHalted)
	}
}

// A probe follows the halts as any check does, and needs a quorum and a known chain as much.
func TestOPStack_AnEmptyAccessListIsNotValidOnAHunch(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	_, err := v.admin.Halt(t.Context(), api.HaltRequest{Reason: "only A", ChainID: n.A.ID})
	must(t, err)
	for on, want := range map[*chain]int{n.A: api.CodeHalted, n.B: 0, nil: api.CodeRetry, n.S: api.CodeUnknownChain} {
		var got int
		waitFor(t, "an answer", func() bool { got = v.opStackCode(nil, on); return got != api.CodeRetry || want == got })
		if got != want {
			t.Errorf("with A halted, a probe gives %d, and not %d", got, want)
		}
	}
	killAll(voters[1:]...)
	if got := v.opStackCode(nil, n.B); got != api.CodeRetry {
		t.Errorf("with no quorum, a probe gives %d", got)
	}
}
