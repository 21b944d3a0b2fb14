package digest

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/fill/filltest"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
)

// startIndex returns an empty index that serves its peers at an address.
func startIndex(t *testing.T, peers ...string) (_ *logindex.Index, _ *fill.Filler, addr string) {
	transport, err := peer.New("test", nil)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	index, filler := filltest.Start(t, fill.Options{Transport: transport, Peers: func() []string { return peers }})
	mux := http.NewServeMux()
	filler.Register(mux)
	go func() { _ = transport.Serve(t.Context(), listener, mux) }()
	return index, filler, listener.Addr().String()
}

// A forged message has the block audited while only a sound page of it is at hand.
func TestAnAuditOfOnePageDoesNotCountForTheWholeBlock(t *testing.T) {
	const spoiled, onAnotherPage = 0, 39
	chain := chaintest.New("A", 1, 1000)
	b := chain.Add(slices.Repeat([]chaintest.Log{chaintest.Emit("hello")}, onAnotherPage+1)...)
	d, _ := digesterAlone(t, nil)
	nodes := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{chain.Serve(t).URL}}, d.Logger)
	t.Cleanup(nodes.Close)
	d.Chains()[0].RPC = nodes

	header, logs, err := d.readAgain(t.Context(), question{Block: b.Block}, "first", 0)
	if err != nil {
		t.Fatal(err)
	}
	misread := slices.Clone(logs.Hashes)
	misread[spoiled][0] ^= 1
	holdersIndex, holder, addr := startIndex(t)
	_ = holder.Share(indexBlock(d.Replica.Load().Chain(0), header), &ethrpc.Logs{Hashes: misread})
	index, filler, _ := startIndex(t, addr)
	filler.AddChain(chain.ID, nodes, nil)
	d.Logs.Index, d.Logs.Filler = index, filler
	t.Cleanup(d.workers.Wait)
	audited := lru.NewBasicLRU[question, time.Time](auditedKept)

	checkAndAudit := func(log uint32, want logindex.Result) {
		claim := b.Message(log).Claim()
		eventually.Holds(t, "the page comes", func() bool {
			filler.WantLog(b.Hash, claim.Position, fill.Public)
			return index.Match(b.Hash, claim) == want
		})
		d.Suspect(chain.ID, b.Block)
		d.auditIfDue(t.Context(), <-d.suspects, &audited)
	}
	checkAndAudit(onAnotherPage, logindex.Matches)
	checkAndAudit(spoiled, logindex.Differs)
	eventually.Holds(t, "the holder is repaired", func() bool {
		return holdersIndex.Match(b.Hash, b.Message(spoiled).Claim()) == logindex.Matches
	})
}
