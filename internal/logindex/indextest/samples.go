package indextest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// At peak an average block has 20,000 logs, and the busiest chain's about 77,000.
const AverageLogs, HottestLogs = 20_000, 77_000

var ChainA, ChainB = message.ChainIDFromUint64(10), message.ChainID{0xff, 31: 10}

// Sample is a made-up block. Its logs follow from its hash.
type Sample struct {
	logindex.Block
	Logs int
}

func blockHash(chain message.ChainID, number uint64, branch int) common.Hash {
	return sha256.Sum256(fmt.Append(nil, chain, number, branch))
}

func NewSample(chain message.ChainID, number uint64, branch, logs int) Sample {
	return Sample{logindex.Block{
		Chain: chain, Number: number, Time: 1000 + 2*number,
		Hash: blockHash(chain, number, branch), Parent: blockHash(chain, number-1, branch),
	}, logs}
}

func (s Sample) LogHash(i int) common.Hash {
	hash := s.Hash
	binary.BigEndian.PutUint32(hash[:], uint32(i))
	return hash
}

func (s Sample) LogHashes() []common.Hash {
	hashes := make([]common.Hash, s.Logs)
	for i := range hashes {
		hashes[i] = s.LogHash(i)
	}
	return hashes
}

// Misread returns the block's log hashes, with one bit of the first flipped.
func (s Sample) Misread() []common.Hash {
	hashes := s.LogHashes()
	hashes[0][31] ^= 1
	return hashes
}

func (s Sample) Claim(i int) message.Claim {
	at := message.Position{ChainID: s.Chain, BlockNumber: s.Number, Timestamp: s.Time, LogIndex: uint32(i)}
	return message.Claim{Position: at, Checksum: at.Checksum(s.LogHash(i))}
}

func (s Sample) Header() ethrpc.Header {
	return ethrpc.Header{Number: s.Number, Hash: s.Hash, Parent: s.Parent, Time: s.Time}
}

func Run(chain message.ChainID, from, to uint64, logs int) []Sample {
	var samples []Sample
	for n := from; n < to; n++ {
		samples = append(samples, NewSample(chain, n, 0, logs))
	}
	return samples
}

// Past is three segments and a bit. Its blocks have no logs, part of a page, whole pages, or more.
func Past() []Sample {
	blocks := Run(ChainA, 0, 3*logindex.SegmentHeights+10, 0)
	for i := range blocks {
		blocks[i].Logs = []int{1, 0, logindex.PageEntries, 2*logindex.PageEntries + 5}[i%4]
	}
	return blocks
}

// ForkOf returns other blocks at the same heights.
func ForkOf(blocks []Sample) (fork []Sample) {
	for i, s := range blocks {
		fork = append(fork, NewSample(s.Chain, s.Number, 1, s.Logs))
		if i > 0 {
			fork[i].Parent = fork[i-1].Hash
		}
	}
	return fork
}

// EndingNow restamps a run of blocks, one a second, so that the last was made just now.
func EndingNow(blocks []Sample) []Sample {
	for i := range blocks {
		blocks[i].Time = uint64(time.Now().Unix()) - uint64(len(blocks)-1-i)
	}
	return blocks
}

func InMilliseconds(s Sample) Sample {
	s.Time = uint64(time.Now().UnixMilli())
	return s
}

// Among lists some voters as one of them sees them.
func Among(count, self int) (voters []logindex.Voter) {
	for k := range count {
		voters = append(voters, logindex.Voter{Name: fmt.Sprint("validator-", k), Self: k == self})
	}
	return voters
}
