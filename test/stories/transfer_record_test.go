package stories

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// deliveriesOf waits until the deliveries of a block's messages read as wanted, such as "[B1 C1] []".
func (v *node) deliveriesOf(source *block, want string) {
	v.t.Helper()
	eventually(v.t, "the deliveries of "+source.String(), want, func() string {
		report, err := v.client.Transaction(v.t.Context(), source.Chain.ID, source.Hash, 0)
		if err != nil {
			return err.Error()
		}
		return v.deliveriesIn(report)
	})
}

func (v *node) deliveriesIn(report api.TransactionReport) string {
	var words []string
	for _, m := range report.Messages {
		var names []string
		for _, d := range m.Deliveries {
			if names = append(names, v.chain(d.ChainID).NameOf(d.Block)); d.Transaction != d.Block.Hash {
				v.t.Errorf("the delivery in %v has the transaction %v", d.Block, d.Transaction)
			}
		}
		words = append(words, fmt.Sprint(names))
	}
	for _, id := range report.UnsearchedChains {
		words = append(words, "but for "+v.chain(id).Name)
	}
	if report.Standing == api.Live && report.Incomplete != (len(report.UnsearchedChains) > 0) {
		v.t.Errorf("incomplete is %v, and the unsearched chains are %v", report.Incomplete, report.UnsearchedChains)
	}
	return strings.Join(words, " ")
}

// hasSaved reports whether a validator has written a block's transactions.
func (v *node) hasSaved(b *block) bool {
	paths, _ := filepath.Glob(filepath.Join(v.config.TransfersDir(), "[bsu]*.db"))
	return slices.ContainsFunc(paths, func(path string) bool {
		text, _ := os.ReadFile(path)
		// A block's key ends with its number and its hash.
		return strings.Contains(string(text), string([]byte{0, byte(b.Number)})+string(b.Hash[:]))
	})
}

// saved waits until one of some validators has written the transactions of each of some blocks.
func saved(validators []*node, blocks ...*block) {
	for _, b := range blocks {
		waitFor(validators[0].t, "the record of "+b.String(), func() bool {
			return slices.ContainsFunc(validators, func(v *node) bool { return v.hasSaved(b) })
		})
	}
}

// drop rolls blocks back, and makes their nodes forget them at once.
func drop(blocks ...*block) {
	for _, b := range blocks {
		replace(b)
		b.Chain.Forget(b)
	}
}

func TestTransfer_DeliveriesAreListedEverywhereWhileTheyStand(t *testing.T) {
	n, voters := threeVoters(t)
	source := n.A.Add(hello, emit("again"))
	voters[0].deliveriesOf(source, "[] []")
	onB, onC := n.B.Add(hello, consume(source.Message(0))), n.C.Add(consume(source.Message(0)), consume(source.Message(1)))
	for _, v := range voters {
		v.shows("cross-unsafe", onB, onC)
		report, err := v.client.Transaction(t.Context(), n.A.ID, source.Hash, 0)
		if got := v.deliveriesIn(report); err == nil && !report.Incomplete && got != "[B1 C1] [C1]" {
			t.Errorf("%s calls %s complete", v.config.Name, got)
		}
		v.deliveriesOf(source, "[B1 C1] [C1]")
	}
	drop(onC)
	voters[0].deliveriesOf(source, "[B1] []")
	n.C.Add(consume(source.Message(1)))
	voters[1].shows("invalid", n.B.Add(consume(source.Message(1)), consume(forged(source.Message(0)))))
	n.S.Finalize(n.S.Add(post(source), post(onB)))
	for _, v := range voters {
		v.deliveriesOf(source, "[B1] [C2]")
	}
	voters[0].kill()
	voters[1].deliveriesOf(source, "[B1] [C2]")
}

func TestTransfer_UndoneTransactionsOutliveTheirNodesAndRestarts(t *testing.T) {
	n, voters := threeVoters(t)
	source := n.A.Add(hello)
	relay := n.B.Add(consume(source.Message(0)), hello)
	voters[0].shows("cross-unsafe", relay)
	saved(voters, source, relay)
	drop(source)
	voters[0].shows("invalid", relay)
	drop(relay)
	knowsAll := func(v *node) {
		v.followsTransaction(source, "rolled-back; sent rolled-back by 1")
		v.followsTransaction(relay, "invalid; consumed rolled-back by 1; sent invalid by 1")
		v.undid(1, "A1 B1")
	}
	for _, v := range voters {
		knowsAll(v)
	}
	for _, v := range voters {
		v.stop()
	}
	start(voters...)
	knowsAll(voters[2])
	report, err := voters[2].client.AwaitTransaction(t.Context(), n.B.ID, relay.Hash, api.Finalized)
	must(t, err)
	if *report.Messages[0].Message != source.Message(0) || *report.Messages[1].Message != relay.Message(1) || report.Incomplete {
		t.Errorf("the report is %+v", report)
	}
	knowsAll(n.configure("reader-0").start())
}

func TestTransfer_AForgeryInALargeBlockIsNamedAfterItsNodeDropsIt(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	logs := append(slices.Repeat([]chaintest.Log{hello}, 2100), consume(forged(n.A.Add(hello).Message(0))))
	forger := n.B.Add(logs...)
	voters[0].shows("invalid", forger)
	saved(voters, forger)
	drop(forger)
	for _, v := range voters {
		report, err := v.client.AwaitTransaction(t.Context(), n.B.ID, forger.Hash, api.Finalized)
		must(t, err)
		if !report.Incomplete || report.Logs != 2101 || report.Messages[0].Notice != 1 || report.Messages[0].Message != nil {
			t.Errorf("%s has %d logs, and incomplete is %v", v.config.Name, report.Logs, report.Incomplete)
		}
		if f := v.undid(1, "B1"); f == nil || f.Transaction != forger.Hash || f.LogIndex != 2100 {
			t.Errorf("the forgery is %+v", f)
		}
	}
}

func TestTransfer_ANewValidatorCopiesOldDeliveriesOrSaysThatItLacksThem(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
	source, consumer := n.pair()
	later := grow(n.B, 3)
	n.S.Finalize(n.S.Add(post(source), post(consumer), post(later...)))
	v.shows("finalized", later...)
	v.deliveriesOf(source, "[B1]")
	reader := n.configure("reader-0").start()
	reader.deliveriesOf(source, "[B1]")
	reader.stop()

	v.stop()
	must(t, os.RemoveAll(v.config.TransfersDir()))
	v.start().deliveriesOf(source, "[] but for A but for B")
	reader.start()
	v.deliveriesOf(source, "[B1]")
}

func TestTransfer_ADamagedRecordIsReadAgainFromTheNodes(t *testing.T) {
	n, v := alone(t)
	source, _ := n.pair()
	v.deliveriesOf(source, "[B1]")
	v.stop()
	paths, _ := filepath.Glob(filepath.Join(v.config.TransfersDir(), "*"))
	if len(paths) == 0 {
		t.Fatal("there is no record")
	}
	for _, path := range paths {
		must(t, os.Truncate(path, 2*int64(os.Getpagesize())))
	}
	v.start().logs("some of the record of transfers is lost")
	v.deliveriesOf(source, "[B1]")
}

func TestTransfer_AnUnreadBlockMakesTheAnswerIncomplete(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	source, _ := n.pair()
	v.deliveriesOf(source, "[] but for B")
	v.endpoints[n.B].Heal()
	v.deliveriesOf(source, "[B1]")
}

func TestTransfer_OneNodeOfThreeCannotPutATransactionInTheRecord(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	n.threeNodes(n.A, v)[1].Tamper("eth_getBlockByHash", func(reply string) string {
		return strings.Replace(reply, `"transactions":[`, `"transactions":["`+n.A.Head().Hash.Hex()+`",`, 1)
	})
	blocks := grow(n.A, 6)
	v.start().shows("cross-unsafe", blocks...)
	saved([]*node{v}, blocks...)
	replaceBranch(blocks[0])
	n.A.Forget(blocks...)
	v.told("rollback A1: A0")
	v.undid(1, "A6 A5 A4 A3 A2 A1")
}

func TestTransfer_OneThrottledNodeOfThreeDoesNotStopTheRecord(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	saysSlowDown(n.threeNodes(n.A, v)[1])
	v.start().shows("cross-unsafe", n.A.Add(hello))
	blocks := grow(n.A, 3)
	v.shows("cross-unsafe", blocks...)
	saved([]*node{v}, blocks...)
	replaceBranch(blocks[0])
	n.A.Forget(blocks...)
	v.told("rollback A2: A1")
	v.undid(1, "A4 A3 A2")
}

func TestTransfer_AWaitEndsAtItsLevel(t *testing.T) {
	n, v := alone(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	deposit := n.A.Head().Child() // Like a payment in ether, it has no log.
	var report api.TransactionReport
	ask := func(options api.TransactionOptions) error {
		report = api.TransactionReport{}
		return v.client.Call(ctx, &report, "belay_transaction", n.A.ID, deposit.Hash, options)
	}
	var began time.Time
	waitFor(t, "the longest wait to run out", func() bool {
		began = time.Now()
		return ask(api.TransactionOptions{WaitMS: 1 << 40}) == nil
	})
	if report.Standing != api.Unknown || time.Since(began) < 2*time.Second {
		t.Fatalf("after %v, a pending transaction is %s", time.Since(began), report.Standing)
	}
	count(v.endpoints[n.A], "eth_getTransactionReceipt")
	waitFor(t, "one call, made before the block, to see it cross-safe", func() bool {
		deposit = n.A.Head().Child()
		answered, lookups := make(chan error, 1), v.endpoints[n.A].Faulted()
		go func() { answered <- ask(api.TransactionOptions{MinLevel: api.CrossSafe, WaitMS: 3000}) }()
		waitFor(t, "a lookup", func() bool { return v.endpoints[n.A].Faulted() > lookups || len(answered) > 0 })
		n.S.Add(post(n.A.Move(deposit)))
		return <-answered == nil && report.Settles(api.CrossSafe)
	})
	go n.S.Finalize(n.S.Head())
	if report, err := v.client.AwaitTransaction(ctx, n.A.ID, deposit.Hash, api.Finalized); err != nil || report.Block.Level != api.Finalized {
		t.Errorf("the client's wait ended with %+v and %v", report, err)
	}
	err := v.client.Call(ctx, nil, "belay_transaction", n.A.ID, deposit.Hash, map[string]string{"level": "finalized"})
	wantCode(t, err, api.CodeMalformed)
}

func TestTransfer_AnUndoneTransactionOutlastsTheAgreedStatesMemory(t *testing.T) {
	n, v := alone(heavy(t))
	forger := n.A.Add(hello, consume(forged(n.B.Add(hello).Message(0))))
	v.followsTransaction(forger, "invalid; sent invalid by 1; consumed invalid")
	saved([]*node{v}, forger)
	drop(forger)
	v.followsTransaction(forger, "invalid; sent invalid by 1; consumed invalid")
	n.S.Add(post(n.A.Head().Parent))
	v.finalizesInLots(2400)
	v.shows("unknown", forger)
	v.followsTransaction(forger, "invalid; sent invalid by 1; consumed invalid")
	if f := v.undid(1, "A1"); f == nil || f.LogIndex != 1 {
		t.Errorf("the forgery is %+v", f)
	}
}
