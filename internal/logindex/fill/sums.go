package fill

import (
	"context"
	"fmt"
	"net/http"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// A block's sum stands for all that a claim is compared with: its timestamp and every fingerprint.
// Validators exchange sums to learn whether they have hashed a block alike. A sum guards against accidents only.

// Witness keeps track of which blocks two validators have hashed alike. Those with a context may block.
type Witness struct {
	// Hashed is told of each block that this validator has hashed for the index, with its sum. It may refuse it.
	Hashed func(ctx context.Context, b logindex.Block, logs *ethrpc.Logs, sum uint64) error
	// HashedOnce reports whether any final block from one number to another lacks its second hashing.
	HashedOnce func(chain message.ChainID, first, last uint64) bool
	// TakenOnce is told of the blocks of which a peer says so, before they are taken from it.
	TakenOnce func(chain message.ChainID, first, last uint64)
	// BeforeArchiving may hold back a segment. Archiving is told of it once it has been assembled, and may refuse it.
	BeforeArchiving func(ctx context.Context, chain message.ChainID, first, last uint64)
	Archiving       func(ctx context.Context, chain message.ChainID, first, last uint64) error
	// FromArchive is told of blocks before they are taken from a segment's object.
	FromArchive func(chain message.ChainID, first, last uint64)
}

var noWitness = Witness{
	Hashed:          func(context.Context, logindex.Block, *ethrpc.Logs, uint64) error { return nil },
	HashedOnce:      func(message.ChainID, uint64, uint64) bool { return false },
	TakenOnce:       func(message.ChainID, uint64, uint64) {},
	BeforeArchiving: func(context.Context, message.ChainID, uint64, uint64) {},
	Archiving:       func(context.Context, message.ChainID, uint64, uint64) error { return nil },
	FromArchive:     func(message.ChainID, uint64, uint64) {},
}

// onceHeader is set in a reply of which some block has been hashed only once. It has the lowest and the highest number.
// A single page has no such mark, so those of such a block are denied.
const onceHeader = "Belay-Hashed-Once"

// witness takes any chain that a peer may name.
func (f *Filler) witness(chain message.ChainID) *Witness {
	if c := f.chain(chain); c != nil {
		return &c.witness
	}
	return &noWitness
}

// hashedOnce is true of all of a chain that has yet to be added. The disk is served before then, with no witness to ask.
func (f *Filler) hashedOnce(chain message.ChainID, first, last uint64) bool {
	return f.chain(chain) == nil || f.witness(chain).HashedOnce(chain, first, last)
}

func (f *Filler) markHashedOnce(reply http.Header, chain message.ChainID, first, last uint64) {
	if f.hashedOnce(chain, first, last) {
		reply.Set(onceHeader, fmt.Sprint(first, last))
	}
}

func (f *Filler) noteHashedOnce(reply http.Header, chain message.ChainID) {
	var first, last uint64
	if _, err := fmt.Sscan(reply.Get(onceHeader), &first, &last); err == nil && first <= last {
		f.witness(chain).TakenOnce(chain, first, last)
	}
}

// fingerprint packs a block that this validator has hashed, for the index.
func (f *Filler) fingerprint(ctx context.Context, b logindex.Block, logs *ethrpc.Logs) (*logindex.Packed, error) {
	var p *logindex.Packed
	if logs.Checksums != nil && logs.First == b.FirstLog() {
		p = f.index.Format.PackChecksums(b, logs.Checksums)
	} else {
		p = f.index.Format.Pack(b, logs.Hashes)
	}
	return p, f.witness(b.Chain).Hashed(ctx, b, logs, f.index.Format.BlockSum(p))
}

// fingerprintOld is [Filler.fingerprint] for a block that is fetched, and not digested. No agreed timestamp need bear it
// out, and it may never be hashed again. So its timestamp is held against the header's hash once it has been used:
// fingerprints that were made with a wrong one would match a claim with that one.
func (f *Filler) fingerprintOld(
	ctx context.Context, c *chainFiller, header ethrpc.Header, logs *ethrpc.Logs,
) (*logindex.Packed, error) {
	markedForFlips := header.Number == 2 && len(logs.Hashes) > 0 // A test can spoil block 2's first log, or its record.
	if markedForFlips {
		crashpoint.Flip("fetched-log-hash", logs.Hashes[0][:])
	}
	p, err := f.fingerprint(ctx, c.blockOf(header), logs)
	if !header.HasTime(p.Time) {
		return nil, errSpoiled
	}
	if markedForFlips {
		var lowest [1]byte
		crashpoint.Flip("indexed-timestamp", lowest[:])
		p.Time ^= uint64(lowest[0])
	}
	return p, err
}

// TakeCorrection replaces the index's copy of a block by a peer's, which must have a given sum.
func (f *Filler) TakeCorrection(ctx context.Context, addr string, chain message.ChainID, b api.Block, sum uint64) error {
	id := logindex.BlockAt(chain, b.Number, b.Hash)
	p, err := f.pull(ctx, f.link.Begin(), addr, id, func() {})
	if err != nil {
		return err
	}
	if !p.Answers(id) || f.index.Format.BlockSum(p) != sum {
		return errOtherBlock
	}
	f.correct(p.AsCorrection())
	return nil
}
