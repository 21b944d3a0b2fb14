package fill

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/test/eventually"
)

// noBackfill ends the backfill at once, so that only lookups fetch.
var noBackfill = logindex.Options{ExpiryWindow: time.Second}

// startHolder starts a validator that has some final blocks on its disk, sealed.
func startHolder(t *testing.T, blocks []sample) node {
	dir := t.TempDir()
	sealedIn(t, dir, blocks)
	holder := startNode(t, dir, logindex.Options{}, new(fakeChain))
	holder.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "its marks count", func() bool { return holder.Progress()[0].Done })
	return holder
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// passing has each of a filler's requests to its peers first pass a function.
func passing(pass func(*http.Request)) func(*Filler) {
	return func(f *Filler) {
		inner := f.transport.Client.Transport
		f.transport.Client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			pass(r)
			return inner.RoundTrip(r)
		})
	}
}

func TestAnEmptyValidatorAnswersFromAPeersPagesPastOneThatIsPaused(t *testing.T) {
	t.Parallel()
	blocks := past()
	onlyPages := passing(func(r *http.Request) {
		if r.URL.Path != pagesPath {
			<-r.Context().Done()
		}
	})
	n := startNodeWith(t, t.TempDir(), noBackfill, new(fakeChain), onlyPages, pausedPeer(t), startHolder(t, blocks).addr)
	n.setFinal(blocks[len(blocks)-1])
	n.finds(t, logindex.Matches, Public, claimsOf(blocks)...)
	late := blocks[3].Claim(40)
	late.Timestamp++
	n.finds(t, logindex.Differs, Digest, late, newSample(chainA, 3, 1, 9).Claim(0),
		blocks[1].Claim(0), blocks[2].Claim(logindex.PageEntries), blocks[3].Claim(2*logindex.PageEntries+5), blocks[3].Claim(1<<32-1))
	if got := n.index.Match(common.Hash{1}, blocks[3].Claim(0)); got != logindex.Missing {
		t.Errorf("the final block was taken for another: %v", got)
	}
}

func TestAPageOfABlockThatIsNotFinalDoesNotMakeItFinal(t *testing.T) {
	t.Parallel()
	holder, s := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), newSample(chainA, 5, 0, 70)
	s.Put(holder.index)
	n := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain), holder.addr)
	eventually.Holds(t, "the page comes", func() bool {
		n.WantLog(s.Hash, s.Claim(40).Position, Public)
		return n.index.Match(s.Hash, s.Claim(40)) == logindex.Matches
	})
	if _, final := n.index.FinalAt(s.Claim(40).Position); final {
		t.Error("the block counts as final")
	}
	if _, _, err := n.readPeersPage(logindex.PageOf(s.Claim(40).Position), public); err == nil {
		t.Error("the peer gave it as the final block")
	}
}

func TestNoChangeToAPeersAnswerGivesAnotherPage(t *testing.T) {
	t.Parallel()
	x, s := manual(t, t.TempDir(), logindex.Options{}), newSample(chainA, 5, 0, 70)
	id := logindex.PageID{BlockID: s.Put(x).ID(), Page: 1}
	holder := &Filler{index: x}
	holder.chains.Store(chainA, &chainFiller{witness: noWitness})
	sound := holder.answerQuestions(appendQuestion(nil, id))
	if p, rest := x.Format.DecodeAnswer(id, sound); p == nil || len(rest) > 0 {
		t.Fatal("the sound answer was refused")
	}
	for at := range sound {
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		for _, reply := range [][]byte{flipped, sound[:at]} {
			if p, _ := x.Format.DecodeAnswer(id, reply); p != nil {
				t.Fatalf("a change at byte %d went unnoticed", at)
			}
		}
	}
	for _, other := range []logindex.PageID{{BlockID: s.ID(), Page: 0}, id.In(common.Hash{1}), {BlockID: logindex.FinalAt(chainA, 6), Page: 1}} {
		if p, _ := x.Format.DecodeAnswer(other, sound); p != nil {
			t.Errorf("it passed for %+v", other)
		}
	}
}

func TestASecondReadingCorrectsAPeersPageAndItsHolder(t *testing.T) {
	t.Parallel()
	holder, s := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), newSample(chainA, 5, 0, 70)
	_ = holder.Share(s.Block, &ethrpc.Logs{Hashes: s.Misread()})
	n := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain), holder.addr)
	eventually.Holds(t, "the wrong page comes", func() bool {
		n.WantLog(s.Hash, s.Claim(0).Position, Public)
		return n.index.Match(s.Hash, s.Claim(0)) == logindex.Differs
	})
	if n.index.Compare(s.Block, s.Misread()) != logindex.Missing || !n.Correct(s.Block, s.LogHashes()) {
		t.Error("only the right reading should differ from the page")
	}
	if n.index.FetchedPageOf(logindex.PageID{BlockID: s.ID(), Page: 0}) != nil {
		t.Error("the wrong page is still believed")
	}
	eventually.Holds(t, "the holder is corrected", func() bool { return holder.index.Match(s.Hash, s.Claim(0)) == logindex.Matches })
}

// The first step fails, and passes both requests on.
func TestAWaitEndsOnceItsLastFetchHasAndNotBefore(t *testing.T) {
	t.Parallel()
	f := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)).Filler
	began, proceed, over := make(chan int), make(chan struct{}), make(chan struct{})
	second := &fairShare[int]{
		filler: f, parallel: 1, limit: 10, pace: pace.New(pace.Unpaced),
		serve: func(id int, _ common.Hash) (pace.Cost, error) { began <- id; <-proceed; return 0, nil },
	}
	first := &fairShare[int]{
		filler: f, parallel: 1, limit: 10, pace: pace.New(pace.Unpaced),
		serve:  func(int, common.Hash) (pace.Cost, error) { return 0, logindex.ErrNotHeld },
		failed: func(id int, account common.Hash, w *Wait) { second.request(id, account, w) },
	}
	w := new(Wait)
	first.request(1, common.Hash{}, w)
	first.request(2, common.Hash{}, w)
	w.Then(time.Now().Add(time.Hour), func() { close(over) })
	for range 2 {
		select {
		case <-began:
		case <-over:
		}
		select {
		case <-over:
			close(proceed)
			t.Fatal("it ended while a fetch was under way")
		default:
			proceed <- struct{}{}
		}
	}
	<-over
}

func TestAWaitForANodeThatHangsEndsAtItsDeadlineAndLaterOnesDoNotBegin(t *testing.T) {
	t.Parallel()
	chain := &fakeChain{blocks: run(chainA, 0, 100, 1), hangsBelow: 90}
	n := startNode(t, t.TempDir(), noBackfill, chain)
	n.setFinal(chain.blocks[99])
	ask := func() *Wait {
		w := new(Wait)
		n.WantFinal(chain.blocks[5].Claim(0).Position, Public.Awaiting(w))
		return w
	}
	var over atomic.Bool
	w := ask()
	if !w.Joined() {
		t.Fatal("it joined no fetch")
	}
	w.Then(time.Now().Add(time.Millisecond), func() { over.Store(true) })
	eventually.Holds(t, "the wait ends", over.Load)
	eventually.Holds(t, "the fetch is no longer joined", func() bool { return !ask().Joined() })
}

func TestThePublicIsRationedOnceANewBlockHasProvedLost(t *testing.T) {
	t.Parallel()
	n, lost := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), newSample(chainA, 5, 0, 1)
	eventually.Holds(t, "the public's lane has it", func() bool {
		n.Want(lost.Chain, lost.Number, lost.Hash)
		l, _ := n.laneFor(lost.ID(), Public)
		return l == n.chain(chainA).lanes[public]
	})
	if l, _ := n.laneFor(lost.ID(), Digest); l != n.chain(chainA).newLane {
		t.Error("a block that consumes from it is rationed too")
	}
}
