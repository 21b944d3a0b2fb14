package logindex

import (
	"bytes"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/message"
)

// pageID names a page of a block. With no hash, that is the final block at its height.
type pageID struct {
	blockID
	page uint32
}

// pageOf returns the page with a log of a final block.
func pageOf(at message.Position) pageID {
	return pageID{blockID{height: height{at.ChainID, at.BlockNumber}}, at.LogIndex / pageEntries}
}

// in returns the same page of the block with a hash.
func (id pageID) in(hash common.Hash) pageID {
	id.hash = hash
	return id
}

// page is enough to compare a claim of any of 32 logs. It is verified. One that is beyond its block's logs has only the record.
type page struct {
	// record has, from the archive, only the block's hash, time, number of logs, and whether it is salted.
	record
	entries [pageBytes]byte
	// digest is that of its object, if it is from the archive.
	digest common.Hash
	// corrections is [fetchedPages.corrections] from before it was asked for.
	corrections uint64
}

// prepare gives a page its block. It returns the room for the stored bytes, and where the segment's file has those.
func (p *page) prepare(r *record, number uint32) (data []byte, offset int64) {
	p.record = *r
	return p.stored(number), r.offset + int64(number)*pageBytes
}

// stored returns the entries and the sum of a page, given its number.
func (p *page) stored(number uint32) []byte {
	return p.entries[:max(0, min(pageBytes, p.pagesBytes()-int64(number)*pageBytes))]
}

// isSound reports whether stored bytes are those of a block's page.
func (f format) isSound(b *Block, number uint32, stored []byte) bool {
	return intact(f.pageSeed(b)+uint64(number), stored)
}

// match compares a claim with the page that its log would be in.
func (f format) match(p *page, claim message.Claim) Result {
	if !p.covers(claim.Position) {
		return Differs
	}
	return f.compare(&p.record, entryIn(p.entries[:], claim.LogIndex), claim)
}

// fetchedPages has the pages that came last from the peers and from the archive.
type fetchedPages struct {
	// Each class has its own, so that a flood cannot push out a page before another has seen it.
	byClass [classes]*lru.Cache[pageID, *page]
	// corrections counts the wrong readings that have been replaced. A page from before the last one is not believed.
	corrections atomic.Uint64
}

// resize forgets all pages. It comes before any use.
func (c *fetchedPages) resize(pagesPerClass int) {
	for k := range c.byClass {
		c.byClass[k] = lru.NewCache[pageID, *page](max(maxPageRequests, pagesPerClass))
	}
}

// fetchedPage returns nil if the page has not been fetched lately, or may have been corrected since.
func (x *Index) fetchedPage(id pageID) *page {
	for _, cache := range x.fetched.byClass {
		p, ok := cache.Get(id)
		if !ok || p.corrections != x.fetched.corrections.Load() {
			continue
		}
		if fromPeer := p.digest == (common.Hash{}); fromPeer || p.digest == x.archive.digest(id.segment()) {
			return p
		}
	}
	return nil
}

// fetchedPageOf is fetchedPage for an ID with a hash, whether the page was asked for by that, or as the final block's.
func (x *Index) fetchedPageOf(id pageID) *page {
	if p := x.fetchedPage(id.in(common.Hash{})); p != nil && p.Hash == id.hash {
		return p
	}
	return x.fetchedPage(id)
}

// fetchedPageDiffers reports whether a page of a block has been fetched that these hashes of its logs do not give.
func (x *Index) fetchedPageDiffers(b Block, logHashes []common.Hash) bool {
	var right *packed
	for number := range uint32(len(logHashes)/pageEntries + 1) {
		given := x.fetchedPageOf(pageID{b.id(), number})
		if given == nil {
			continue
		}
		if right == nil || right.salted != given.salted {
			right = x.format.packAs(given.salted, b, logHashes)
		}
		var want page
		right.copyPage(number, &want)
		if !want.saysTheSame(given, number) {
			return true
		}
	}
	return false
}

// saysTheSame compares two pages with one number, by what a check reads of them. The archive's have nothing else.
func (p *page) saysTheSame(other *page, number uint32) bool {
	end := max(0, len(p.stored(number))-sumBytes)
	return p.Time == other.Time && p.logs == other.logs && bytes.Equal(p.entries[:end], other.entries[:end])
}

func (p *packed) copyPage(number uint32, into *page) {
	if data, offset := into.prepare(&p.record, number); len(data) > 0 {
		copy(data, p.pages[offset:])
	}
}
