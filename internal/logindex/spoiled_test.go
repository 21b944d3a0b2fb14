package logindex_test

import (
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

func TestAFingerprintThatFlipsInMemoryIsReadFromTheDisk(t *testing.T) {
	x, block := manual(t, t.TempDir(), logindex.Options{}), newSample(chainA, 5, 0, logindex.PageEntries+3)
	store(t, x, block)
	x.Memory.Block(block.ID()).PlaceOf(logindex.PageEntries + 1)[0] ^= 1
	block.Expect(t, x, logindex.Matches)
}

func TestACopyInMemoryIsSummedOnceAndAnyOtherAgain(t *testing.T) {
	x, block := manual(t, t.TempDir(), logindex.Options{}), newSample(chainA, 5, 0, 70)
	store(t, x, block)
	held := x.HeldCopy(block.ID())
	matches := func(claim message.Claim) bool { return x.CopyMatches(block.ID(), held, 70, []message.Claim{claim}) }
	x.Memory.Block(block.ID()).PlaceOf(1)[0] ^= 1
	if !matches(block.Claim(40)) || matches(block.Claim(1)) {
		t.Error("the copy was summed again, or a flipped fingerprint matches")
	}
	hashes := block.LogHashes()
	if x.Replace(x.Format.Pack(block.Block, hashes).AsCorrection()); !matches(block.Claim(1)) {
		t.Error("an equal copy does not match")
	}
	hashes[2][0]++
	if x.Replace(x.Format.Pack(block.Block, hashes).AsCorrection()); matches(block.Claim(1)) {
		t.Error("another copy matches")
	}
}
