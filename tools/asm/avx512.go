package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	avx512Bytes = 64
	// These are truth tables for VPTERNLOGQ c, b, a: a ^= b ^ c, and a ^= ^b & c.
	xorBoth, xorAndNot = U8(0x96), U8(0xd2)
)

// avx512 keeps each word of the states in a register of its own. A round takes 90 operations.
type avx512 struct {
	constants Mem
	words     [stateWords]reg.Register
	spare     [6]reg.Register
}

func (*avx512) lanes() (string, int) { return "Eight", 8 }

func (v *avx512) allocate() {
	for k := range v.words {
		v.words[k] = reg.Vector.Lookup(reg.Index(k), reg.S512)
	}
	for k := range v.spare {
		v.spare[k] = reg.Vector.Lookup(reg.Index(stateWords+k), reg.S512)
	}
}

func (v *avx512) clear() {
	for _, word := range v.words {
		VPXORQ(word, word, word)
	}
}

func (v *avx512) load(words Mem) {
	for k, word := range v.words {
		VMOVDQU64(words.Offset(k*avx512Bytes), word)
	}
}

func (v *avx512) store(words Mem) {
	for k, word := range v.words {
		VMOVDQU64(word, words.Offset(k*avx512Bytes))
	}
}

func (v *avx512) blocks() func() { return blocksInRegisters(v, v.absorb) }

func (v *avx512) absorb(inputs []reg.Register) {
	even, odd, word := v.spare[0], v.spare[1], v.spare[2]
	eachPair(func(first int, wanted [2]bool) {
		for k, half := range []reg.Register{even, odd} {
			VBROADCASTI32X4(wordAt(inputs[k], first), half)
			for quarter := 1; quarter < 4; quarter++ {
				VINSERTI32X4(U8(quarter), wordAt(inputs[k+2*quarter], first), half, half)
			}
		}
		for k, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
			if wanted[k] {
				unpack(odd, even, word)
				VPXORQ(word, v.words[first+k], v.words[first+k])
			}
		}
	})
}

func (v *avx512) permute(blocksLeft reg.Register) {
	eachRound(v.constants, wordBytes, blocksLeft, func(constant Mem, words int) {
		if words == stateWords {
			v.theta(func(int) bool { return true })
			v.rhoAndPi()
		} else { // The first row comes from the diagonal.
			v.theta(func(word int) bool { return word%6 == 0 })
			for to := 1; to < 5; to++ {
				VPROLQ(U8(moves[to].bits), v.words[moves[to].from], v.words[to])
			}
		}
		for first := 0; first < words; first += 5 {
			v.chi(v.words[first : first+5])
		}
		VPXORQ_BCST(constant, v.words[0], v.words[0])
	})
}

func (v *avx512) theta(wanted func(word int) bool) {
	parities, rotated := v.spare[:5], v.spare[5]
	for x, parity := range parities {
		VMOVDQA64(v.words[x], parity)
		VPTERNLOGQ(xorBoth, v.words[x+10], v.words[x+5], parity)
		VPTERNLOGQ(xorBoth, v.words[x+20], v.words[x+15], parity)
	}
	for x := range 5 {
		VPROLQ(U8(1), parities[(x+1)%5], rotated)
		for word := x; word < stateWords; word += 5 {
			if wanted(word) {
				VPTERNLOGQ(xorBoth, rotated, parities[(x+4)%5], v.words[word])
			}
		}
	}
}

// rhoAndPi goes once round the cycle of words, so each is read just before it is written.
func (v *avx512) rhoAndPi() {
	VMOVDQA64(v.words[1], v.spare[0])
	to := 1
	for ; moves[to].from != 1; to = moves[to].from {
		VPROLQ(U8(moves[to].bits), v.words[moves[to].from], v.words[to])
	}
	VPROLQ(U8(moves[to].bits), v.spare[0], v.words[to])
}

func (v *avx512) chi(row []reg.Register) {
	VMOVDQA64(row[0], v.spare[0])
	VMOVDQA64(row[1], v.spare[1])
	before := []reg.Register{row[0], row[1], row[2], row[3], row[4], v.spare[0], v.spare[1]}
	for x, word := range row {
		VPTERNLOGQ(xorAndNot, before[x+2], before[x+1], word)
	}
}

func (v *avx512) squeeze(sums reg.Register) {
	for first := 0; first < sumWords; first += 2 {
		for k, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
			unpack(v.words[first+1], v.words[first], v.spare[0])
			for quarter := range 4 {
				VEXTRACTI32X4(U8(quarter), v.spare[0], wordAt(sums, (k+2*quarter)*sumWords+first))
			}
		}
	}
}
