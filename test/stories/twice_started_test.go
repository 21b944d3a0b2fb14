package stories

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// Two of three voters seem dead, so both are started at new addresses, on copies of their folders. But they were only paused.
// To each other they are a majority that has slept, while the third is down. So no halt may be acknowledged without them.
func TestMostVotersThatWereStartedAgainElsewhereConfirmNothingWhenTheyWake(t *testing.T) {
	firsts, third, a1 := mostVotersPaused(t)
	n := third.network
	list, seconds := slices.Clone(n.voters), []*node{}
	for k, first := range firsts {
		second := n.configure(first.config.Name)
		list[k], seconds = config.Voter{Name: first.config.Name, Peer: second.config.Listen.Peer}, append(seconds, second)
	}
	for k, second := range seconds {
		must(t, os.CopyFS(second.config.DataDir, os.DirFS(firsts[k].config.DataDir)))
	}
	all := append(seconds, third)
	for _, v := range all {
		v.config.Voters = list
		v.launch()
	}
	waitFor(t, "the refusal", func() bool {
		return slices.ContainsFunc(all, func(v *node) bool { return strings.Contains(v.said.String(), "their first processes may still run at") })
	})
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Second)
	defer stop()
	if _, err := third.admin.Halt(ctx, api.HaltRequest{Reason: "without the first processes"}); err == nil {
		t.Fatal("a halt is acknowledged")
	}

	firsts[1].kill() // The other is no majority.
	third.halt("held by every voter")
	third.pause() // or it would hear of the later history, and stop
	firsts[0].wake()
	firsts[0].neverValid(a1)
}

// mostVotersPaused leaves two voters paused, and the third stopped.
func mostVotersPaused(t *testing.T) (paused []*node, third *node, a1 *block) {
	n, voters := threeVoters(t)
	a1 = n.A.Add(hello)
	for _, v := range voters {
		v.says(a1.Message(0), "valid cross-unsafe")
	}
	for _, v := range voters[:2] {
		v.pause()
	}
	time.Sleep(2 * time.Second) // until their streams have been given up
	voters[2].kill()
	return voters[:2], voters[2], a1
}

// recoverAlone runs `belay recover` for the last of three voters, as the only one.
func (v *node) recoverAlone() (said string, err error) {
	v.config.Voters = v.voters[2:]
	v.writeConfig()
	recovery := exec.Command(os.Args[0])
	recovery.Env = []string{recoverVariable + "=" + v.configPath}
	output, err := recovery.CombinedOutput()
	return string(output), err
}

func TestRecoverGivesUpNoMajorityThatIsOnlyPaused(t *testing.T) {
	paused, third, _ := mostVotersPaused(t)
	if said, err := third.recoverAlone(); err == nil || !strings.Contains(said, "most voters may only be paused") {
		t.Fatalf("it gave %v, and said: %s", err, said)
	}
	killAll(paused...)
	if said, err := third.recoverAlone(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

// The two are gone, but something still listens at their addresses. It looks just like a paused voter.
func TestRecoverSaysWhatToDoAboutAProxyThatHoldsConnectionsOpen(t *testing.T) {
	_, voters := threeVoters(t)
	for _, v := range voters {
		v.status()
	}
	killAll(voters...)
	var proxies []net.Listener
	for _, v := range voters[:2] {
		proxy, err := net.Listen("tcp", v.config.Listen.Peer)
		must(t, err)
		defer proxy.Close()
		proxies = append(proxies, proxy)
	}
	said, err := voters[2].recoverAlone()
	if err == nil || !strings.Contains(said, voters[0].config.Listen.Peer) || !strings.Contains(said, "holds those connections open, stop that or have it refuse them") {
		t.Fatalf("it gave %v, and said: %s", err, said)
	}
	must(t, errors.Join(proxies[0].Close(), proxies[1].Close()))
	if said, err := voters[2].recoverAlone(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

// silence fills a paused validator's queue of connections. Its machine then answers no more, as if it were off.
func (v *node) silence() {
	for {
		conn, err := net.DialTimeout("tcp", v.config.Listen.Peer, 2*time.Second)
		if err != nil {
			return
		}
		_ = conn.(*net.TCPConn).SetLinger(0) // It stays in the queue, and its port is free at once.
		conn.Close()
	}
}

// The operator takes two machines for lost, and `recover` sees just what it would if they were.
func TestMostVotersThatRecoverGaveUpConfirmNothingWhenTheyWake(t *testing.T) {
	paused, third, a1 := mostVotersPaused(t)
	for _, v := range paused {
		v.silence()
	}
	said, err := third.recoverAlone()
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	wantCode(t, third.start().admin.Call(t.Context(), nil, "admin_halt", api.HaltRequest{Reason: "too soon"}), api.CodeRetry)
	third.S.Add(takeoverIn(t, said))
	third.halt("held by the only voter")
	third.pause() // or they would hear of the later history, and stop

	for _, v := range paused {
		v.wake()
	}
	paused[0].neverValid(a1)
}
