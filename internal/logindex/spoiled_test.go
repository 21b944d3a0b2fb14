package logindex_test

import (
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

func TestAFingerprintThatFlipsInMemoryIsReadFromTheDisk(t *testing.T) {
	x, block := manual(t, t.TempDir(), logindex.Options{}), newSample(chainA, 5, 0, logindex.PageEntries+3)
	store(t, x, block)
	x.Memory.Block(block.ID()).PlaceOf(logindex.PageEntries + 1)[0] ^= 1
	block.Expect(t, x, logindex.Matches)
}

// The copy's sum is remembered, so it still says that two validators have hashed the block alike.
func TestAFingerprintThatFlipsAfterItsBlockWasSummedProvesNothing(t *testing.T) {
	x, block := manual(t, t.TempDir(), logindex.Options{}), newSample(chainA, 5, 0, logindex.PageEntries+3)
	store(t, x, block)
	held := x.Memory.Block(block.ID())
	sum := x.Format.BlockSum(held)
	held.PlaceOf(logindex.PageEntries + 1)[0] ^= 1
	if x.Format.BlockSum(held) != sum {
		t.Error("the block was summed again")
	}
	block.Expect(t, x, logindex.Matches)
}

func TestATimestampThatFlipsAfterItsBlockWasSummedChangesTheSum(t *testing.T) {
	format, block := logindex.NewFormat([32]byte{}), newSample(chainA, 5, 0, 3)
	held := format.Pack(block.Block, block.LogHashes())
	sum := format.BlockSum(held)
	if held.Time ^= 1; format.BlockSum(held) == sum {
		t.Error("the copy still passes for the one that was hashed")
	}
}
