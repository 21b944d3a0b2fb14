package main

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// unreadPipe returns a pipe that is full, or whose reader has gone.
func unreadPipe(t *testing.T, closed bool) *os.File {
	from, to, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { from.Close(); to.Close() })
	if closed {
		must(t, from.Close())
		return to
	}
	must(t, to.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := to.Write(make([]byte, 4<<20)); !os.IsTimeout(err) {
		t.Fatalf("the pipe is not full: %v", err)
	}
	return to
}

func TestNoReaderOfTheLogStopsAValidatorOrAnAgent(t *testing.T) {
	for name, closed := range map[string]bool{"stalled": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, dir, host := newNetwork(t), filepath.Join(t.TempDir(), "cluster"), loopback.Host(t)
			outcome{0, "is ready"}.of(t, n.initArgs(dir, "--voter", host, "--agent", "901="+host)...)
			file, log := provision.ConfigPath(dir, "validator-0"), unreadPipe(t, closed)
			programs := []*process{prepare(nil, "serve", "-c", file), prepare(nil, "agent", "-c", provision.AgentConfigPath(dir, n.a.ID))}
			for _, p := range programs {
				p.Stderr, p.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
				must(t, p.Start())
				t.Cleanup(func() { p.Process.Kill() })
			}
			n.a.KeepFilling(t)
			n.b.KeepFilling(t)
			outcome{0, "Agents: 1 of 1 well"}.eventuallyOf(t, "status", "-c", file)
			outcome{0, ""}.of(t, "halt", "--reason", "a drill", "-c", file)
			outcome{exitAttention, "a drill"}.eventuallyOf(t, "status", "-c", file)
			for _, p := range programs {
				must(t, p.Process.Signal(syscall.SIGTERM))
				if code := p.wait(); code != 0 {
					t.Errorf("%v exited %d", p.Args[1], code)
				}
			}
		})
	}
}

// stuckAtActs is a log that takes no act until it is closed. A validator logs each act as it applies it.
type stuckAtActs chan struct{}

func (s stuckAtActs) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=act") {
		<-s
	}
	return len(line), nil
}

func TestAValidatorIsNotReadyWhileItCannotApplyTheAgreedLog(t *testing.T) {
	t.Parallel()
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	outcome{0, "is ready"}.of(t, n.initArgs(dir, "--voter", loopback.Host(t))...)
	file, log := provision.ConfigPath(dir, "validator-0"), make(stuckAtActs)
	cfg, release := load(t, file), sync.OnceFunc(func() { close(log) })
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { validator.Serve(ctx, cfg, slog.New(slog.NewTextHandler(log, nil))) })
	defer func() { release(); stop(); serving.Wait() }()
	readyzSays := func(words string) {
		t.Helper()
		eventually.Holds(t, "/readyz says "+words, func() bool {
			reply, err := http.Get("http://" + cfg.Listen.RPC + "/readyz")
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			return strings.HasPrefix(string(text), words)
		})
	}
	readyzSays("ready")
	halt := launch(t, "halt", "--reason", "a drill", "-c", file)
	readyzSays("it is stuck in applying the agreed log")
	release()
	readyzSays("ready")
	halt.wait()
}
