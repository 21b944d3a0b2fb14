package raftlog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/peer"
)

// patience only keeps a broken test from hanging.
const patience = 60 * time.Second

// largeBytes makes a checkpoint that is written and sent in several pieces.
const largeBytes = 3 << 20

var lastPort atomic.Int32

// testHost is a loopback address of this process's own, and its ports are below the ephemeral
// range. So nothing else can take a port, or answer on it, while its validator is down.
var testHost = net.IPv4(127, byte(128+os.Getpid()>>16), byte(os.Getpid()>>8), byte(os.Getpid())).String()

func freeAddress(t testing.TB) string {
	for range 1000 {
		address := fmt.Sprintf("%s:%d", testHost, 2000+lastPort.Add(1)%30000)
		if l, err := net.Listen("tcp", address); err == nil {
			must(t, l.Close())
			return address
		}
	}
	t.Fatal("no free port")
	return ""
}

func newVoter(t testing.TB, name string) config.Voter {
	return config.Voter{Name: name, Peer: freeAddress(t)}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func deadline(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	return ctx
}

func until(ctx context.Context, pause time.Duration, done func() bool) error {
	for !done() {
		if !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
	return nil
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	if until(deadline(t), 5*time.Millisecond, done) != nil {
		t.Fatalf("gave up waiting until %s", what)
	}
}

func wantError(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one with %q", err, text)
	}
}

// tape is a machine whose state is the list of its records, each as INDEX:RECORD.
type tape struct {
	mu         sync.Mutex
	index      uint64
	records    []string
	voters     []config.Voter
	restores   int
	restoredAt uint64
}

func (m *tape) Restore(index uint64, checkpoint []byte, electorate Electorate) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if index < m.index {
		return fmt.Errorf("restored to %d after %d", index, m.index)
	}
	m.index, m.records, m.voters = index, strings.Fields(string(checkpoint)), electorate.Voters
	m.restores, m.restoredAt = m.restores+1, index
	return nil
}

func (m *tape) Apply(entries []Entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range entries {
		if m.index++; e.Index != m.index {
			panic(fmt.Sprintf("got entry %d, want %d", e.Index, m.index))
		}
		if e.Electorate != nil {
			m.voters = e.Electorate.Voters
		} else if e.Data != nil {
			m.records = append(m.records, fmt.Sprintf("%d:%s", e.Index, e.Data))
		}
	}
}

func (m *tape) at() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.index
}

func (m *tape) copy() *tape {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &tape{index: m.index, records: slices.Clone(m.records), voters: m.voters, restores: m.restores, restoredAt: m.restoredAt}
}

// checkpoint is padded with spaces to at least size.
func (m *tape) checkpoint(size int) (uint64, []byte) {
	now := m.copy()
	return now.index, append([]byte(strings.Join(now.records, " ")), bytes.Repeat([]byte{' '}, size)...)
}

// node is a validator within the test's process.
type node struct {
	t   testing.TB
	cfg Config
	*Log
	tape *tape
	stop func()
}

func newNode(t testing.TB, own config.Voter, voters []config.Voter) *node {
	n := &node{t: t, stop: func() {}}
	n.cfg = Config{
		Cluster: "test", Name: own.Name, Peer: own.Peer, Voters: voters, Dir: filepath.Join(t.TempDir(), "log"),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("name", own.Name),
	}
	t.Cleanup(func() { n.stop() })
	return n
}

// newCluster returns voters with marked folders, not yet started.
func newCluster(t testing.TB, size int) []*node {
	var voters []config.Voter
	for i := range size {
		voters = append(voters, newVoter(t, fmt.Sprint("v", i)))
	}
	var nodes []*node
	for _, v := range voters {
		n := newNode(t, v, voters)
		must(t, Found(n.cfg))
		nodes = append(nodes, n)
	}
	return nodes
}

func startCluster(t testing.TB, size int) []*node {
	nodes := newCluster(t, size)
	start(nodes...)
	awaitServing(nodes...)
	return nodes
}

// serve opens a log with its peer listener, and follows it.
func serve(cfg Config, m Machine, failed func(error)) (l *Log, stop func(), err error) {
	cfg.Mux = cmp.Or(cfg.Mux, http.NewServeMux())
	if cfg.Transport, err = peer.New(cfg.Cluster, cfg.TLS); err != nil {
		return nil, nil, err
	}
	listener, err := net.Listen("tcp", cfg.Peer)
	if err != nil {
		return nil, nil, err
	}
	cfg.Mesh = peer.NewMesh(cfg.Transport, cfg.Name, cfg.Mux)
	if l, err = Open(cfg); err != nil {
		_ = listener.Close()
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { _ = cfg.Transport.Serve(ctx, listener, cfg.Mux) })
	workers.Go(func() {
		if err := l.Follow(ctx, m); !errors.Is(err, ErrClosed) && ctx.Err() == nil {
			failed(err)
		}
	})
	return l, sync.OnceFunc(func() {
		if err := l.Close(); err != nil {
			failed(err)
		}
		cfg.Mesh.Close()
		cancel()
		workers.Wait()
	}), nil
}

func start(nodes ...*node) {
	for _, n := range nodes {
		n.tape = &tape{}
		l, stop, err := serve(n.cfg, n.tape, func(err error) { n.t.Errorf("%s: %v", n.cfg.Name, err) })
		must(n.t, err)
		n.Log, n.stop = l, stop
	}
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		n.stop()
	}
}

func awaitServing(nodes ...*node) {
	for _, n := range nodes {
		n.t.Helper()
		eventually(n.t, n.cfg.Name+" serves", func() bool { return n.Problem() == "" })
	}
}

// promote makes a reader a voter, once the leader hears it. One that serves may so far only hear the leader.
func (n *node) promote(name string) {
	n.t.Helper()
	var err error
	eventually(n.t, "the leader hears "+name, func() bool {
		err = n.AddVoter(deadline(n.t), name)
		return err == nil || !strings.Contains(err.Error(), "the leader does not hear")
	})
	must(n.t, err)
}

func (n *node) awaitProblem(text string) {
	n.t.Helper()
	eventually(n.t, n.cfg.Name+" says "+text, func() bool { return strings.Contains(n.Problem(), text) })
}

func (n *node) append(records ...string) (index uint64) {
	n.t.Helper()
	for _, record := range records {
		var err error
		index, err = n.Append(deadline(n.t), []byte(record))
		must(n.t, err)
	}
	return index
}

// caughtUp returns the node's state, once it has all that the log held at the call.
func (n *node) caughtUp() *tape {
	n.t.Helper()
	latest, err := n.Latest(deadline(n.t))
	must(n.t, err)
	eventually(n.t, n.cfg.Name+" has caught up", func() bool { now := n.tape.copy(); return now.restores > 0 && now.index >= latest })
	return n.tape.copy()
}

// wantRecords allows for repeats, as Append does.
func wantRecords(want string, nodes ...*node) {
	for _, n := range nodes {
		n.t.Helper()
		var distinct []string
		for _, record := range n.caughtUp().records {
			if _, record, _ = strings.Cut(record, ":"); !slices.Contains(distinct, record) {
				distinct = append(distinct, record)
			}
		}
		if got := strings.Join(distinct, " "); got != want {
			n.t.Fatalf("%s has %q, want %q", n.cfg.Name, got, want)
		}
	}
}

func (n *node) saveCheckpoint(size int) {
	n.t.Helper()
	index, data := n.caughtUp().checkpoint(size)
	must(n.t, n.SaveCheckpoint(index, data))
}

// copyDisk copies a stopped validator's folder. As with a snapshot, nothing shows that it is a copy.
func copyDisk(t testing.TB, dir string) string {
	copied := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	notes.Place{Log: copied}.LogOrigin().Remove()
	return copied
}

// swapDisk replaces a folder by a copy of another, or by nothing.
func swapDisk(t testing.TB, dir, from string) {
	must(t, os.RemoveAll(dir))
	if from != "" {
		must(t, os.CopyFS(dir, os.DirFS(from)))
	}
}

// byRole returns the leader, and the rest.
func byRole(nodes []*node) (leader *node, rest []*node) {
	eventually(nodes[0].t, "one leads", func() bool {
		i := slices.IndexFunc(nodes, func(n *node) bool { return n.Leader() == n.cfg.Name })
		if i >= 0 {
			leader, rest = nodes[i], slices.Delete(slices.Clone(nodes), i, i+1)
		}
		return i >= 0
	})
	return leader, rest
}
