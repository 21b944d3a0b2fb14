package logindex

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/eventually"
)

// noBackfill ends the backfill at once, so that only lookups fetch.
var noBackfill = Options{ExpiryWindow: time.Second}

// startHolder starts a validator that has some final blocks on its disk, sealed.
func startHolder(t *testing.T, blocks []sample) node {
	dir := t.TempDir()
	sealedIn(t, dir, blocks)
	holder := startNode(t, dir, Options{}, new(fakeChain))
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
	n.finds(t, Matches, Public, claimsOf(blocks)...)
	late := blocks[3].claim(40)
	late.Timestamp++
	n.finds(t, Differs, Digest, late, newSample(chainA, 3, 1, 9).claim(0),
		blocks[1].claim(0), blocks[2].claim(pageEntries), blocks[3].claim(2*pageEntries+5), blocks[3].claim(1<<32-1))
	if got := n.index.Match(common.Hash{1}, blocks[3].claim(0)); got != Missing {
		t.Errorf("the final block was taken for another: %v", got)
	}
}

func TestAPageOfABlockThatIsNotFinalDoesNotMakeItFinal(t *testing.T) {
	t.Parallel()
	holder, s := startNode(t, t.TempDir(), Options{}, new(fakeChain)), newSample(chainA, 5, 0, 70)
	s.put(holder.index)
	n := startNode(t, t.TempDir(), Options{}, new(fakeChain), holder.addr)
	eventually.Holds(t, "the page comes", func() bool {
		n.WantLog(s.Hash, s.claim(40).Position, Public)
		return n.index.Match(s.Hash, s.claim(40)) == Matches
	})
	if _, final := n.index.FinalAt(s.claim(40).Position); final {
		t.Error("the block counts as final")
	}
	if _, _, err := n.readPeersPage(pageOf(s.claim(40).Position), public); err == nil {
		t.Error("the peer gave it as the final block")
	}
}

func TestNoChangeToAPeersAnswerGivesAnotherPage(t *testing.T) {
	t.Parallel()
	x, s := manual(t, t.TempDir(), Options{}), newSample(chainA, 5, 0, 70)
	id := pageID{s.put(x).id(), 1}
	sound := x.answerQuestions(appendQuestion(nil, id))
	if p, rest := x.format.decodeAnswer(id, sound); p == nil || len(rest) > 0 {
		t.Fatal("the sound answer was refused")
	}
	for at := range sound {
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		for _, reply := range [][]byte{flipped, sound[:at]} {
			if p, _ := x.format.decodeAnswer(id, reply); p != nil {
				t.Fatalf("a change at byte %d went unnoticed", at)
			}
		}
	}
	for _, other := range []pageID{{s.id(), 0}, id.in(common.Hash{1}), {blockID{height: height{chainA, 6}}, 1}} {
		if p, _ := x.format.decodeAnswer(other, sound); p != nil {
			t.Errorf("it passed for %+v", other)
		}
	}
}

func TestASecondReadingCorrectsAPeersPageAndItsHolder(t *testing.T) {
	t.Parallel()
	holder, s := startNode(t, t.TempDir(), Options{}, new(fakeChain)), newSample(chainA, 5, 0, 70)
	_ = holder.Share(s.Block, ethrpc.LogsOf(s.misread()))
	n := startNode(t, t.TempDir(), Options{}, new(fakeChain), holder.addr)
	eventually.Holds(t, "the wrong page comes", func() bool {
		n.WantLog(s.Hash, s.claim(0).Position, Public)
		return n.index.Match(s.Hash, s.claim(0)) == Differs
	})
	if n.index.Compare(s.Block, s.misread()) != Missing || !n.Correct(s.Block, s.logHashes()) {
		t.Error("only the right reading should differ from the page")
	}
	if n.index.fetchedPageOf(pageID{s.id(), 0}) != nil {
		t.Error("the wrong page is still believed")
	}
	eventually.Holds(t, "the holder is corrected", func() bool { return holder.index.Match(s.Hash, s.claim(0)) == Matches })
}

// The first step fails, and passes both requests on.
func TestAWaitEndsOnceItsLastFetchHasAndNotBefore(t *testing.T) {
	t.Parallel()
	f := startNode(t, t.TempDir(), Options{}, new(fakeChain)).Filler
	began, proceed, over := make(chan int), make(chan struct{}), make(chan struct{})
	second := &lane[int]{
		filler: f, parallel: 1, limit: 10, pace: newPace(unpaced),
		serve: func(id int, _ common.Hash) (cost, error) { began <- id; <-proceed; return 0, nil },
	}
	first := &lane[int]{
		filler: f, parallel: 1, limit: 10, pace: newPace(unpaced),
		serve:  func(int, common.Hash) (cost, error) { return 0, errNotHeld },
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
		n.WantFinal(chain.blocks[5].claim(0).Position, Public.Awaiting(w))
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
	n, lost := startNode(t, t.TempDir(), Options{}, new(fakeChain)), newSample(chainA, 5, 0, 1)
	eventually.Holds(t, "the public's lane has it", func() bool {
		n.Want(lost.Chain, lost.Number, lost.Hash)
		l, _ := n.laneFor(lost.id(), Public)
		return l == n.chain(chainA).lanes[public]
	})
	if l, _ := n.laneFor(lost.id(), Digest); l != n.chain(chainA).newLane {
		t.Error("a block that consumes from it is rationed too")
	}
}
