package logindex_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

func TestLookupsThatNeverWaitAgreeWithMatchAndOpenNothing(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 300, 70), t.TempDir()
	sealedIn(t, dir, blocks)
	x := reopen(t, dir, blocks[299])
	var lookups logindex.Lookups
	finds := func(s sample, claim message.Claim) (found bool) {
		lookups.Add(&s.Hash, &claim, &found, new(bool))
		lookups.Match(x)
		return found
	}
	findsFinal := func(s sample) (found bool) {
		var hash common.Hash
		lookups.AddFinal(&hash, new(s.Claim(40)), &found, new(bool))
		lookups.Match(x)
		return found && hash == s.Hash
	}
	s, forged := blocks[260], blocks[260].Claim(40)
	forged.Checksum[9]++
	file := *x.Disk.PagesFile(s.ID().Segment())
	s.Expect(t, x, logindex.Matches)
	cached := logindex.ReadIfCached(file.Fd(), make([]byte, 1), 0) // Not every file system can tell.
	if finds(s, s.Claim(40)) != cached || finds(s, forged) || finds(s, s.Claim(70)) || finds(blocks[261], s.Claim(40)) {
		t.Error("only the real claim should be found")
	}
	rival := s
	rival.Hash[7]++
	rival.Time++
	put(x, rival.Block, rival.LogHashes())
	if err := x.Flush(); err != nil {
		t.Fatal(err)
	}
	if findsFinal(s) != cached || findsFinal(rival) || !finds(rival, rival.Claim(40)) {
		t.Error("only the final block's claim should be found as final")
	}
	if finds(blocks[5], blocks[5].Claim(0)) || x.Disk.OpenCount() > 1 {
		t.Error("a closed segment was read")
	}
}

// A crash can leave a record that points at the pages of another block with its number and its timestamp.
func TestALookupFindsNoLogInAnotherBlocksPages(t *testing.T) {
	t.Parallel()
	for _, salted := range []bool{true, false} {
		x, s, rival := manual(t, t.TempDir(), logindex.Options{}), newSample(chainA, 5, 0, 70), newSample(chainA, 5, 1, 70)
		mixed := x.Format.PackAs(salted, s.Block, s.LogHashes())
		mixed.Pages = x.Format.PackAs(salted, rival.Block, rival.LogHashes()).Pages
		if err := x.Write(mixed); err != nil {
			t.Fatal(err)
		}
		var lookups logindex.Lookups
		var found bool
		lookups.Add(&s.Hash, new(rival.Claim(40)), &found, new(bool))
		if lookups.Match(x); found || x.Match(s.Hash, rival.Claim(40)) != logindex.Missing {
			t.Errorf("with salt %v, the rival's log is found, or the block is believed", salted)
		}
	}
}
