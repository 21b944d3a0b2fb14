package fill

import (
	"errors"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// Any copy may have been damaged since it was last read, and a voter that leaves may have the other one. So each voter that
// stays first reads through all that the archive lacks, and takes from its peers what proves damaged.

// readThroughLasts is how long a reading counts once nobody asks for it. It outlasts the pause between an invitation's tries.
// Those of other chains and voters may end hours later, and all must count at once.
const readThroughLasts = 15 * time.Minute

var errUnasked = errors.New("the voter that is to leave was not heard")

// readThrough is one chain's last reading.
type readThrough struct {
	mu       sync.Mutex
	underWay bool
	// usedAt is when the last one succeeded, or has since been asked for. beside is the voter that was then to leave.
	usedAt time.Time
	beside string
}

// HasReadThrough reports whether this disk has lately been found to lack nothing that it seems to have of a chain, and
// that a running peer could give it. Otherwise it begins to find out.
func (f *Filler) HasReadThrough(chain message.ChainID, leaving string) bool {
	c := f.chain(chain)
	if c == nil {
		return false
	}
	r := &c.readThrough
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.beside == leaving && time.Since(r.usedAt) < readThroughLasts {
		r.usedAt = time.Now()
		return true
	}
	if !r.underWay {
		r.underWay = true
		f.spawn(func() {
			err := f.readChainThrough(chain, leaving)
			if err != nil && f.ctx.Err() == nil {
				f.index.Logger.Warn("no voter can leave until the log index has been read through, and mended", "chain", chain, "error", err)
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.underWay = false; err == nil {
				r.usedAt, r.beside = time.Now(), leaving
			}
		})
	}
	return false
}

func (f *Filler) readChainThrough(chain message.ChainID, leaving string) error {
	x := f.index
	if !x.Disk.Catalog.IsComplete() {
		return logindex.ErrUnlisted
	}
	f.listArchive(chain)
	for _, first := range x.Disk.Catalog.Firsts(chain) {
		if id := logindex.SegmentOf(chain, first); !x.Archived(id) {
			if err := f.readSegmentThrough(id, leaving); err != nil {
				return err
			}
		}
	}
	entrusted, _ := f.entrusted(chain)
	for _, id := range entrusted {
		x.Verified(id, f.payer(f.copyPace)) // One that proves damaged is no longer held, and so is sought.
	}
	return nil
}

// readSegmentThrough takes the blocks that [Filler.Holdings] would count as held. What it mends, it syncs.
func (f *Filler) readSegmentThrough(in logindex.SegmentID, leaving string) error {
	x := f.index
	x.Disk.Distrust(in)
	mended := false
	for number := in.First; number <= in.Top(); number++ {
		id := x.Resolve(logindex.FinalAt(in.Chain, number))
		if !x.Disk.Catalog.MayBeSealed(in) && (id.WantsFinal() || !x.Disk.HasAny(id)) {
			continue
		}
		mended = x.Verified(id, f.payer(f.copyPace)) == nil || mended
		var asked denials
		switch b, err := f.copyOne(&asked, id); {
		case err != nil && !errors.Is(err, logindex.ErrNotHeld):
			return err
		case asked.overlooked([]string{leaving}):
			return errUnasked
		case err == nil && id.WantsFinal():
			x.Link(b.ID())
		}
	}
	// An open segment's records come from memory, and so were not read above.
	if rewritten, err := x.RewriteRecords(f.ctx, in); err != nil || (!mended && !rewritten) {
		return err
	}
	return x.Disk.SyncSegment(in)
}
