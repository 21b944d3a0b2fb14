package logindex_test

import (
	"os"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

func TestAWrongReadingNeverComesBackFromTheDisk(t *testing.T) {
	for _, written := range []bool{true, false} {
		dir, block := t.TempDir(), newSample(chainA, 5, 0, 70)
		x := manual(t, dir, logindex.Options{})
		put(x, block.Block, block.Misread())
		if written {
			store(t, x, newSample(chainB, 1, 0, 1))
		}
		x.Replace(x.Format.Pack(block.Block, block.LogHashes()).AsCorrection())
		store(t, x, block)
		block.Expect(t, manual(t, dir, logindex.Options{}), logindex.Matches)

		// A power loss takes the second record.
		if err := os.Truncate(segmentPath(x)+logindex.RecordsSuffix, logindex.RecordBytes); err != nil {
			t.Fatal(err)
		}
		block.Expect(t, manual(t, dir, logindex.Options{}), logindex.Missing)
	}
}
