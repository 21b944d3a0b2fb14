//go:build floods

package stories

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const indexFormat = "belay log index: keyed fingerprints"

// writeHistory gives a stopped validator the index of so many segments of A's empty final blocks, as months of running would.
func writeHistory(t *testing.T, v *node, segments uint64) {
	var logged []byte // the start of each file of the agreed log, where the index's key is
	_ = filepath.WalkDir(filepath.Join(v.config.DataDir, "log"), func(path string, _ os.DirEntry, _ error) error {
		text, _ := os.ReadFile(path)
		logged = append(logged, text[:min(len(text), 1<<18)]...)
		return nil
	})
	folders, _ := filepath.Glob(filepath.Join(v.config.DataDir, "index", "format-*"))
	var salt uint64
	for i := range len(logged) - 32 {
		if derived := sha256.Sum256(append(logged[i:i+32:i+32], indexFormat...)); "format-"+hex.EncodeToString(derived[:8]) == filepath.Base(folders[0]) {
			salt = binary.BigEndian.Uint64(derived[8:])
		}
	}
	if salt == 0 {
		t.Fatal("the index's key is not in the agreed log")
	}
	sum := func(seed uint64, data []byte) uint64 {
		d := xxhash.NewWithSeed(seed)
		_, _ = d.Write(data)
		return d.Sum64()
	}
	dir, seed := filepath.Join(folders[0], v.A.ID.String()), sum(salt, v.A.ID[:])
	must(t, os.MkdirAll(dir, 0o700))
	for first := uint64(0); first < segments*256; first += 256 {
		var records []byte
		for number := first; number < first+256; number++ {
			for kind := byte(1); kind <= 2; kind++ { // the block, and the mark that it is final
				r := append(binary.BigEndian.AppendUint64([]byte{kind}, number), bytes.Repeat([]byte{7}, 64)...)
				r = append(binary.BigEndian.AppendUint64(r, genesisTime), make([]byte, 12)...)
				records = binary.BigEndian.AppendUint64(append(records, r...), sum(seed, r))
			}
		}
		path := filepath.Join(dir, fmt.Sprintf("%012d", first))
		must(t, os.WriteFile(path+".records", records, 0o600))
		must(t, os.WriteFile(path+".pages", nil, 0o600))
	}
}

// besiegeALongHistory returns a siege, and what draws a place in its history. A claim that names a segment which is
// not open has 512 records read and indexed. Four chains with 2 s blocks leave 4,725 segments in a week, and 1,024 stay open.
func besiegeALongHistory(t *testing.T, who attacker) (s *siege, anywhere func() message.Position) {
	const segments = 4725
	s = newSiege(t, who, func(n *network) {
		n.A.Move((&block{Block: api.Block{Number: segments*256 + 1000, Hash: common.Hash{1}}, Chain: n.A, Time: genesisTime}).Child())
	}, nil)
	for _, v := range s.voters {
		v.stop()
		writeHistory(t, v, segments)
	}
	s.launchAll()
	for _, v := range s.voters {
		v.shows("cross-unsafe", s.sound)
	}
	time.Sleep(3 * time.Second)
	return s, func() message.Position {
		return message.Position{ChainID: s.A.ID, BlockNumber: rand.Uint64N(segments * 256), Timestamp: genesisTime}
	}
}

func TestIsolationWithALongHistoryBeginsWithReadyVoters(t *testing.T) {
	s, _ := besiegeALongHistory(t, oneAddress)
	s.allReady()
}

func TestIsolationFromChecksAllOverTheDisksHistory(t *testing.T) {
	fromEach(t, attackers, func(t *testing.T, who attacker) {
		s, anywhere := besiegeALongHistory(t, who)
		var requests [][]byte
		for range 64 {
			requests = append(requests, postOf(s.key, forgeries(200, genesisTime+10, anywhere)))
		}
		s.attack(256, func(ctx context.Context, v *node) { s.once(ctx, v, requests[rand.N(len(requests))]) })
		s.holdsFor(15 * time.Second)
	})
}

func TestIsolationFromVastChecksByManyKeys(t *testing.T) {
	s, anywhere := besiegeALongHistory(t, anotherKey)
	vast := forgeries(25_000, genesisTime+10, anywhere)
	for _, key := range s.accomplices(8) {
		s.attack(2, s.repeat(postOf(key, vast)))
	}
	s.holdsFor(15 * time.Second)
}
