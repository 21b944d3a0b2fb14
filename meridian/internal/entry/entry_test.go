package entry

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// parrot is a validator with one answer to every check, and one notice.
type parrot struct {
	answer api.Answer
	notice api.Notice
	fell   chan struct{}
	checks atomic.Int64
}

func (p *parrot) Check(api.Check) api.Answer { p.checks.Add(1); return p.answer }
func (p *parrot) Status() api.Status         { return api.Status{} }
func (p *parrot) Node() api.Node             { return api.Node{Ready: true} }

func (p *parrot) Block(chain message.ChainID, block string) api.BlockReport {
	return api.BlockReport{ChainID: chain, Block: api.Block{Hash: common.HexToHash(block)}, Standing: api.Unknown}
}

func (p *parrot) Notices(ctx context.Context, _ hexutil.Uint64) (*rpc.Subscription, error) {
	notifier, _ := rpc.NotifierFromContext(ctx)
	subscription := notifier.CreateSubscription()
	go func() {
		select {
		case <-p.fell:
			_ = notifier.Notify(subscription.ID, p.notice)
		case <-subscription.Err():
		}
	}()
	return subscription, nil
}

func (p *parrot) serve(t *testing.T) string {
	methods := rpc.NewServer()
	if err := methods.RegisterName("belay", p); err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.Handle("POST /", methods)
	mux.Handle("GET /", methods.WebsocketHandler([]string{"*"}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func records[R history.Record](t *testing.T, stream history.Stream, dir string) (found []R) {
	files, err := history.Find(stream, dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		for record, err := range file.Records() {
			if err != nil {
				t.Fatal(err)
			}
			if r, ok := record.(R); ok {
				found = append(found, r)
			}
		}
	}
	return found
}

// start runs a point of one chain, and returns its control address and a way to stop it.
func start(t *testing.T, p *point, chain *feed.Server) (url string, stop func()) {
	node := httptest.NewServer(chain)
	t.Cleanup(node.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p.Chains, p.Dir = []string{node.URL}, t.TempDir()
	if p.history, err = history.Create(p.Dir, "entry-0"); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- p.run(ctx, listener) }()
	return "http://" + listener.Addr().String(), func() {
		cancel()
		if err, closeErr := <-ended, p.history.Close(); err != nil || closeErr != nil {
			t.Fatal(err, closeErr)
		}
	}
}

func onePoint(perSecond float64, validators ...string) *point {
	w := workload.Default()
	w.Network.Chains, w.Duration, w.Checks.PerSecond = 1, time.Second, perSecond
	now := time.Now()
	plan := traffic.NewPlan(w, now)
	shared := &process{plan: plan, hot: newHotBlocks(plan)}
	return &point{Options: Options{Workload: w, Start: now, Validators: validators}, process: shared}
}

func TestEveryCheckAndEveryAttemptIsRecorded(t *testing.T) {
	cutOff := &parrot{answer: api.Answer{Verdict: api.Retry, Reason: api.ReasonNoQuorum}}
	sound := &parrot{answer: api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}}
	p := onePoint(500, cutOff.serve(t), sound.serve(t))
	url, stop := start(t, p, new(feed.Server))
	var counts Counts
	eventually.Holds(t, "the last check's end", func() bool {
		counts, _ = Progress(t.Context(), url)
		return counts.Valid+counts.Unanswered == counts.Offered+counts.Late && time.Since(p.Start) > 2*time.Second
	})
	if err := Burst(t.Context(), url, 0, time.Now()); err == nil {
		t.Error("a burst with a factor of 0 was taken")
	}
	stop()

	var timed, valid, offered int64
	var attempts [2]int64
	for _, check := range records[*history.Check](t, history.Checks, p.Dir) {
		for _, a := range check.Attempts {
			if a.Sent < check.Due || a.Received < a.Sent {
				t.Fatalf("times out of order: %+v", check)
			}
			attempts[a.Validator]++
		}
		if check.Due != 0 {
			timed++
			if slices.ContainsFunc(check.Attempts, func(a history.Attempt) bool { return a.Answer == sound.answer }) {
				valid++
			}
		}
	}
	for _, r := range records[*history.Offered](t, history.Facts, p.Dir) {
		offered += int64(r.Checks)
	}
	if timed == 0 || timed > 500 || timed != counts.Offered+counts.Late || offered != counts.Offered || valid != counts.Valid || valid == 0 {
		t.Errorf("recorded %d checks, %d offered and %d valid; counted %+v", timed, offered, valid, counts)
	}
	if heard := [2]int64{cutOff.checks.Load(), sound.checks.Load()}; attempts != heard {
		t.Errorf("recorded %v attempts, but the validators had %v", attempts, heard)
	}
}

func TestAGeneratorThatFallsBehindShowsInTheRecord(t *testing.T) {
	p := onePoint(100, "http://127.0.0.1:1")
	dir := t.TempDir()
	p.feeds = feed.Follow(t.Context(), p.plan, []string{""})
	p.history, _ = history.Create(dir, "entry-0")
	l, err := newLoad(p)
	if err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	l.lanes[0].offer(l.lanes[0].drawer.draw(time.Now()), now.Add(-1001*time.Millisecond), now)
	l.close()
	if err := p.history.Close(); err != nil {
		t.Fatal(err)
	}
	checks, offered := records[*history.Check](t, history.Checks, dir), records[*history.Offered](t, history.Facts, dir)
	if len(offered) != 0 || len(checks) != 1 || len(checks[0].Attempts) != 0 || checks[0].Done-checks[0].Due < history.MaxLag {
		t.Errorf("offered %v, checks %v; want one check, unanswered and not offered", offered, checks)
	}
}

func TestANoticeFromOneValidatorIsProbedOnAll(t *testing.T) {
	stale := api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}
	doomed := api.Block{Number: 2, Hash: common.Hash{0xd0}}
	fall := api.Fall{ChainID: traffic.ChainID(0), FirstReplaced: &doomed}
	prompt := &parrot{answer: stale, fell: make(chan struct{}), notice: api.Notice{Number: 1, Chains: []api.Fall{fall}}}
	p := onePoint(0, prompt.serve(t), (&parrot{answer: stale}).serve(t))
	chain := new(feed.Server)
	chain.Move(&feed.Block{Block: p.plan.Describe(0, doomed.Number, 0, 3), Hash: doomed.Hash})
	_, stop := start(t, p, chain)
	defer stop()
	reported := func(validator int) bool {
		return slices.ContainsFunc(records[*history.BlockReport](t, history.Polls, p.Dir), func(r *history.BlockReport) bool {
			return r.Validator == validator && r.Report.Block.Hash == doomed.Hash
		})
	}
	eventually.Holds(t, "a sample of the new block", func() bool { return reported(1) })

	close(prompt.fell)
	eventually.Holds(t, "a probe of the validator that pushed nothing", func() bool {
		pushes := records[*history.Notices](t, history.Facts, p.Dir)
		// The workload asks only for cross-unsafe, so local-unsafe marks a probe.
		return len(pushes) > 0 && slices.ContainsFunc(records[*history.Check](t, history.Checks, p.Dir), func(c *history.Check) bool {
			a := c.Attempts[0]
			return c.MinLevel == api.LocalUnsafe && c.Messages[0].Number == doomed.Number &&
				a.Validator == 1 && a.Sent >= pushes[0].Received && a.Answer == stale
		})
	})
}
