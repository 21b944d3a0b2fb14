package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// In these tests chain two goes on while its agent, or one of the agent's calls, is held up.

// agentOfTwo starts an agent for the length of a test. It also serves the Engine API, at port 9659.
func (n *network) agentOfTwo(t *testing.T, engineURL string) *os.Process {
	file := filepath.Join(t.TempDir(), "agent.yaml")
	must(t, os.WriteFile(file, fmt.Appendf(nil, `
chain: 902
node: %s
block_time: 2s
belay: {urls: ["http://%s", "http://%s"]}
engine: {url: %q, jwt_secret_file: %q, plain_geth: true, listen: "%s:9659"}
obey: {inbox: true}
`, n.two.httpURL(), n.validator(1), n.validator(2), engineURL, n.two.secretFile, n.two.host), 0o600))
	cmd := n.program("belay", "agent", "--config", file)
	start(t, cmd)
	n.two.standBehind()
	return cmd.Process
}

// tap returns another way to a URL. Each call is shown to see, and then passed on unchanged.
func tap(t *testing.T, target string, see func(call string)) string {
	forward := httputil.NewSingleHostReverseProxy(sure(url.Parse(target)))
	forward.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		see(string(body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// outlives has chain two make a sound block, and chain one consume from it. Both must stand after wake.
func (n *network) outlives(t *testing.T, wake func()) {
	n.two.guard = nil // Its sequencer turns away from the agent.
	sound := n.seal(n.two, send(n.one, "meanwhile"))
	n.reaches(api.CrossUnsafe, sound.messages[0])
	consumer := n.seal(n.one, consume(sound.messages[0]))
	n.reaches(api.CrossUnsafe, consumer.messages[0])
	wake()
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if n.meanwhile(); n.two.blockAt(hexutil.Uint64(sound.Number)) != sound.Block {
			t.Fatalf("the node has left %v, which was cross-unsafe, for %v", sound.Block, n.two.blockAt("latest"))
		}
	}
	n.reaches(api.CrossUnsafe, consumer.messages[0])
}

// invalidateABlockOfTwo rolls back a block of chain one that chain two has consumed from, and waits for an event.
func (n *network) invalidateABlockOfTwo(happened *atomic.Bool) {
	base, sent := n.seal(n.one), n.seal(n.one, send(n.two, "doomed"))
	n.reaches(api.CrossUnsafe, sent.messages[0])
	n.reaches(api.CrossUnsafe, n.seal(n.two, consume(sent.messages[0])).messages[0])
	n.one.rewind(base.Block)
	n.seal(n.one)
	n.seal(n.one)
	n.until(func() error { return shows(fmt.Sprint(happened.Load()), "true") })
}

func TestAnAgentThatIsHeldUpUndoesNoSoundBlock(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*network, *testing.T){
		"it is paused in mid-rebuild":         (*network).pausedInMidRebuild,
		"its forkchoice is held on the way":   (*network).forkchoiceHeldOnTheWay,
		"it wakes to calls that were dropped": (*network).wakesToAbandonedCalls,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			n.startCluster("--settlement", n.settlement.wsURL(), "--sequencer", n.one.wsURL(), "--sequencer", n.two.wsURL())
			n.meanwhile = every(500*time.Millisecond, func() { n.seal(n.one) })
			story(n, t)
		})
	}
}

func (n *network) pausedInMidRebuild(t *testing.T) {
	var paused atomic.Bool
	var process atomic.Pointer[os.Process]
	started := n.agentOfTwo(t, tap(t, n.two.engineURL(), func(call string) {
		if strings.Contains(call, `"method":"engine_newPayload`) && !paused.Load() {
			paused.Store(process.Load().Signal(syscall.SIGSTOP) == nil)
			time.Sleep(time.Second) // Its threads stop one by one.
		}
	}))
	process.Store(started)
	n.invalidateABlockOfTwo(&paused)
	n.outlives(t, func() { must(t, started.Signal(syscall.SIGCONT)) })
}

func (n *network) forkchoiceHeldOnTheWay(t *testing.T) {
	var imported, held atomic.Bool
	holding, release := context.WithCancel(t.Context())
	defer release()
	n.agentOfTwo(t, tap(t, n.two.engineURL(), func(call string) {
		if strings.Contains(call, `"method":"engine_newPayload`) {
			imported.Store(true)
		} else if strings.Contains(call, `"method":"engine_forkchoiceUpdated`) && imported.Load() {
			time.Sleep(2 * time.Second) // For so long its token holds.
			held.Store(true)
			<-holding.Done()
		}
	}))
	n.invalidateABlockOfTwo(&held)
	n.outlives(t, release)
}

// The sequencer's calls time out, and it is given the node's URL.
func (n *network) wakesToAbandonedCalls(t *testing.T) {
	process := n.agentOfTwo(t, n.two.engineURL())
	sequencer := n.two.dialGuard()
	choose := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		choice := engine.Forkchoice{Head: n.two.blockAt("latest").Hash}
		return sequencer.CallContext(ctx, nil, "engine_forkchoiceUpdatedV3", choice, nil)
	}
	n.seal(n.two)
	n.until(choose)
	must(t, process.Signal(syscall.SIGSTOP))
	for range 5 {
		_ = choose()
	}
	n.outlives(t, func() { must(t, process.Signal(syscall.SIGCONT)) })
}
