package stories

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/testnet"
)

// givesUpBehindAProxy makes an admin's call through a proxy that stalls, and gives it up. The proxy passes it on at deliver.
func (v *node) givesUpBehindAProxy(method string, params ...any) (deliver func()) {
	held := make(chan *http.Request, 1)
	front := testnet.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		onward, _ := http.NewRequest(r.Method, "http://"+v.config.Listen.Admin, bytes.NewReader(body))
		onward.Header = r.Header.Clone()
		select {
		case held <- onward:
		default:
		}
		<-r.Context().Done()
	}))
	v.t.Cleanup(front.Close)
	secret, err := client.ReadSecret(v.config.JWTSecretFile)
	must(v.t, err)
	admin, err := newAdmin([]string{front.URL}, secret)
	must(v.t, err)
	defer admin.Close()
	ctx, cancel := context.WithTimeout(v.t.Context(), time.Second)
	defer cancel()
	if admin.Call(ctx, nil, method, params...) == nil {
		v.t.Fatal("the stalled proxy answered")
	}
	return func() {
		response, err := http.DefaultClient.Do(<-held)
		must(v.t, err)
		must(v.t, response.Body.Close())
	}
}

func TestHalt_ALateFailsafeCallLiftsNoLaterHalt(t *testing.T) {
	withAndWithout(t, "failsafe", func(t *testing.T, failsafe bool) {
		n, v := alone(t)
		a1 := n.A.Add(hello)
		v.shows("cross-unsafe", a1)
		drill := v.halt("a drill")
		method, param := "admin_resume", any(drill)
		if failsafe {
			method, param = "admin_setFailsafeEnabled", false
		}
		deliver := v.givesUpBehindAProxy(method, param)
		v.resume(drill)
		v.halt("an exploit")
		deliver()
		v.says(a1.Message(0), "retry halted")
	})
}

// A token tells the time only in whole seconds.
func TestHalt_ALateFailsafeCallLiftsNoLaterFailsafe(t *testing.T) {
	withAndWithout(t, "within-a-second", func(t *testing.T, quick bool) {
		_, v := alone(t)
		must(t, v.admin.Call(t.Context(), nil, "admin_setFailsafeEnabled", true))
		sent := v.status().Halts[0].At.Truncate(time.Second)
		if !quick {
			sent = sent.Add(-time.Second)
		}
		secret, err := client.ReadSecret(v.config.JWTSecretFile)
		must(t, err)
		reply := setFailsafe(t, v.adminSocketAt(secret, sent), false)
		if len(v.status().Halts) == 0 || !bytes.Contains(reply, []byte("belay resume ")) {
			t.Errorf("the later failsafe was lifted: %s", reply)
		}
	})
}

// The late call's clock is ahead, so its token shows a time after the halt's.
func TestHalt_ALateFailsafeCallWithAFastClockLiftsNoLaterFailsafe(t *testing.T) {
	withAndWithout(t, "two-clocks", func(t *testing.T, two bool) {
		_, v := alone(t)
		secret, err := client.ReadSecret(v.config.JWTSecretFile)
		must(t, err)
		v.status() // It waits for a quorum.
		const ahead = 40 * time.Second
		setter := v.adminSocketAt(secret, time.Now().Add(ahead))
		if two {
			setter = v.adminSocketAt(secret, time.Now())
		}
		time.Sleep(1500 * time.Millisecond)
		late := v.adminSocketAt(secret, time.Now().Add(ahead))
		if reply := setFailsafe(t, setter, true); len(v.status().Halts) == 0 {
			t.Fatalf("the failsafe was not set: %s", reply)
		}
		if reply := setFailsafe(t, late, false); len(v.status().Halts) == 0 {
			t.Errorf("the later failsafe was lifted: %s", reply)
		}
	})
}

// The late call is delayed for as long as its clock is ahead, so its token shows the time at which it arrives.
func TestHalt_ALateFailsafeCallWhoseDelayHidesItsFastClockLiftsNoLaterFailsafe(t *testing.T) {
	_, v := alone(t)
	secret, err := client.ReadSecret(v.config.JWTSecretFile)
	must(t, err)
	v.status() // It waits for a quorum.
	if reply := setFailsafe(t, v.adminSocketAt(secret, time.Now()), true); len(v.status().Halts) == 0 {
		t.Fatalf("the failsafe was not set: %s", reply)
	}
	if reply := setFailsafe(t, v.adminSocketAt(secret, time.Now()), false); len(v.status().Halts) == 0 {
		t.Errorf("the later failsafe was lifted: %s", reply)
	}
}

func setFailsafe(t *testing.T, socket *websocket.Conn, enabled bool) (reply []byte) {
	call := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"admin_setFailsafeEnabled","params":[%v]}`, enabled)
	must(t, socket.Write(t.Context(), websocket.MessageText, call))
	_, reply, err := socket.Read(t.Context())
	must(t, err)
	return reply
}

func TestHalt_AWebSocketClearsOnlyTheFailsafeThatItHasSet(t *testing.T) {
	_, v := alone(t)
	secret, err := client.ReadSecret(v.config.JWTSecretFile)
	must(t, err)
	socket := v.adminSocketAt(secret, time.Now().Add(-10*time.Second))
	set := func(enabled bool, haltsAfter int) {
		t.Helper()
		v.status() // It waits for a quorum.
		reply := setFailsafe(t, socket, enabled)
		if halts := len(v.status().Halts); halts != haltsAfter {
			t.Fatalf("%v got %s, and left %d halts", enabled, reply, halts)
		}
	}
	set(true, 1)
	set(true, 2)
	set(false, 0)
	v.halt("an exploit")
	set(true, 2) // These two may have been sent before that halt.
	set(false, 2)
}
