package stories

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/testnet"
)

// C's node claims to have A's transaction, and passes on A's block. Nothing on A depends on C.
func TestReport_OneChainsNodeChangesNoReportOfAnothersTransaction(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	a1, mirror := n.A.Add(hello), n.A.Serve(t)
	relay := testnet.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		to := v.endpoints[n.C]
		if strings.Contains(string(request), a1.Hash.Hex()) {
			to = mirror
		}
		if reply, err := http.Post(to.URL, "application/json", bytes.NewReader(request)); err == nil {
			defer reply.Body.Close()
			_, _ = io.Copy(w, reply.Body)
		}
	}))
	t.Cleanup(relay.Close)
	v.follows(n.C).RPC = relay.URL
	v.start().shows("cross-unsafe", a1)

	waitFor(t, "C's report", func() bool { _, err := v.client.Transaction(t.Context(), n.C.ID, a1.Hash, 0); return err == nil })
	report, err := v.client.Transaction(t.Context(), n.A.ID, a1.Hash, 0)
	must(t, err)
	if got := *report.Messages[0].Message; got != a1.Message(0) {
		t.Errorf("A's transaction is said to have sent a message of chain %v", got.Identifier.ChainID)
	}
}

// followsTransaction waits until the report of a block's one transaction reads as wanted.
func (v *node) followsTransaction(b *block, want string) {
	v.t.Helper()
	build := func() {}
	if strings.HasPrefix(want, "invalid") {
		build = v.awaitedSourceBuilds(b)
	}
	v.eventually("the transaction of "+b.String(), want, build, func() string {
		report, err := v.client.Transaction(v.t.Context(), b.Chain.ID, b.Hash, 0)
		if err != nil {
			return err.Error()
		}
		text := string(report.Standing)
		if report.Unsearched > 0 {
			text += fmt.Sprintf(", %d unsearched", report.Unsearched)
		}
		for _, m := range report.Messages {
			text += fmt.Sprintf("; %s %s", m.Role, m.Standing)
			if m.Level != 0 {
				text += " " + m.Level.String()
			}
			if m.Waiting != nil {
				text += " until " + string(m.Waiting.For)
			}
			if m.Notice != 0 {
				text += fmt.Sprintf(" by %d", m.Notice)
			}
			if m.AccessList != nil {
				text += " to relay"
			}
		}
		return text
	})
}

// undid checks that a notice's pages name these blocks' transactions, and returns the forgery.
func (v *node) undid(notice uint64, want string) (forgery *api.Forgery) {
	v.t.Helper()
	var names []string
	var cursor *api.UndoneCursor
	for more := true; more; more = cursor != nil {
		var page api.UndonePage
		waitFor(v.t, "a page", func() bool {
			var err error
			page, err = v.client.Undone(v.t.Context(), notice, cursor)
			return err == nil
		})
		if cursor == nil {
			forgery = page.Forgery
		}
		for _, b := range page.Blocks {
			if b.Unavailable > 0 {
				names = append(names, fmt.Sprintf("(%d unavailable)", b.Unavailable))
			}
			for _, hash := range b.Transactions {
				if name := v.chain(b.ChainID).NameOf(api.Block{Number: b.Block.Number, Hash: hash}); !strings.HasSuffix(name, "+") {
					names = append(names, name)
				}
			}
		}
		cursor = page.Next
	}
	if got := strings.Join(names, " "); got != want {
		v.t.Fatalf("notice %d undid %s, and not %s", notice, got, want)
	}
	return forgery
}

func TestReport_ATransactionIsFollowedUntilItIsUndone(t *testing.T) {
	n, v := alone(t)
	source := n.A.Add(hello)
	relay := n.B.Add(consume(source.Message(0)), hello)
	v.followsTransaction(relay, "live; consumed live cross-unsafe until posting; sent live cross-unsafe until posting to relay")
	v.followsTransaction(n.C.Head().Child(hello), "unknown")

	replace(source)
	v.followsTransaction(source, "rolled-back; sent rolled-back by 1")
	const undone = "invalid; consumed rolled-back by 1; sent invalid by 1"
	v.followsTransaction(relay, undone)
	// The chain has rewound, and has built nothing yet. So the invalid block is still the agreed branch's.
	n.B.Move(relay.Parent)
	v.followsTransaction(relay, undone)
	if forgery := v.undid(1, "A1 B1"); forgery != nil {
		t.Errorf("a rollback has the forgery %+v", forgery)
	}
}

func TestReport_ATransactionHasNoLevelThatItsBlockLacks(t *testing.T) {
	n, v := alone(t)
	_, consumer := n.pair()
	v.followsTransaction(consumer, "live; consumed live cross-unsafe until posting")
	sender := n.B.Add(hello)
	v.followsTransaction(sender, "live; sent live cross-unsafe until posting to relay")
	v.endpoints[n.B].Hold(chaintest.Heads)
	v.followsTransaction(sender, "live; sent live until posting to relay")
}

func TestReport_ASearchOutlastsTheRationAndSaysWhatItCouldNotRead(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.A].SpoilTransactions()
	blocks := grow(n.A, 45)
	v.shows("cross-unsafe", blocks...)
	replaceBranch(blocks[0])
	v.told("rollback A1: A0")
	n.A.Forget(blocks[1])
	v.endpoints[n.A].Heal()
	v.followsTransaction(blocks[0], "rolled-back; sent rolled-back by 1")
	v.followsTransaction(blocks[1], "unknown, 1 unsearched")
	var want []string
	for _, b := range slices.Backward(blocks[2:]) {
		want = append(want, b.String())
	}
	v.undid(1, strings.Join(want, " ")+" (1 unavailable) A1")
}

func TestReport_ANoticeNamesTheTransactionThatHeldAForgery(t *testing.T) {
	n, v := alone(t)
	source := n.A.Add(hello)
	forger := n.B.Add(hello, consume(source.Message(0)), consume(forged(source.Message(0))))
	v.followsTransaction(forger, "invalid; sent invalid by 1; consumed live cross-unsafe until posting; consumed invalid")
	if f := v.undid(1, "B1"); f == nil || f.Transaction != forger.Hash || f.LogIndex != 2 {
		t.Errorf("the forgery is %+v", f)
	}
	_, err := v.client.Undone(t.Context(), 2, nil)
	wantCode(t, err, api.CodeRefused)
}

func TestReport_ALargeUndoneBlockGoesOnInTheNextPage(t *testing.T) {
	const transactions = 2500
	n, v := alone(t)
	b := n.A.Head().Child(hello)
	v.endpoints[n.A].Tamper(chaintest.Calls(b.Hash.Hex()), func(reply string) string {
		return strings.Replace(reply, `"transactions":[`, `"transactions":[`+strings.Repeat(`"`+b.Hash.Hex()+`",`, transactions-1), 1)
	})
	v.shows("cross-unsafe", n.A.Move(b))
	replace(b)
	v.told("rollback A1: A0")
	if page, err := v.client.Undone(t.Context(), 1, nil); err == nil && len(page.Blocks[0].Transactions) != 1000 {
		t.Errorf("a page has %d transactions", len(page.Blocks[0].Transactions))
	}
	v.undid(1, strings.TrimSpace(strings.Repeat("A1 ", transactions)))
}

// asksAgainAbout wants retry, or else live, for the transactions of some blocks.
func (v *node) asksAgainAbout(blocks ...*block) {
	v.t.Helper()
	for _, b := range blocks {
		var report api.TransactionReport
		var err error
		waitFor(v.t, "a lookup within the ration", func() bool {
			time.Sleep(200 * time.Millisecond)
			report, err = v.client.Transaction(v.t.Context(), b.Chain.ID, b.Hash, 0)
			return err == nil || !strings.Contains(err.Error(), "ration")
		})
		if refusal, _ := errors.AsType[*api.Error](err); err == nil && report.Standing != api.Live || err != nil && (refusal == nil || refusal.Code != api.CodeRetry) {
			v.t.Errorf("the transaction of %v is in a live block, but is %q, with the error %v", b, report.Standing, err)
		}
	}
}

// A1 is rolled back, and its transaction is included again. A user who is told that it was undone sends it twice.
func TestReport_ATransactionIsNotDeniedByNodesThatLackItsBlock(t *testing.T) {
	const finalized = "live; sent live finalized to relay"
	for name, head := range map[string]func(undone, empty *block) *block{
		"behind":            func(_, empty *block) *block { return empty },
		"on the old branch": func(undone, _ *block) *block { return undone },
		"on a new branch":   func(_, empty *block) *block { return empty.Child().Child().Child() },
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			undone := n.A.Add(hello)
			v.shows("cross-unsafe", undone)
			empty := replace(undone)
			v.followsTransaction(undone, "rolled-back; sent rolled-back by 1")
			again := n.A.Move(empty.ChildRepeating(undone))
			other := n.A.Add(hello)
			posting := n.S.Add(post(empty, again, other))
			v.shows("cross-safe", other)

			v.endpoints[n.A].Lag(head(undone, empty))
			v.asksAgainAbout(undone, other)
			v.endpoints[n.A].Lag(nil)
			n.S.Finalize(posting)
			v.followsTransaction(undone, finalized)
		})
	}
}

// A1 is rolled back, and A's nodes freeze at the agreed head. The transaction is then included again.
func TestReport_ATransactionIsNotDeniedByFrozenNodes(t *testing.T) {
	for name, three := range map[string]bool{"the only one": false, "two replicas of three": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := []*chaintest.Endpoint{v.endpoints[n.A]}
			if three {
				nodes = n.threeNodes(n.A, v)[1:]
			}
			v.follows(n.A).BlockTime = time.Second
			v.start().hears(n.A)
			undone := n.A.Add(hello)
			v.shows("cross-unsafe", undone)
			empty := replace(undone)
			v.followsTransaction(undone, "rolled-back; sent rolled-back by 1")
			v.shows("cross-unsafe", empty)
			for _, e := range nodes {
				e.Lag(empty)
			}
			n.A.Move(empty.ChildRepeating(undone))
			other := n.A.Add(hello)
			waitFor(t, "A to be silent", func() bool { return v.status().Chains[0].Silent })
			v.asksAgainAbout(undone, other)
		})
	}
}

// After the backup, A2 and A3 are finalized, and B1 falls with C1.
func TestReport_ARestoredClusterReportsNoBlockByItsBackupAlone(t *testing.T) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	b1 := n.B.Add(consume(c1.Message(0)))
	n.S.Finalize(n.S.Add(post(a1)))
	v.shows("finalized", a1)
	v.shows("cross-unsafe", b1)
	restore := v.backUp()
	a := grow(n.A, 2)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a[1])
	replace(c1)
	v.shows("invalid", b1)

	restore()
	v.shows("finalized", a1)
	asksAgain := func(what string) func(api.BlockReport, error) {
		return func(report api.BlockReport, err error) {
			if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || refusal.Code != api.CodeRetry {
				t.Errorf("%s is %q, with the error %v", what, report.Standing, err)
			}
		}
	}
	asksAgain("finalized A3, by number,")(v.client.BlockByNumber(t.Context(), n.A.ID, a[1].Number))
	asksAgain("finalized A3")(v.client.BlockByHash(t.Context(), n.A.ID, a[1].Hash))
	asksAgain("invalid B1")(v.client.BlockByHash(t.Context(), n.B.ID, b1.Hash))
	v.endpoints[n.A].Lag(a1)
	asksAgain("finalized A3, which its node lacks,")(v.client.BlockByHash(t.Context(), n.A.ID, a[1].Hash))
	v.endpoints[n.S].Hold(chaintest.Receipts)
	v.confirm()
	asksAgain("finalized A3, while settlement is read,")(v.client.BlockByNumber(t.Context(), n.A.ID, a[1].Number))
}

// The backup has A1 as rolled back. Its transaction was then included again, and the node has since lost that block.
func TestReport_ARestoredClusterDeniesNoTransactionUntilItHasCaughtUp(t *testing.T) {
	n, v := alone(t)
	undone := n.A.Add(hello)
	v.shows("cross-unsafe", undone)
	empty := replace(undone)
	v.shows("cross-unsafe", empty)
	restore := v.backUp()
	again := n.A.Move(empty.ChildRepeating(undone))
	other := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(empty, again, other)))
	v.shows("finalized", other)

	v.endpoints[n.A].Lag(empty)
	restore()
	v.asksAgainAbout(undone, other)
}

// A batch differs from the published block. The chain does not follow it, so it waits for settlement's next block.
func TestReport_ATransactionIsNotDeniedWhileItsPostedBlockWaits(t *testing.T) {
	n, v := alone(t)
	published := n.A.Add(hello)
	v.shows("cross-unsafe", published)
	posted := published.Parent.Child(hello)
	posting := n.S.Add(post(posted))
	v.hasRead(posting)
	v.asksAgainAbout(posted)
}

// B1 fell with C1 in the log that is lost, and C's node is dead, so B1 cannot be judged again. It is then as any block that waits for a source.
func TestReport_ABlockWhoseNoticeARestoreLostHasNoLevelUntilItFallsAgain(t *testing.T) {
	n, v := alone(t)
	c1 := n.C.Add(hello)
	b1 := n.B.Add(hello, consume(c1.Message(0)))
	v.shows("cross-unsafe", b1)
	restore := v.backUp()
	replace(c1)
	v.shows("invalid", b1)
	restore()
	v.endpoints[n.C].Hold(chaintest.Everything)
	v.confirm()
	n.S.Add()
	v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	v.keeps("needs source C1", b1)
	if report, err := v.client.BlockByHash(t.Context(), n.B.ID, b1.Hash); err == nil && report.Level != 0 {
		t.Errorf("B1 is %v", report.Level)
	}
	if got := v.ask(checkOf(b1.Message(0), api.LocalUnsafe)); !strings.HasPrefix(got, "retry") {
		t.Errorf("its log is %s", got)
	}
	v.endpoints[n.C].Heal()
	n.C.Add()
	v.shows("invalid", b1)
}

func TestReport_ATransactionOfAForgottenBlockGetsAnIncompleteAnswer(t *testing.T) {
	n, v := alone(t)
	ask := func(b *block) (report api.TransactionReport) {
		waitFor(t, "a report", func() bool {
			var err error
			report, err = v.client.Transaction(t.Context(), b.Chain.ID, b.Hash, 0)
			return err == nil
		})
		return report
	}
	v.endpoints[n.A].SpoilTransactions()
	forger := n.A.Add(consume(forged(n.B.Add(hello).Message(0))))
	v.shows("invalid", forger)
	replace(forger)
	n.A.Forget(forger)
	if report := ask(forger); report.Standing != api.Unknown || !report.Incomplete {
		t.Errorf("the undone transaction got %+v", report)
	}
	if report := ask(n.B.Head().Child(hello)); report.Incomplete {
		t.Errorf("a pending transaction of a chain that lost nothing got %+v", report)
	}
	waitFor(t, "an incomplete page", func() bool {
		page, _ := v.client.Undone(t.Context(), 1, nil)
		return page.Incomplete
	})
}
