package ethrpc

import (
	"bytes"
	"errors"
	"math"
	"os"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/internal/base/hashing"
)

// A mapped page that its file has lost raises SIGBUS, as does one that the disk fails to read or write.
func TestADisksErrorInASpoolFailsOnlyThatReading(t *testing.T) {
	t.Parallel()
	for name, touch := range map[string]func(*spool){
		"a write":         func(s *spool) { s.reply[0] = 1 },
		"a short receipt": func(s *spool) { hashLeaves([][]byte{make([]byte, 100), s.reply[:100]}, false, false) },
		"a long receipt":  func(s *spool) { hashLeaves([][]byte{s.reply}, false, false) },
	} {
		var file *os.File
		limits := &Limits{SpoolDir: t.TempDir()}
		limits.freeDisk = func(f *os.File) (uint64, error) { file = f; return math.MaxUint64, nil }
		err := limits.withSpool(new(atomic.Int64), bytes.NewReader(make([]byte, 2*maxBatchedBytes)), false, func(s *spool) error {
			if err := file.Truncate(0); err != nil {
				return err
			}
			touch(s)
			return nil
		})
		if !errors.Is(err, errSpoolFailed) || limits.spooledBytes.Load() != 0 {
			t.Errorf("%s gives %v", name, err)
		}

		batch, sums := hashing.NewBatch(), make([]common.Hash, 3)
		batch.Add([]byte(name), nil)
		if batch.Sum(sums); sums[0] != crypto.Keccak256Hash([]byte(name)) {
			t.Errorf("after %s, the next hash is wrong", name)
		}
	}
}
