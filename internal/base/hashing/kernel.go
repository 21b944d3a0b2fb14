package hashing

import (
	"encoding/binary"
	"unsafe"

	"github.com/cloudflare/circl/simd/keccakf1600"
	"github.com/ethereum/go-ethereum/common"
)

const stateWords = 25

// states has word w of lane k at w*lanes + k.
type states = [stateWords * maxLanes]uint64

// kernel advances several hashes together, one in each lane. Every input is padded, and has at least so many blocks.
type kernel struct {
	name string
	// absorb takes a part of an input in each of so many lanes.
	lanes  int
	absorb func(words *states, inputs []*byte, blocks int)
	// summers has the widest first, which is the quickest for each input.
	summers []summer
}

// summer hashes so many whole inputs.
type summer struct {
	width int
	sum   func(inputs []*byte, sums []common.Hash, blocks int)
}

// sum hashes the first count of some inputs. It may go on to the next multiple of maxWidth.
func (k *kernel) sum(inputs []*byte, sums []common.Hash, count, blocks int) {
	done := 0
	for i, s := range k.summers {
		for narrowest := i == len(k.summers)-1; done < count && (narrowest || s.isWorth(count-done)); done += s.width {
			s.sum(inputs[done:done+s.width], sums[done:done+s.width], blocks)
		}
	}
}

// isWorth reports whether so many inputs would keep enough of its lanes busy.
func (s summer) isWorth(count int) bool { return 4*count > 3*s.width }

const portableLanes = 4

var (
	portable = &kernel{"portable", portableLanes, absorbPortably, []summer{{portableLanes, sumPortably}}}
	quickest = kernels()[0]
)

func sumPortably(inputs []*byte, sums []common.Hash, blocks int) {
	var four keccakf1600.StateX4
	words := four.Initialize(false)
	absorbInto(&four, words, inputs, blocks)
	for lane := range portableLanes {
		squeeze(&sums[lane], words[lane:], portableLanes)
	}
}

func absorbPortably(words *states, inputs []*byte, blocks int) {
	var four keccakf1600.StateX4
	own := four.Initialize(false)
	copy(own, words[:])
	absorbInto(&four, own, inputs, blocks)
	copy(words[:], own)
}

func absorbInto(four *keccakf1600.StateX4, words []uint64, inputs []*byte, blocks int) {
	state := (*[stateWords * portableLanes]uint64)(words)
	for at := 0; at < blocks*blockBytes; at += blockBytes {
		for lane, input := range inputs[:portableLanes] {
			block := (*[blockBytes]byte)(unsafe.Slice(input, at+blockBytes)[at:])
			for w := range blockBytes / 8 {
				state[portableLanes*w+lane] ^= binary.LittleEndian.Uint64(block[8*w:])
			}
		}
		four.Permute()
	}
}

// squeeze takes a sum from a lane, whose words lie a step apart.
func squeeze(sum *common.Hash, words []uint64, step int) {
	for w := range common.HashLength / 8 {
		binary.LittleEndian.PutUint64(sum[8*w:], words[w*step])
	}
}
