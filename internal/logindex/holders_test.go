package logindex_test

import (
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

func TestEachSegmentHasTwoHoldersAndANewVoterTakesOnlyItsShare(t *testing.T) {
	const segments = 3000
	f, shares := logindex.NewFormat([32]byte{}), make([]int, 4)
	for k := range uint64(segments) {
		id, holders := logindex.SegmentID{Chain: chainA, First: k * logindex.SegmentHeights}, 0
		for self := range 4 {
			if f.OthersHold(id, among(4, self)) {
				continue
			}
			holders++
			shares[self]++
			if self < 3 && f.OthersHold(id, among(3, self)) {
				t.Fatalf("voter %d gained segment %d as another joined", self, k)
			}
		}
		if holders != 2 {
			t.Fatalf("segment %d has %d holders", k, holders)
		}
	}
	if slices.Max(shares) > segments/2*11/10 {
		t.Errorf("the shares are %v", shares)
	}
}
