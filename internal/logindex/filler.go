package logindex

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/message"
)

// Source gives a chain's verified blocks. A [*ethrpc.Chain] is one.
type Source interface {
	Header(ctx context.Context, hash common.Hash) (ethrpc.Header, error)
	FinalHeader(ctx context.Context, number uint64, final api.Block) (ethrpc.Header, error)
	Logs(ctx context.Context, header ethrpc.Header) (*ethrpc.Logs, error)
}

// Filler keeps an index full: it shares new blocks with peers, fetches what is
// wanted, and works back through the expiry window. Peers are believed, as they
// are in the agreed log. No method waits for the network.
type Filler struct {
	index     *Index
	transport *peer.Transport
	peers     func() []string

	chains sync.Map // message.ChainID to *chainFiller
	// helpful is the peer that gave a block last. It is asked first, so that a
	// dead one delays one fetch and not each.
	helpful   atomic.Pointer[string]
	peerTurns sync.Map // a purpose to a channel of tokens

	// The paces are shared by all chains.
	askedPace, backfillPace *pace
	diskServings            chan struct{}

	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	pushing map[string]int // pushes under way, by peer
	tasks   sync.WaitGroup
}

// chainFiller is the state of one chain. Each has its own lanes, so that a
// silent chain node holds up no other chain's blocks.
type chainFiller struct {
	id       message.ChainID
	source   Source
	lanes    [laneKinds]*lane
	backfill backfill
}

// NewFiller returns a running filler. peers lists the other live validators'
// addresses; it is called often, and must not block.
func NewFiller(x *Index, transport *peer.Transport, peers func() []string) *Filler {
	f := &Filler{
		index: x, transport: transport, peers: peers,
		askedPace:    newPace(1),
		backfillPace: newPace(0.25),
		diskServings: make(chan struct{}, maxDiskServings),
		pushing:      map[string]int{},
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f
}

// Close ends all fetches and pushes. It comes before the index's Close.
func (f *Filler) Close() {
	f.mu.Lock()
	f.cancel()
	f.mu.Unlock()
	f.tasks.Wait()
}

// spawn runs a task that Close waits for, unless Close has been called.
func (f *Filler) spawn(task func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() == nil {
		f.tasks.Go(task)
	}
}

// AddChain makes a chain's blocks fetchable. Adding it again does nothing.
func (f *Filler) AddChain(id message.ChainID, from Source) {
	c := &chainFiller{
		id: id, source: from,
		lanes: [...]*lane{
			newLane:      openLane("new", 16, newPace(unpaced)),
			consumedLane: openLane("consumed", 4, newPace(unpaced)),
			askedLane:    openLane("asked", 4, f.askedPace),
		},
		backfill: backfill{wake: latest.NewPrompt()},
	}
	if _, known := f.chains.LoadOrStore(id, c); !known {
		f.spawn(func() { f.fillBack(c) })
	}
}

func (f *Filler) chain(id message.ChainID) *chainFiller {
	if c, ok := f.chains.Load(id); ok {
		return c.(*chainFiller)
	}
	return nil
}

// Share adds a block to the index, given the hash of each of its logs in order, and sends it to every peer.
func (f *Filler) Share(b Block, logHashes []common.Hash) {
	p := f.index.put(b, logHashes)
	for _, addr := range f.peers() {
		f.push(addr, p)
	}
}

// Correct takes a second reading of a block, and believes it over the first. If the index holds
// other fingerprints it reports so, and replaces them here and on every peer. It waits for the disk.
func (f *Filler) Correct(b Block, logHashes []common.Hash) (wasWrong bool) {
	p, held := f.index.format.pack(b, logHashes), f.index.whole(b.id())
	if held == nil || held.equal(p) {
		f.index.add(p)
		return false
	}
	f.index.replace(p)
	for _, addr := range f.peers() {
		f.push(addr, p)
	}
	return true
}

// Want has a block fetched, from a peer or else from its chain, unless it is
// held or on its way. [Index.Changed] tells when to look again. A request may be
// turned away or fail, so repeat it for as long as the block is missing.
func (f *Filler) Want(chain message.ChainID, number uint64, hash common.Hash) {
	f.request(blockID{height{chain, number}, hash}, askedLane)
}

// WantFinal is [Filler.Want] for the final block at a number, and marks it
// final. It ignores a number above the head given to [Filler.SetFinal].
func (f *Filler) WantFinal(chain message.ChainID, number uint64) {
	f.request(blockID{height: height{chain, number}}, askedLane)
}

// Need is [Filler.Want] for a block that a new block consumes from, or with a
// zero hash [Filler.WantFinal]. No flood of checks can delay it.
func (f *Filler) Need(chain message.ChainID, number uint64, hash common.Hash) {
	f.request(blockID{height{chain, number}, hash}, consumedLane)
}

func (f *Filler) request(id blockID, ifFinal laneKind) {
	c := f.chain(id.chain)
	if c == nil {
		return
	}
	l := c.lanes[newLane]
	if final, ok := c.backfill.finalHead(); ok && id.number <= final.Number {
		l = c.lanes[ifFinal]
	} else if id.wantsFinal() {
		return
	}
	if !l.admit(id) {
		return
	}
	f.spawn(func() {
		l.run(f.ctx, id, func() (cost, error) {
			spent, err := f.obtain(c, l.name, id)
			if err == nil {
				f.index.announce()
			}
			return spent, err
		})
	})
}

// obtain sees to it that a block is held. It wakes nobody, because the backfill
// would then wake every waiting check a thousand times a second.
func (f *Filler) obtain(c *chainFiller, purpose string, id blockID) (cost, error) {
	if id.wantsFinal() {
		id.hash, _ = f.index.Final(id.chain, id.number)
	}
	if _, held := f.index.header(id); held {
		return lookupCost, nil
	}
	got, err := f.fetch(c, purpose, id)
	if err != nil {
		return failureCost, err
	}
	f.index.keep(got.packed)
	if id.wantsFinal() {
		f.index.keep(finalMark(got.id()))
	}
	return got.cost, nil
}

var errOtherBlock = errors.New("got another block than was asked for")

// wantsFinal reports whether the ID asks for whichever block is final at its height.
func (id blockID) wantsFinal() bool { return id.hash == common.Hash{} }

// answers reports whether b is the block asked for.
func (b Block) answers(id blockID) bool {
	return b.id() == id || id.wantsFinal() && b.id().height == id.height
}
