package logindex

import (
	"testing"

	"github.com/meridian-network/belay/message"
)

func TestLookupsThatNeverWaitAgreeWithMatchAndOpenNothing(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 300, 70), t.TempDir()
	sealedIn(t, dir, blocks)
	x := reopen(t, dir, blocks[299])
	var lookups Lookups
	finds := func(s sample, claim message.Claim) (found bool) {
		lookups.Add(x, &s.Hash, &claim, &found)
		lookups.Match()
		return found
	}
	s, forged := blocks[260], blocks[260].claim(40)
	forged.Checksum[9]++
	file := x.disk.loaded(s.id().segment()).pages
	s.expect(t, x, Matches)
	cached := readIfCached(file.Fd(), make([]byte, 1), 0) // Not every file system can tell.
	if finds(s, s.claim(40)) != cached || finds(s, forged) || finds(s, s.claim(70)) || finds(blocks[261], s.claim(40)) {
		t.Error("only the real claim should be found")
	}
	if finds(blocks[5], blocks[5].claim(0)) || x.disk.openCount.Load() > 1 {
		t.Error("a closed segment was read")
	}
}
