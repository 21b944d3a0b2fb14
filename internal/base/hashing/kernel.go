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
	name  string
	lanes int
	// sum hashes whole inputs, and absorb a part of each.
	sum    func(inputs *[maxLanes]*byte, sums *[maxLanes]common.Hash, blocks int)
	absorb func(words *states, inputs *[maxLanes]*byte, blocks int)
}

const portableLanes = 4

var (
	portable = &kernel{"portable", portableLanes, sumPortably, absorbPortably}
	quickest = kernels()[0]
)

func sumPortably(inputs *[maxLanes]*byte, sums *[maxLanes]common.Hash, blocks int) {
	var four keccakf1600.StateX4
	words := four.Initialize(false)
	absorbInto(&four, words, inputs, blocks)
	for lane := range portableLanes {
		squeeze(&sums[lane], words[lane:], portableLanes)
	}
}

func absorbPortably(words *states, inputs *[maxLanes]*byte, blocks int) {
	var four keccakf1600.StateX4
	own := four.Initialize(false)
	copy(own, words[:])
	absorbInto(&four, own, inputs, blocks)
	copy(words[:], own)
}

func absorbInto(four *keccakf1600.StateX4, words []uint64, inputs *[maxLanes]*byte, blocks int) {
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
