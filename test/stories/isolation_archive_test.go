//go:build floods

package stories

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// An entry point passes on what anonymous users send it. The blocks here have expired, but the asker chooses the executing time.
func TestIsolationOfNodesFromChecksWhoeverAsks(t *testing.T) {
	fromEach(t, attackers, func(t *testing.T, who attacker) {
		const blocks, span = 4000, 5 * time.Second
		old := genesisTime - 3*expiryWindow
		s := newSiege(t, who, func(n *network) {
			n.A = chaintest.New("A", 1, old)
			for range blocks {
				n.A.Add(slices.Repeat([]chaintest.Log{hello}, 200)...)
			}
			n.A.Move(n.A.Head().ChildAt(genesisTime)) // Nothing has expired while any chain could still consume it.
		}, nil)
		s.targets = s.voters[:1]
		s.awaitHistory()
		var requests, replied atomic.Int64
		s.voters[0].endpoints[s.A].Tamper(chaintest.Everything, func(reply string) string { requests.Add(1); replied.Add(int64(len(reply))); return reply })
		time.Sleep(span)
		usual, usualBytes := requests.Swap(0), replied.Swap(0)
		stop := s.attack(1, func(ctx context.Context, v *node) {
			body := forgeries(64, old+10, func() message.Position {
				return message.Position{ChainID: s.A.ID, BlockNumber: 1 + rand.Uint64N(blocks), Timestamp: old}
			})
			asking, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			defer cancel()
			s.once(asking, v, postOf(s.key, body))
			<-asking.Done()
		})
		time.Sleep(span)
		perSecond, mbPerSecond := float64(requests.Load()-usual)/span.Seconds(), float64(replied.Load()-usualBytes)/(1<<20)/span.Seconds()
		stop()
		t.Logf("%.0f kB/s of checks cost the node %.0f more requests and %.1f MiB a second, beside its usual %.0f",
			float64(s.sent.Load())/1e3/span.Seconds(), perSecond, mbPerSecond, float64(usual)/span.Seconds())
		if perSecond > 2*20 || mbPerSecond > 2*8 {
			t.Error("its ration is 20 requests and 8 MiB")
		}
		if perSecond < 5 {
			t.Error("the checks had next to nothing read")
		}
	})
}

// awaitHistory waits until the voters read no more of the past for themselves. That is several times what checks may have read.
func (s *siege) awaitHistory() {
	for _, v := range s.voters {
		v.hasFilled()
	}
}

// besiegeTheArchive begins a siege in which only the archive has A's past.
func besiegeTheArchive(t *testing.T, who attacker) (s *siege, past []*block) {
	store := s3test.Start(t)
	store.Archive.ReadsPerSecond = 250 // so that the store itself is not short of time
	s = newSiege(t, who, func(n *network) { past = grow(n.A, 4*256+10)[:4*256-1] }, func(s *siege) {
		for _, v := range s.voters {
			v.config.Archive, v.config.Tuning.IndexBudgetMB = &store.Archive, 1
		}
	})
	s.awaitHistory()
	for _, v := range s.voters {
		v.stop()
		must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
		v.endpoints[s.A].Tamper(chaintest.Receipts, half) // The nodes have pruned the past.
	}
	s.launchAll()
	s.allReady()
	return s, past
}

// A made-up log index names a new page each time.
func TestIsolationOfASequencersOldChecks(t *testing.T) {
	fromEach(t, attackers, func(t *testing.T, who attacker) {
		s, past := besiegeTheArchive(t, who)
		if who == anotherKey {
			s.key = s.issue("another sequencer", s.C)
		}
		s.attack(16, func(ctx context.Context, v *node) {
			s.once(ctx, v, postOf(s.key, forgeries(20, genesisTime+10, func() message.Position {
				return message.Position{ChainID: s.A.ID, BlockNumber: 1 + rand.Uint64N(1000), LogIndex: rand.Uint32(), Timestamp: genesisTime}
			})))
		})
		time.Sleep(10 * time.Second)
		sent, began := s.sent.Load(), time.Now()
		var took []time.Duration
		for draft := range slices.Chunk(past[100:300], 40) {
			check, due := checkOf(draft[0].Message(0), api.Finalized), time.Now()
			for _, b := range draft[1:] {
				check.Messages = append(check.Messages, b.Message(0))
			}
			for check.WaitMS = 1000; time.Since(due) < 5*time.Second; time.Sleep(20 * time.Millisecond) {
				if answer, _ := s.sequencer.Check(t.Context(), check); answer.Verdict == api.Valid {
					break
				}
			}
			took = append(took, time.Since(due).Round(time.Millisecond))
		}
		slices.Sort(took)
		t.Logf("beside %.1f MB/s to each validator, the honest sequencer's checks of 40 old messages took %v", float64(s.sent.Load()-sent)/3e6/time.Since(began).Seconds(), took)
		if took[len(took)/2] > time.Second {
			t.Error("most took over a second")
		}
	})
}

// Hundreds of reads are under way at once, and the store sends 4 MB for each.
func TestIsolationFromAStoreThatSendsTooMuch(t *testing.T) {
	n, store := newNetwork(struct{ testing.TB }{t}), s3test.Start(t)
	grow(n.A, 300)
	target, _ := url.Parse(store.Archive.Endpoint)
	proxy, much := httputil.NewSingleHostReverseProxy(target), make([]byte, 4<<20)
	var swollen atomic.Int64
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked := r.Header.Get("Range"); asked == "" || strings.HasPrefix(asked, "bytes=0-") {
			proxy.ServeHTTP(w, r)
			return
		}
		swollen.Add(1)
		w.Header().Set("Content-Length", strconv.Itoa(len(much)+1))
		_, _ = w.Write(much)
		time.Sleep(2 * time.Second)
	}))
	defer front.Close()
	archive := store.Archive
	archive.Endpoint = front.URL
	v := n.configure("validator-0")
	v.config.Archive = &archive
	v.start().hasFilled()
	forgetPast(n, []*node{v})
	v.hears(n.A) // Its history is never done, as no node serves the blocks above the archive.
	for range 3 {
		new(siege).once(t.Context(), v, postOf("", forgeries(500, genesisTime+10, func() message.Position {
			return message.Position{ChainID: n.A.ID, BlockNumber: 100, LogIndex: rand.Uint32(), Timestamp: genesisTime}
		})))
		time.Sleep(2 * time.Second)
	}
	_, peakMB := v.usage()
	if t.Logf("%d swollen replies took the validator to %d MB", swollen.Load(), peakMB); swollen.Load() < 500 || peakMB > 1536 {
		t.Error("there were too few, or that is too much")
	}
}
