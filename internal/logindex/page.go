package logindex

import (
	"bytes"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/message"
)

// PageID names a page of a block. With no hash, that is the final block at its height.
type PageID struct {
	BlockID
	Page uint32
}

// PageOf returns the page with a log of a final block.
func PageOf(at message.Position) PageID {
	return PageID{FinalAt(at.ChainID, at.BlockNumber), at.LogIndex / PageEntries}
}

// In returns the same page of the block with a hash.
func (id PageID) In(hash common.Hash) PageID {
	id.Hash = hash
	return id
}

// Page is enough to compare a claim of any of 32 logs. It is verified. One that is beyond its block's logs has only the record.
type Page struct {
	// record has, from the archive, only the block's hash, time, number of logs, and whether it is salted.
	Record
	Entries [PageBytes]byte
	// Digest is that of its object, if it is from the archive.
	Digest common.Hash
	// corrections is [fetchedPages.corrections] from before it was asked for.
	corrections uint64
}

// prepare gives a page its block. It returns the room for the stored bytes, and where the segment's file has those.
func (p *Page) prepare(r *Record, number uint32) (data []byte, offset int64) {
	p.Record = *r
	return p.stored(number), r.Offset + int64(number)*PageBytes
}

// stored returns the entries and the sum of a page, given its number.
func (p *Page) stored(number uint32) []byte {
	return p.Entries[:max(0, min(PageBytes, p.PagesBytes()-int64(number)*PageBytes))]
}

// isSound reports whether stored bytes are those of a block's page.
func (f Format) isSound(b *Block, number uint32, stored []byte) bool {
	return intact(f.PageSeed(b)+uint64(number), stored)
}

// match compares a claim with the page that its log would be in.
func (f Format) match(p *Page, claim message.Claim) Result {
	if !p.covers(claim.Position) {
		return Differs
	}
	return f.compare(&p.Record, entryIn(p.Entries[:], claim.LogIndex), claim)
}

const (
	// PageClasses is how many kinds of asker have a cache of their own. Each holds at least leastCachedPages.
	PageClasses, LeastCachedPages = 3, 8192
	// CacheEntryBytes is what a cache spends on a page or a table, apart from its bytes.
	CacheEntryBytes = 400
)

// fetchedPages has the pages that came last from the peers and from the archive.
type fetchedPages struct {
	// Each class has its own, so that a flood cannot push out a page before another has seen it.
	byClass [PageClasses]*lru.Cache[PageID, *Page]
	// corrections counts the wrong readings that have been replaced. A page from before the last one is not believed.
	corrections atomic.Uint64
}

// makeRoom comes before any use. The archive may be nil.
func (c *fetchedPages) makeRoom(a Archive) {
	pages := LeastCachedPages
	if a != nil {
		pages = max(pages, a.PageCacheBytes()/PageClasses/(PageBytes+CacheEntryBytes))
	}
	for k := range c.byClass {
		c.byClass[k] = lru.NewCache[PageID, *Page](pages)
	}
}

// FetchPage keeps the page that read gives, in one class's cache. It is not believed if a block is corrected meanwhile.
func (x *Index) FetchPage(class int, id PageID, read func() (*Page, error)) error {
	corrections := x.fetched.corrections.Load()
	p, err := read()
	if err == nil {
		p.corrections = corrections
		x.fetched.byClass[class].Add(id, p)
	}
	return err
}

// FetchedPage returns nil if the page has not been fetched lately, or may have been corrected since.
func (x *Index) FetchedPage(id PageID) *Page {
	for _, cache := range x.fetched.byClass {
		p, ok := cache.Get(id)
		if !ok || p.corrections != x.fetched.corrections.Load() {
			continue
		}
		if fromPeer := p.Digest == (common.Hash{}); fromPeer || p.Digest == x.Digests.Of(id.Chain, id.Segment().First) {
			return p
		}
	}
	return nil
}

// FetchedPageOf is fetchedPage for an ID with a hash, whether the page was asked for by that, or as the final block's.
func (x *Index) FetchedPageOf(id PageID) *Page {
	if p := x.FetchedPage(id.In(common.Hash{})); p != nil && p.Hash == id.Hash {
		return p
	}
	return x.FetchedPage(id)
}

// fetchedPageDiffers reports whether a page of a block has been fetched that these hashes of its logs do not give.
func (x *Index) fetchedPageDiffers(b Block, logHashes []common.Hash) bool {
	var right *Packed
	for number := range uint32(len(logHashes)/PageEntries + 1) {
		given := x.FetchedPageOf(PageID{b.ID(), number})
		if given == nil {
			continue
		}
		if right == nil || right.Salted != given.Salted {
			right = x.Format.PackAs(given.Salted, b, logHashes)
		}
		var want Page
		right.copyPage(number, &want)
		if !want.saysTheSame(given, number) {
			return true
		}
	}
	return false
}

// saysTheSame compares two pages with one number, by what a check reads of them. The archive's have nothing else.
func (p *Page) saysTheSame(other *Page, number uint32) bool {
	end := max(0, len(p.stored(number))-SumBytes)
	return p.Time == other.Time && p.Logs == other.Logs && bytes.Equal(p.Entries[:end], other.Entries[:end])
}

func (p *Packed) copyPage(number uint32, into *Page) {
	if data, offset := into.prepare(&p.Record, number); len(data) > 0 {
		copy(data, p.Pages[offset:])
	}
}
