package fill

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/indextest"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/fakeclock"
)

// The model runs whole indexes and fillers on a fake clock, with real files. No node serves a block twice, and there
// is no archive. So a log that leaves its last disk is lost, and a seed's faults must never bring that about.

var modelSeeds = flag.Uint64("seeds", 8, "how many seeds the model of last copies plays")

const (
	modelVoters, modelSteps = 3, 30
	// Each chain begins with modelSegments, an hour apart. The window is a little shorter.
	modelSegments, modelWindow = 4, 210 * time.Minute
	modelHistoryBytes          = 2 * modelSegments * slowSegmentBytes
	modelRoundTrip             = 20 * time.Millisecond
)

var modelChains = []message.ChainID{chainA, chainB}

type model struct {
	t      *testing.T
	draw   *rand.Rand
	voters []*modelVoter
	// maxDiskBytes is too little for the history in every other seed, so each segment is down to its last copy.
	maxDiskBytes int64
	// final has each chain's final blocks, and stored those that have been seen on a disk.
	final  map[message.ChainID][]sample
	stored map[logindex.BlockID]bool
	// hidden has the place to which each unreadable file or folder has been moved.
	hidden map[string]string

	mu       sync.Mutex // guards the rest, and what the voters' goroutines read of each modelVoter
	unserved map[message.ChainID]bool
	fallen   map[message.ChainID][]api.Block
}

type modelVoter struct {
	name, dir string
	stop      func()
	*Filler

	mux *http.ServeMux // nil while it is stopped
	// isUninformed is set while it has yet to hear that it votes. isCutOff and failsToSync are faults.
	isUninformed, isCutOff, failsToSync bool
}

func TestNoFaultLosesAnUnexpiredLog(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				m := newModel(t, seed)
				defer m.stopAll()
				for range modelSteps {
					t.Log(m.fault())
					time.Sleep(time.Duration(1+m.draw.IntN(7)) * time.Second)
					m.expectOnSomeDisk()
				}
				m.restartUnable(m.voters[m.draw.IntN(modelVoters)], chainA)
				time.Sleep(logindex.PruneInterval)
				m.heal()
				m.expectServed()
			})
		})
	}
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{
		t: t, draw: rand.New(rand.NewPCG(seed, 0)), final: map[message.ChainID][]sample{}, stored: map[logindex.BlockID]bool{},
		hidden: map[string]string{}, unserved: map[message.ChainID]bool{}, fallen: map[message.ChainID][]api.Block{},
	}
	m.maxDiskBytes = []int64{modelHistoryBytes * 2 / 3, modelHistoryBytes * 2}[seed%2]
	var all []sample
	for _, chain := range modelChains {
		all = append(all, m.extend(chain, modelSegments*logindex.SegmentHeights+1)...)
	}
	first := t.TempDir()
	sealedIn(t, first, all)
	for _, named := range among(modelVoters, 0) {
		v := &modelVoter{name: named.Name, dir: t.TempDir(), isUninformed: m.draw.IntN(3) == 0}
		m.must(os.CopyFS(v.dir, os.DirFS(first)))
		m.voters = append(m.voters, v)
	}
	m.expectOnSomeDisk()
	for _, v := range m.voters {
		m.start(v)
	}
	return m
}

func (m *model) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

// extend makes a chain's next final blocks. Every other one has no logs.
func (m *model) extend(chain message.ChainID, count int) []sample {
	from := len(m.final[chain])
	blocks := run(chain, uint64(from), uint64(from+count), 0)
	for k := range blocks {
		blocks[k].Time, blocks[k].Logs = 1000+15*blocks[k].Number, (from+k)%2
	}
	m.final[chain] = append(m.final[chain], blocks...)
	return blocks
}

func (m *model) head(chain message.ChainID) sample { return m.final[chain][len(m.final[chain])-1] }

// start draws a voter's budget and the size of its disk.
func (m *model) start(v *modelVoter) {
	o := logindex.Options{
		BudgetBytes: 1 + m.draw.Int64N(modelHistoryBytes), CapacityBytes: 1 + m.draw.Int64N(m.maxDiskBytes),
		MemoryBytes: 1 << 17, ExpiryWindow: modelWindow, Logger: indextest.Quiet,
		Voters: func() []logindex.Voter { return m.votersSeenBy(v) },
		Unserved: func(chain message.ChainID) (is bool) {
			m.locked(func() { is = m.unserved[chain] })
			return is
		},
		Fallen: func(chain message.ChainID) (blocks iter.Seq[api.Block]) {
			m.locked(func() { blocks = slices.Values(m.fallen[chain]) })
			return blocks
		},
		SyncPath: func(string) (err error) {
			m.locked(func() {
				if v.failsToSync {
					err = os.ErrInvalid
				}
			})
			return err
		},
	}
	x, transport := logindex.NewIndex(v.dir, o), &peer.Transport{Client: &http.Client{Transport: modelLink{m, v}}}
	v.Filler = New(Options{Index: x, Transport: transport, Peers: func() []string { return m.peersOf(v) }})
	for _, chain := range modelChains {
		v.AddChain(chain, prunedChain{}, nil)
	}
	m.tellHeads(v)
	mux := http.NewServeMux()
	v.Register(mux)
	stopIndex, stopFiller := background.Start(x.Run), background.Start(v.Run)
	m.locked(func() { v.mux = mux })
	v.stop = func() {
		m.locked(func() { v.mux = nil })
		stopFiller()
		time.Sleep(proofTimeout) // Its handlers end.
		stopIndex()
	}
}

func (m *model) stopAll() {
	for _, v := range m.voters {
		v.stop()
	}
	time.Sleep(time.Minute)
}

func (m *model) tellHeads(v *modelVoter) {
	heads := []sample{m.head(chainA), m.head(chainB)}
	if heads[1].Time < heads[0].Time {
		slices.Reverse(heads)
	}
	for _, head := range heads {
		v.SetFinal(head.Chain, head.Header().Block(), head.Time)
	}
}

func (m *model) votersSeenBy(self *modelVoter) (voters []logindex.Voter) {
	m.locked(func() {
		for _, v := range m.voters {
			if v != self || !v.isUninformed {
				voters = append(voters, logindex.Voter{Name: v.name, Peer: v.name, Self: v == self})
			}
		}
	})
	return voters
}

func (m *model) peersOf(self *modelVoter) (peers []string) {
	for _, v := range m.voters {
		if m.reach(self, v.name) != nil {
			peers = append(peers, v.name)
		}
	}
	return peers
}

// reach returns nil unless one voter can call another.
func (m *model) reach(from *modelVoter, name string) (mux *http.ServeMux) {
	m.locked(func() {
		for _, v := range m.voters {
			if v.name == name && v != from && !v.isCutOff && !from.isCutOff {
				mux = v.mux
			}
		}
	})
	return mux
}

// modelLink carries one voter's requests. A reply is out of date by the time that it arrives.
type modelLink struct {
	*model
	from *modelVoter
}

func (l modelLink) RoundTrip(r *http.Request) (*http.Response, error) {
	mux, reply := l.reach(l.from, r.URL.Host), httptest.NewRecorder()
	if mux != nil {
		mux.ServeHTTP(reply, r.Clone(r.Context()))
	}
	if !sleep.For(r.Context(), modelRoundTrip) || mux == nil {
		return nil, os.ErrDeadlineExceeded
	}
	return reply.Result(), nil
}

// prunedChain is nodes that have nothing.
type prunedChain struct{}

func (prunedChain) Header(context.Context, common.Hash) (ethrpc.Header, error) {
	return ethrpc.Header{}, ethrpc.ErrNotFound
}

func (prunedChain) FinalHeader(context.Context, uint64, api.Block) (ethrpc.Header, error) {
	return ethrpc.Header{}, ethrpc.ErrNotFound
}

func (prunedChain) Ancestors(context.Context, ethrpc.Header, int) ([]ethrpc.Header, error) {
	return nil, ethrpc.ErrNotFound
}

func (prunedChain) Logs(context.Context, ethrpc.Header) (*ethrpc.Logs, error) {
	return nil, ethrpc.ErrNotFound
}

// fault draws one event, and says what it was.
func (m *model) fault() string {
	v, chain := m.voters[m.draw.IntN(modelVoters)], modelChains[m.draw.IntN(len(modelChains))]
	toggle := func(what string, fault *bool) string {
		m.locked(func() { *fault = !*fault && m.draw.IntN(2) == 0 })
		return fmt.Sprint(v.name, " ", what, ": ", *fault)
	}
	switch m.draw.IntN(12) {
	case 0, 1:
		v.stop()
		m.start(v)
		return v.name + " restarts, with another budget and disk"
	case 2:
		m.locked(func() { m.unserved[chain] = !m.unserved[chain] })
		return fmt.Sprint("the nodes of ", chain, " go or return")
	case 3:
		m.rollBack(chain)
		return fmt.Sprint(chain, " drops a block")
	case 4, 5:
		m.finalize(1 + m.draw.IntN(60))
		return "the chains go on"
	case 6:
		return toggle("is cut off", &v.isCutOff)
	case 7:
		return toggle("fails to sync", &v.failsToSync)
	case 8:
		m.locked(func() { v.isUninformed = !v.isUninformed })
		return v.name + " forgets or hears that it votes"
	case 9, 10:
		m.restartUnable(v, chain)
		return fmt.Sprint(v.name, " restarts, and cannot open some files of ", chain)
	default:
		m.unhideAll()
		return "every file can be opened"
	}
}

func (m *model) rollBack(chain message.ChainID) {
	s := newSample(chain, m.head(chain).Number+1, 1, 1)
	s.Time = m.head(chain).Time + 15
	m.locked(func() { m.fallen[chain] = []api.Block{s.Header().Block()} })
	s.Put(m.voters[0].index)
}

func (m *model) finalize(count int) {
	for _, chain := range modelChains {
		m.locked(func() { m.fallen[chain] = nil })
		for _, s := range m.extend(chain, count) {
			for _, v := range m.voters {
				s.Put(v.index)
			}
		}
	}
	for _, v := range m.voters {
		m.tellHeads(v)
	}
}

// restartUnable restarts a voter, which then fails to open a chain's folder, or else some of its files.
func (m *model) restartUnable(v *modelVoter, chain message.ChainID) {
	v.stop()
	defer m.start(v)
	wholeFolder, suffix := m.draw.IntN(4) == 0, []string{logindex.PagesSuffix, logindex.RecordsSuffix}[m.draw.IntN(2)]
	paths := []string{filepath.Dir(v.index.Disk.Path(logindex.SegmentOf(chain, 0)))}
	if !wholeFolder {
		paths = nil
		for n := uint64(0); n <= m.head(chain).Number; n += logindex.SegmentHeights {
			if m.draw.IntN(2) == 0 {
				paths = append(paths, v.index.Disk.Path(logindex.SegmentOf(chain, n))+suffix)
			}
		}
	}
	m.unhideAll()
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			m.hidden[path] = indextest.Hide(m.t, path)
		}
	}
}

func (m *model) unhideAll() {
	synctest.Wait()
	for path, place := range m.hidden {
		indextest.Unhide(m.t, path, place)
	}
	clear(m.hidden)
}

func (m *model) unexpired() (blocks []sample) {
	now := min(m.head(chainA).Time, m.head(chainB).Time)
	for _, chain := range modelChains {
		for _, s := range m.final[chain] {
			if now <= s.Time+uint64(modelWindow.Seconds()) {
				blocks = append(blocks, s)
			}
		}
	}
	return blocks
}

// expectOnSomeDisk reads the disks as new processes would, with no file hidden. The voters stand still meanwhile.
func (m *model) expectOnSomeDisk() {
	synctest.Wait()
	for path, place := range m.hidden {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) { // The index has deleted it.
			delete(m.hidden, path)
		} else {
			indextest.Unhide(m.t, path, place)
			defer func() { m.hidden[path] = indextest.Hide(m.t, path) }()
		}
	}
	var disks []*logindex.Disk
	for _, v := range m.voters {
		disk := logindex.NewIndex(v.dir, logindex.Options{}).Disk
		defer disk.Close()
		disks = append(disks, disk)
	}
	for _, s := range m.unexpired() {
		held := slices.ContainsFunc(disks, func(d *logindex.Disk) bool { return d.ReadBlock(s.ID()) != nil })
		if m.stored[s.ID()] && !held {
			m.t.Fatalf("block %d of chain %v has left its last disk", s.Number, s.Chain)
		}
		m.stored[s.ID()] = held
	}
}

func (m *model) heal() {
	m.unhideAll()
	for _, v := range m.voters {
		m.locked(func() { v.isCutOff, v.isUninformed, v.failsToSync = false, false, false })
	}
	time.Sleep(3 * logindex.PruneInterval)
	m.expectOnSomeDisk()
}

// expectServed demands that the running voters can read all that their disks have.
func (m *model) expectServed() {
	for _, s := range m.unexpired() {
		serves := func(v *modelVoter) bool { return v.index.Whole(s.ID()) != nil }
		if m.stored[s.ID()] && !slices.ContainsFunc(m.voters, serves) {
			m.t.Fatalf("block %d of chain %v is on a disk, and no voter reads it", s.Number, s.Chain)
		}
	}
}
