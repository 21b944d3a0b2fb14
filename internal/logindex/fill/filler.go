package fill

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/message"
)

// Source gives a chain's verified blocks. A [*ethrpc.Chain] is one.
type Source interface {
	Header(ctx context.Context, hash common.Hash) (ethrpc.Header, error)
	FinalHeader(ctx context.Context, number uint64, final api.Block) (ethrpc.Header, error)
	Ancestors(ctx context.Context, of ethrpc.Header, n int) ([]ethrpc.Header, error)
	Logs(ctx context.Context, header ethrpc.Header) (*ethrpc.Logs, error)
}

// Filler keeps an index full: it shares new blocks with peers, fetches what is
// wanted, and works back through the expiry window. Peers are believed, as they
// are in the agreed log. No method waits for the network.
type Filler struct {
	index *logindex.Index
	// archive and its writer are nil if there is none.
	archive   *archive.Archive
	writer    *archive.Writer
	transport *peer.Transport
	link      *intake.Link
	peers     func() []string

	chains sync.Map // message.ChainID to *chainFiller
	// hadPeers is whether any peer was alive when a block was last fetched or shared.
	hadPeers atomic.Bool
	// helpful is the peer that gave a block last. It is asked first, so that a
	// dead one delays one fetch and not each.
	helpful   atomic.Pointer[string]
	peerTurns sync.Map // a purpose to a channel of tokens

	// peerLanes fetch pages from the peers, as questions. arrived says that a page has come, from them or the archive.
	peerLanes, archiveLanes [classes]*fairShare[logindex.PageID]
	questions               questions
	arrived                 latest.Prompt

	sharedAmong sharedAmong
	// sealedElsewhere is nil unless room is short. See spare.go.
	sealedElsewhere atomic.Pointer[sealedByVoter]

	// The paces are shared by all chains.
	paces         [classes]*pace.Pace
	backfillPace  *pace.Pace
	urgentPace    *pace.Pace
	copyPace      *pace.Pace
	scrubPace     *pace.Pace
	diskServings  chan struct{}
	copyWait      time.Duration // maxCopyWait, but in tests
	scrubInterval time.Duration // likewise

	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	pushing map[string]int // pushes under way, by peer
	// unbegun has the tasks from before [Filler.Run].
	unbegun []func()
	running bool
	tasks   sync.WaitGroup
}

// chainFiller is the state of one chain. Each has its own lanes, so that a
// silent chain node holds up no other chain's blocks.
type chainFiller struct {
	id      message.ChainID
	source  Source
	witness Witness
	// newLane is for blocks that are not final yet.
	newLane     *fairShare[logindex.BlockID]
	lanes       [classes]*fairShare[logindex.BlockID]
	backfill    backfill
	shelf       *archive.Shelf
	rationTurns sync.Map // a purpose to a channel with one token
	// timeouts counts the times that a block's receipts have not come in time.
	timeouts *lru.Cache[logindex.BlockID, int]
	// unfetched has the blocks whose last fetch has failed.
	unfetched *lru.Cache[logindex.BlockID, struct{}]
	// holdsAll is set while the chain is unserved, and all that the peers have of it is held.
	// copied is set once that has been so, or the chain has been served and [Filler.hasPeersShare].
	holdsAll, copied atomic.Bool
	// unasked is set while the chain is unserved, and a voter that is down may have a block that the live peers lack.
	unasked atomic.Bool
	// unsaved is set once the backfill has passed a block that the disk failed to write, though it had room.
	// It stays set until a later round has ended with no such failure.
	unsaved atomic.Bool
	// missed says who was asked for what an unserved chain's copying could not get. It is nil until a walk has ended.
	missed      atomic.Pointer[denials]
	readThrough readThrough
	// seeksEntrusted is set while entrusted blocks are being copied.
	seeksEntrusted atomic.Bool
	// hole is nil unless the backfill is stuck.
	hole atomic.Pointer[deniedBlock]
	// markedBelow is a height under which every block that is held, and can be told to be final, is marked.
	markedBelow atomic.Uint64
	// linkedFrom is the height down to which the copying has linked all that this disk can. It is nil until that begins.
	linkedFrom atomic.Pointer[uint64]
	// fallenCopied is set once the peers have been asked for every fallen block. Readiness does not wait for that after fallenDue.
	fallenCopied atomic.Bool
	fallenDue    time.Time
	// fallenBehind is when the present copying of fallen blocks began, or nil between two.
	fallenBehind atomic.Pointer[time.Time]
	// fallenAsks takes a channel, on which to say whether a new look at the fallen blocks has left none to copy.
	fallenAsks chan chan bool
}

// Options are what a filler works with.
type Options struct {
	Index *logindex.Index
	// Archive is the index's, or nil.
	Archive   *archive.Archive
	Transport *peer.Transport
	// Link may be nil.
	Link *intake.Link
	// Peers, unless nil, lists the other live validators' addresses. It is called often, and must not block.
	Peers func() []string

	// scrubInterval is zero, but in tests.
	scrubInterval time.Duration
}

// New returns a filler, whose work begins with [Filler.Run].
func New(o Options) *Filler {
	if o.Peers == nil {
		o.Peers = func() []string { return nil }
	}
	f := &Filler{
		index: o.Index, archive: o.Archive, transport: o.Transport, link: o.Link, peers: o.Peers,
		paces:         [...]*pace.Pace{public: pace.New(1), keyed: pace.New(1), digests: pace.New(pace.Unpaced)},
		backfillPace:  pace.New(backfillCores),
		urgentPace:    pace.New(urgentCores),
		copyPace:      pace.New(1),
		diskServings:  make(chan struct{}, maxDiskServings),
		scrubPace:     pace.New(scrubCores),
		scrubInterval: cmp.Or(o.scrubInterval, scrubInterval),
		copyWait:      maxCopyWait,
		pushing:       map[string]int{},
		arrived:       latest.NewPrompt(),
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	from := pageSource{"peer", maxPageExchanges * maxQuestions / 2, f.readPeersPage, func(id logindex.PageID, asker Asker) {
		f.wantFromArchive(id, asker)
	}}
	for c, cores := range [classes]float64{public: 0.5, keyed: 1, digests: pace.Unpaced} {
		f.peerLanes[c] = f.pageLane(from, class(c), cores)
		f.peerLanes[c].payForFailure = f.denialsAt(pace.New(cores))
	}
	if f.archive != nil {
		f.joinArchive()
	}
	return f
}

func (f *Filler) joinArchive() {
	from := pageSource{"archive", parallelPages, f.readArchivedPage, func(id logindex.PageID, asker Asker) {
		f.wantBlock(id.BlockID, asker)
	}}
	share := f.archive.ReadsPerSecond * float64(pace.Read) / 1e6
	for c, cores := range [classes]float64{public: share, keyed: 2 * share, digests: pace.Unpaced} {
		f.archiveLanes[c] = f.pageLane(from, class(c), cores)
	}
	f.backfillPace = pace.New(backfillCores * f.archive.BackfillCores)
	f.writer = archive.NewWriter(archive.WriterOptions{
		Archive: f.archive, Index: f.index, Validator: forArchive{f}, ScrubInterval: f.scrubInterval, ScrubPace: f.scrubPace,
	})
}

// Run fetches, pushes, evicts and archives until ctx ends. It closes the bucket. The index must run for longer.
func (f *Filler) Run(ctx context.Context) {
	f.spawn(f.keepAnnouncingPages)
	f.spawn(f.keepEvicting)
	if f.writer != nil {
		defer f.archive.Bucket.Close()
		f.spawn(func() { f.writer.Run(f.ctx) })
	}
	f.mu.Lock()
	for _, task := range f.unbegun {
		f.tasks.Go(task)
	}
	f.unbegun, f.running = nil, true
	f.mu.Unlock()

	<-ctx.Done()
	f.mu.Lock()
	f.cancel()
	f.mu.Unlock()
	f.tasks.Wait()
}

// spawn has a task run as a part of [Filler.Run], unless that is ending.
func (f *Filler) spawn(task func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.running {
		f.unbegun = append(f.unbegun, task)
	} else if f.ctx.Err() == nil {
		f.tasks.Go(task)
	}
}

// AddChain makes a chain's blocks fetchable. Adding it again does nothing. The witness may be nil.
func (f *Filler) AddChain(id message.ChainID, from Source, witness *Witness) {
	c := &chainFiller{
		id: id, source: from, witness: *cmp.Or(witness, &noWitness), fallenDue: time.Now().Add(f.copyWait), fallenAsks: make(chan chan bool),
		timeouts: lru.NewCache[logindex.BlockID, int](slowBlocksKept), unfetched: lru.NewCache[logindex.BlockID, struct{}](unfetchedKept),
		backfill: backfill{wake: latest.NewPrompt()},
		shelf:    f.archive.ShelfOf(id),
	}
	c.newLane = f.blockLane(f.ctx, c, "new", 16, pace.New(pace.Unpaced))
	for k, ctx := range [...]context.Context{public: ethrpc.ForClient(f.ctx), keyed: ethrpc.ForKeys(f.ctx), digests: f.ctx} {
		c.lanes[k] = f.blockLane(ctx, c, class(k).String(), 4, f.paces[k])
	}
	if _, known := f.chains.LoadOrStore(id, c); known {
		return
	}
	f.index.Disk.AddChain()
	if f.writer != nil {
		f.spawn(func() { f.writer.RunChain(f.ctx, id) })
	}
	f.spawn(func() { f.fillBack(c) })
	f.spawn(func() { f.keepCopying(c) })
	f.spawn(func() { f.keepScrubbing(c) })
	if f.index.Fallen != nil {
		f.spawn(func() { f.keepCopyingFallen(c) })
	}
}

func (f *Filler) blockLane(ctx context.Context, c *chainFiller, name string, parallel int, p *pace.Pace) *fairShare[logindex.BlockID] {
	serve := func(id logindex.BlockID, _ common.Hash) (pace.Cost, error) {
		spent, err := f.obtain(ctx, c, name, id)
		if err == nil {
			c.unfetched.Remove(id)
			f.index.Announce()
		} else {
			c.unfetched.Add(id, struct{}{})
		}
		return spent, err
	}
	return &fairShare[logindex.BlockID]{filler: f, name: name, parallel: parallel, limit: maxLaneRequests, pace: p, serve: serve}
}

func (f *Filler) chain(id message.ChainID) *chainFiller {
	if c, ok := f.chains.Load(id); ok {
		return c.(*chainFiller)
	}
	return nil
}

// Share adds a block to the index, and sends it to every peer. It fails only if [Witness.Hashed] refuses it.
func (f *Filler) Share(b logindex.Block, logs *ethrpc.Logs) (err error) {
	p := f.index.Memory.Block(b.ID())
	if p == nil {
		if p, err = f.fingerprint(f.ctx, b, logs); err != nil {
			return err
		}
		f.index.Add(p)
	}
	for _, addr := range f.peers() {
		f.hadPeers.Store(true)
		f.push(addr, p)
	}
	return nil
}

// Correct takes a second reading of a block, and believes it over the first. If the index holds
// other fingerprints it reports so, and replaces them here, on every peer and in the archive. It waits for the disk.
func (f *Filler) Correct(b logindex.Block, logHashes []common.Hash) (wasWrong bool) {
	held := f.index.Whole(b.ID())
	p := f.index.Format.PackLike(held, b, logHashes)
	if f.index.Compare(b, logHashes) != logindex.Differs {
		f.index.Add(p)
		f.auditArchive(p)
		return false
	}
	f.correctEverywhere(p)
	return true
}

func (f *Filler) correctEverywhere(p *logindex.Packed) {
	p = p.AsCorrection()
	f.correct(p)
	for _, addr := range f.peers() {
		f.push(addr, p)
	}
}

func (f *Filler) correct(p *logindex.Packed) {
	f.index.Replace(p)
	f.auditArchive(p)
}

// auditArchive has a block compared with the archive, if its segment may be there.
func (f *Filler) auditArchive(p *logindex.Packed) {
	f.archive.AuditSingle(p)
	if c := f.archiving(p.ID().Height); c != nil {
		c.shelf.Suspect(p)
	}
}

// archiving returns the chain, if there is an archive and a height is in a segment that belongs there.
func (f *Filler) archiving(at logindex.Height) *chainFiller {
	if f.archive != nil && f.index.IsInFinalSegment(at) {
		return f.chain(at.Chain)
	}
	return nil
}

// obtain sees to it that a block is held. It wakes nobody, because the backfill
// would then wake every waiting check a thousand times a second.
func (f *Filler) obtain(ctx context.Context, c *chainFiller, purpose string, id logindex.BlockID) (pace.Cost, error) {
	id = f.index.Resolve(id)
	if _, held := f.index.Header(id); held {
		return pace.Lookup, nil
	}
	got, err := f.fetchOrMend(ctx, c, purpose, id, f.peersToAsk())
	if err != nil {
		return pace.Failure, err
	}
	f.index.Keep(got.Packed)
	if id.WantsFinal() {
		f.index.Keep(logindex.FinalMark(got.ID()))
	}
	return got.cost, nil
}

var errOtherBlock = errors.New("got another block than was asked for")
