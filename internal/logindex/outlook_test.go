package logindex_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
)

// docs/running/archive.md has these sizes.
func TestThreeVotersEachNeedTwoThirdsOfTheWindowUnlessThereIsAnArchive(t *testing.T) {
	peak := logindex.Demand{BytesPerSecond: 12 * float64(logindex.BlockBytes(20_000)) / 2, Window: 7 * 24 * time.Hour, Voters: 3}
	archived, reader := peak, peak
	archived.Archived, reader.Reader = true, true
	for demand, wantGB := range map[logindex.Demand]int64{peak: 920, archived: 8, reader: 8} {
		if got := demand.NeededBytes() / 1e9; got != wantGB {
			t.Errorf("%+v needs %d GB, and not %d", demand, got, wantGB)
		}
	}
}

func TestAChainsRateFollowsItsRecentBlocks(t *testing.T) {
	var counted logindex.Traffic
	f, now := logindex.NewFormat([32]byte{}), time.Now()
	for _, s := range append(run(chainA, 0, 600, 100), run(chainA, 600, 1300, 10)...) {
		counted.Note(f.Pack(s.Block, s.LogHashes()), now)
	}
	if got, want := counted.BytesPerSecond(now), float64(logindex.BlockBytes(10))/2; got != want {
		t.Errorf("the rate is %v, and not %v", got, want)
	}
	if got := counted.BytesPerSecond(now.Add(time.Hour)); got != 0 {
		t.Errorf("a chain that has stopped has the rate %v", got)
	}
}
