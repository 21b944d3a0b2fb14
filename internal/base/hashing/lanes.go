package hashing

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
)

// lane is one of the hashes in progress.
type lane struct {
	// words begins with the lane's first word. The others follow at intervals of step.
	words []uint64
	step  int
	rest  []byte
	sum   *common.Hash // nil while the lane is idle
}

// sumInLanes hashes the long inputs. A lane takes the next one as soon as it is free, so they may differ in length.
func (b *Batch) sumInLanes(sums []common.Hash) {
	words := b.wide[:]
	if b.lanes < maxLanes {
		words = b.narrow.Initialize(false)
	}
	var all [maxLanes]lane
	work := all[:b.lanes]
	for waiting, left := b.long, len(b.long); left > 0; {
		for k := range work {
			if work[k].sum == nil && len(waiting) > 0 {
				work[k] = lane{words[k:], b.lanes, b.input(waiting[0]), &sums[waiting[0]]}
				waiting = waiting[1:]
				for w := range 25 {
					words[w*b.lanes+k] = 0
				}
			}
			work[k].absorb()
		}
		b.permute()
		for k := range work {
			if work[k].finish() {
				left--
			}
		}
	}
}

func (b *Batch) input(i int) []byte {
	if i == 0 {
		return b.blocks[:b.ends[0]]
	}
	return b.blocks[b.ends[i-1]:b.ends[i]]
}

func (l *lane) absorb() {
	if l.sum == nil {
		return
	}
	block, words, step := (*[blockBytes]byte)(l.rest), l.words, l.step
	for w := range blockBytes / 8 {
		words[w*step] ^= binary.LittleEndian.Uint64(block[8*w:])
	}
	l.rest = l.rest[blockBytes:]
}

func (l *lane) finish() bool {
	if l.sum == nil || len(l.rest) > 0 {
		return false
	}
	for w := range common.HashLength / 8 {
		binary.LittleEndian.PutUint64(l.sum[8*w:], l.words[w*l.step])
	}
	l.sum = nil
	return true
}
