package logindex

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

func TestLookupsThatNeverWaitAgreeWithMatchAndOpenNothing(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 300, 70), t.TempDir()
	sealedIn(t, dir, blocks)
	x := reopen(t, dir, blocks[299])
	var lookups Lookups
	finds := func(s sample, claim message.Claim) (found bool) {
		lookups.Add(&s.Hash, &claim, &found, new(bool))
		lookups.Match(x)
		return found
	}
	findsFinal := func(s sample) (found bool) {
		var hash common.Hash
		lookups.AddFinal(&hash, new(s.claim(40)), &found, new(bool))
		lookups.Match(x)
		return found && hash == s.Hash
	}
	s, forged := blocks[260], blocks[260].claim(40)
	forged.Checksum[9]++
	file := x.disk.loaded(s.id().segment()).pages
	s.expect(t, x, Matches)
	cached := readIfCached(file.Fd(), make([]byte, 1), 0) // Not every file system can tell.
	if finds(s, s.claim(40)) != cached || finds(s, forged) || finds(s, s.claim(70)) || finds(blocks[261], s.claim(40)) {
		t.Error("only the real claim should be found")
	}
	rival := s
	rival.Hash[7]++
	rival.Time++
	x.put(rival.Block, rival.logHashes())
	if err := x.flush(); err != nil {
		t.Fatal(err)
	}
	if findsFinal(s) != cached || findsFinal(rival) || !finds(rival, rival.claim(40)) {
		t.Error("only the final block's claim should be found as final")
	}
	if finds(blocks[5], blocks[5].claim(0)) || x.disk.openCount.Load() > 1 {
		t.Error("a closed segment was read")
	}
}
