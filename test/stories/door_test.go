package stories

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

func wantCode(t *testing.T, err error, code int) {
	t.Helper()
	if failure, ok := errors.AsType[*api.Error](err); !ok || failure.Code != code {
		t.Errorf("got %v, and not error %d", err, code)
	}
}

// subscribe asks for every notice, and reads nothing.
func (v *node) subscribe() *websocket.Conn {
	socket, _, err := websocket.Dial(v.t.Context(), "ws://"+v.config.Listen.RPC, nil) //nolint:bodyclose // Dial closes it.
	must(v.t, err)
	v.t.Cleanup(func() { _ = socket.CloseNow() })
	must(v.t, socket.Write(v.t.Context(), websocket.MessageText, []byte(`{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices","0x0"]}`)))
	return socket
}

// stall announces the largest body allowed, and sends one byte of it.
func (v *node) stall() {
	conn, err := net.Dial("tcp", v.config.Listen.RPC)
	must(v.t, err)
	v.t.Cleanup(func() { _ = conn.Close() })
	_, err = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 4194304\r\n\r\n[")
	must(v.t, err)
}

// flood sends forgeries of every kind, each different, and demands that none is valid.
func (v *node) flood(real []*block, batches int) {
	attacker, err := client.New([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience})
	if err != nil {
		v.t.Error(err)
		return
	}
	defer attacker.Close()
	for range batches {
		checks := make([]api.Check, 500)
		for k := range checks {
			m := forged(real[rand.N(len(real))].Message(0))
			switch id := &m.Identifier; k % 4 {
			case 0:
				id.BlockNumber = rand.Uint64()
			case 1:
				id.LogIndex = rand.Uint32()
			case 2:
				id.ChainID = message.ChainIDFromUint64(rand.Uint64())
			}
			checks[k] = checkOf(m, api.LocalUnsafe)
		}
		answers, _ := attacker.CheckAll(v.t.Context(), checks) // Being turned away is fair.
		for _, answer := range answers {
			if answer.Verdict == api.Valid {
				v.t.Error("a forgery is valid")
				return
			}
		}
	}
}

func TestAbuseLeavesHonestAnswersRightAndMemoryBounded(t *testing.T) {
	n := newNetwork(t)
	history := grow(n.A, 200)
	n.A.Forget(history[:100]...) // Forgeries that name these set off fetches that fail.
	v := n.configure("validator-0").start()
	history = append(history, grow(n.A, 2)...)
	v.flood(history, 1)
	before := v.bytesInUse()

	for range 100 {
		v.stall()
		v.subscribe()
	}
	var attackers sync.WaitGroup
	defer attackers.Wait()
	for range 2 {
		attackers.Go(func() { v.flood(history, 40) })
	}
	var notices []string
	for range 5 {
		source, consumer := n.pair()
		v.says(history[150].Message(0), "valid finalized")
		v.says(consumer.Message(0), "valid cross-unsafe")
		replace(source)
		notices = append(notices, fmt.Sprintf("rollback %v: %v B0", source, source.Parent))
		v.told(notices...)
		v.says(source.Message(0), "invalid rolled-back")
		n.B.Move(consumer.Parent)
	}
	attackers.Wait()

	// The stalled bodies alone announced 400 MiB.
	grown := v.bytesInUse() - before
	if t.Logf("memory grew by %d KiB", grown>>10); grown > 32<<20 {
		t.Fail()
	}
}

func TestAnOPStackClientIsServed(t *testing.T) {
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
	gives(`"source":`+id(s2)+`},"derived":`+id(a[1]), "supervisor_crossSafe", "1")
	gives(id(a[0]), "supervisor_finalized", "1")
	gives(ref(s1), "supervisor_finalizedL1")
	gives(`"localUnsafe":`+ref(a[2]), "supervisor_syncStatus")

	must(t, v.admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", true))
	gives("true", "admin_getFailsafeEnabled")
	check("-320602", a[0].Message(0), "finalized")
	must(t, v.admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", false))
	check("null", a[0].Message(0), "finalized")
}
