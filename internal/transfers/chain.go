package transfers

import (
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const (
	// maxWants bounds the wants that a chain's survey and notices add. The digester may add as many again.
	maxWants = 256
	// maxFalls bounds a chain's falls that wait for room among its wants.
	maxFalls = 4096
	// maxLooks bounds the blocks of one chain that are looked for in the store, for each purpose, in one step.
	maxLooks = 64
)

// chain is what the record wants of one chain. It is passive, and only the goroutine of [Record.Run] changes it.
type chain struct {
	index int
	id    message.ChainID
	store *store

	wants map[api.Block]*want
	// outlineBytes is shared by all chains.
	outlineBytes *int
	// surveyed is the block of the branch up to which every block has been made a want, or needed nothing.
	surveyed api.Block
	// falls has the blocks that notices have replaced, and that have yet to be made wants.
	falls    []fall
	lastFell time.Time
	// followed is the state of the chain as its wants last saw it.
	followed [4]uint64

	coverage coverage
	// losses is the count of deleted files by which coverage was worked out.
	losses uint64
	// hole is the want for the highest final block that is not recorded, or nil. fillHole is whether nodes may be asked for it.
	hole     *want
	fillHole bool

	reading    int
	passedOver time.Time
	progress   atomic.Pointer[progress]
}

// fall is a run of replaced blocks, from last down to a height.
type fall struct {
	last  api.Block
	first uint64
}

// progress is what a chain's record has come to, for those who ask.
type progress struct {
	// index is that of the agreed state which it goes by.
	index, losses uint64
	// notice is the latest in that state to touch the chain.
	notice uint64
	// Deliveries are recorded for every live block from the timestamp since, up to the height through. head is the live head.
	since, through, head uint64
	// awaited is since when the block after through has been wanted, or zero. digested is whether some validator has read it.
	awaited  time.Time
	digested bool
	// collecting is set while undone blocks are on their way.
	collecting bool
	passedOver time.Time
}

func (ch *chain) name(b api.Block) api.ChainBlock { return api.ChainBlock{ChainID: ch.id, Block: b} }

// want returns the want for a block. The caller must settle it.
func (ch *chain) want(c safety.Chain, b api.Block, now time.Time) *want {
	w := ch.wants[b]
	if w == nil {
		w = &want{ChainBlock: ch.name(b), since: now}
		ch.wants[b] = w
	}
	w.follow(c, now)
	w.look(ch.store)
	return w
}

// settle forgets a want if it is met. Final blocks are wanted one at a time, as the hole.
func (ch *chain) settle(w *want) {
	if w.met() || (w.final && w != ch.hole) {
		ch.forget(w)
	}
}

func (ch *chain) forget(w *want) {
	if ch.setOutline(w, nil); ch.wants[w.Block] == w {
		delete(ch.wants, w.Block)
	}
	if ch.hole == w {
		ch.hole = nil
	}
}

func (ch *chain) setOutline(w *want, outline *Outline) {
	*ch.outlineBytes += outline.bytes() - w.outline.bytes()
	w.outline = outline
}

func (ch *chain) passOver(w *want, now time.Time) {
	ch.setOutline(w, nil)
	ch.passedOver = now
	passedOverTotal.Inc()
}

func (ch *chain) makeRoom(now time.Time) bool {
	for _, w := range ch.wants {
		if len(ch.wants) < maxWants {
			break
		}
		if w.dispensable(now) {
			ch.forget(w)
		}
	}
	return len(ch.wants) < maxWants
}

// follow brings the wants up to date with the agreed state.
func (ch *chain) follow(c safety.Chain, now time.Time) {
	present := [4]uint64{c.Revision(), c.LastNotice(), c.Height(api.LocalUnsafe), c.Height(api.Finalized)}
	for _, w := range ch.wants {
		if present != ch.followed || (!w.digested && !w.undone) {
			w.follow(c, now)
		}
		if w.large() && w.outline != nil && now.Sub(w.since) > maxLargeWait {
			ch.passOver(w, now)
		}
		ch.settle(w)
	}
	ch.followed = present
	ch.wantFalls(c, now)
	ch.surveyed, _ = ancestorThat(c, ch.surveyed, c.Has)
	for looks := 0; looks < maxLooks && ch.surveyed.Number < c.Known() && ch.makeRoom(now); looks++ {
		ch.surveyed = c.At(ch.surveyed.Number + 1).Block
		ch.settle(ch.want(c, ch.surveyed, now))
	}
}

func (ch *chain) addFall(f api.Fall, now time.Time) {
	if f.FirstReplaced != nil {
		ch.lastFell = now
		ch.falls = append(ch.falls[max(0, len(ch.falls)-maxFalls):], fall{*f.LastReplaced, f.FirstReplaced.Number})
	}
}

// wantFalls makes wants of replaced blocks, those of the latest notice first.
func (ch *chain) wantFalls(c safety.Chain, now time.Time) {
	for looks := 0; looks < maxLooks && len(ch.falls) > 0 && ch.makeRoom(now); looks++ {
		f := &ch.falls[len(ch.falls)-1]
		ch.settle(ch.want(c, f.last, now))
		parent, known := c.ParentOf(f.last)
		if f.last = parent; !known || parent.Number < f.first {
			ch.falls = ch.falls[:len(ch.falls)-1]
		}
	}
}

// cover extends the coverage, and wants the block at its hole. It returns how many final blocks it has added.
func (ch *chain) cover(state *safety.State, steps int, now time.Time) int {
	c := state.Chain(ch.index)
	if losses := ch.store.deliveries.losses.Load(); losses != ch.losses {
		ch.coverage, ch.surveyed, ch.losses = coverage{}, api.Block{}, losses
	}
	ch.coverage.rise(c, func(b api.Block) bool {
		if w := ch.wants[b]; b.Number > ch.surveyed.Number || (w != nil && !w.hasDeliveries) {
			return false
		}
		recorded := ch.store.link(ch.name(b)) != nil
		if !recorded {
			ch.want(c, b, now) // It was not live when it was surveyed.
		}
		return recorded
	})
	if old := ch.hole; old != nil && old.Block == ch.coverage.newest().below {
		return 0
	} else if old != nil {
		ch.forget(old)
	}
	linkOf := func(b api.Block) *Link { return ch.store.link(ch.name(b)) }
	taken, stopped := ch.coverage.descend(&state.Network().Chains[ch.index], steps, linkOf)
	if below := ch.coverage.newest().below; stopped {
		ch.hole, ch.fillHole = ch.want(c, below, now), false
	}
	return taken
}

func (ch *chain) publish(c safety.Chain, index uint64, now time.Time) {
	p := &progress{
		index: index, notice: c.LastNotice(), losses: ch.losses, passedOver: ch.passedOver,
		collecting: len(ch.falls) > 0 && now.Sub(ch.lastFell) < MaxCollecting,
		since:      ch.coverage.newest().since, through: ch.coverage.through.Number, head: c.Height(api.LocalUnsafe),
	}
	for _, w := range ch.wants {
		p.collecting = p.collecting || w.collecting(now)
		if w.Block.Number == p.through+1 && w.needsDeliveries() {
			p.awaited, p.digested = w.since, w.digested
		}
	}
	ch.progress.Store(p)
}
