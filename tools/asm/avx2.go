package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const avx2Bytes = 32

// avx2 has too few registers for the states. So each round reads one copy of them on the stack and writes another, a row
// at a time, and sums the next round's parities as it goes. That takes 184 operations.
type avx2 struct {
	constants Mem
	// shuffles has the rotations that move whole bytes, by their bits. Any other takes three operations.
	shuffles    map[int]Mem
	state, next Mem
	// parity is of each column, mix is what theta adds to each, and row is what chi reads.
	parity, mix, row [5]reg.VecPhysical
	spare            reg.VecPhysical
}

func newAVX2(constants Mem) *avx2 {
	v := &avx2{
		constants: constants, shuffles: map[int]Mem{}, spare: reg.Y15,
		parity: [...]reg.VecPhysical{reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4},
		mix:    [...]reg.VecPhysical{reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9},
		row:    [...]reg.VecPhysical{reg.Y10, reg.Y11, reg.Y12, reg.Y13, reg.Y14},
	}
	for _, bits := range []int{8, 56} {
		v.shuffles[bits] = GLOBL(fmt.Sprint("rotate", bits), RODATA|NOPTR)
		for at := 0; at < avx2Bytes; at += wordBytes {
			var sources uint64
			for k := range wordBytes {
				sources |= uint64(at%16+(k+wordBytes-bits/8)%wordBytes) << (8 * k)
			}
			DATA(at, U64(sources))
		}
	}
	return v
}

func (*avx2) lanes() (string, int) { return "Four", 4 }

func (v *avx2) allocate() {
	const stateBytes = stateWords * avx2Bytes
	v.state = allocateAligned(2 * stateBytes)
	v.next = v.state.Offset(stateBytes)
}

func allocateAligned(bytes int) Mem {
	aligned := GP64()
	LEAQ(AllocLocal(bytes+avx2Bytes).Offset(avx2Bytes-1), aligned)
	ANDQ(I8(-avx2Bytes), aligned)
	return Mem{Base: aligned}
}

func (*avx2) word(state Mem, k int) Mem { return state.Offset(k * avx2Bytes) }

func (v *avx2) clear() {
	VPXOR(v.spare, v.spare, v.spare)
	for k := range stateWords {
		VMOVDQA(v.spare, v.word(v.state, k))
	}
}

func (v *avx2) load(words Mem) {
	for k := range stateWords {
		VMOVDQU(v.word(words, k), v.spare)
		VMOVDQA(v.spare, v.word(v.state, k))
	}
}

func (v *avx2) store(words Mem) {
	for k := range stateWords {
		VMOVDQA(v.word(v.state, k), v.spare)
		VMOVDQU(v.spare, v.word(words, k))
	}
}

func (v *avx2) blocks() func() { return blocksInRegisters(v, v.absorb) }

func (v *avx2) absorb(inputs []reg.Register) {
	even, odd := v.row[0], v.row[1]
	eachPair(func(first int, wanted [2]bool) {
		for k, half := range []reg.VecPhysical{even, odd} {
			VMOVDQU(wordAt(inputs[k], first), half.AsX())
			VINSERTI128(U8(1), wordAt(inputs[k+2], first), half, half)
		}
		for k, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
			if wanted[k] {
				unpack(odd, even, v.spare)
				VPXOR(v.word(v.state, first+k), v.spare, v.spare)
				VMOVDQA(v.spare, v.word(v.state, first+k))
			}
		}
	})
}

func (v *avx2) permute(blocksLeft reg.Register) {
	for x, parity := range v.parity {
		VMOVDQA(v.word(v.state, x), parity)
		for y := 1; y < 5; y++ {
			VPXOR(v.word(v.state, x+5*y), parity, parity)
		}
	}
	constant, pairsLeft := GP64(), GP64()
	LEAQ(v.constants, constant)
	MOVQ(U32(rounds/2), pairsLeft)
	Label("rounds")
	v.round(v.state, v.next, wordAt(constant, 0), stateWords)
	if blocksLeft != nil {
		both := GP64()
		LEAQ(Mem{Base: pairsLeft, Index: blocksLeft, Scale: 1}, both)
		CMPQ(both, U8(2))
		JNE(LabelRef("whole"))
		v.round(v.next, v.state, wordAt(constant, 1), sumWords)
		JMP(LabelRef("permuted"))
		Label("whole")
	}
	v.round(v.next, v.state, wordAt(constant, 1), stateWords)
	ADDQ(U8(2*wordBytes), constant)
	DECQ(pairsLeft)
	JNZ(LabelRef("rounds"))
	Label("permuted")
}

// round writes the first words of the next states.
func (v *avx2) round(from, to, constant Mem, words int) {
	for x, mix := range v.mix {
		v.rotate(1, v.parity[(x+1)%5], mix)
		VPXOR(v.parity[(x+4)%5], mix, mix)
	}
	for first := 0; first < words; first += 5 {
		for x, word := range v.row {
			m := moves[first+x]
			VPXOR(v.word(from, m.from), v.mix[m.from%5], word)
			v.rotate(m.bits, word, word)
		}
		for x := range min(5, words) {
			word := v.spare
			if first == 0 {
				word = v.parity[x]
			}
			VPANDN(v.row[(x+2)%5], v.row[(x+1)%5], word)
			VPXOR(v.row[x], word, word)
			if first+x == 0 {
				VPBROADCASTQ(constant, v.spare)
				VPXOR(v.spare, word, word)
			}
			VMOVDQA(word, v.word(to, first+x))
			if first > 0 {
				VPXOR(word, v.parity[x], v.parity[x])
			}
		}
	}
}

// rotate leaves to as it is for no bits.
func (v *avx2) rotate(bits int, from, to reg.VecPhysical) {
	if shuffle, ok := v.shuffles[bits]; ok {
		VPSHUFB(shuffle, from, to)
	} else if bits > 0 {
		VPSRLQ(U8(64-bits), from, v.spare)
		if bits == 1 {
			VPADDQ(from, from, to) // More ports can add than shift.
		} else {
			VPSLLQ(U8(bits), from, to)
		}
		VPOR(v.spare, to, to)
	}
}

// squeeze finds the first row where the last round has left it, in the parities' registers.
func (v *avx2) squeeze(sums reg.Register) {
	for first := 0; first < sumWords; first += 2 {
		for k, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
			unpack(v.parity[first+1], v.parity[first], v.spare)
			VMOVDQU(v.spare.AsX(), wordAt(sums, k*sumWords+first))
			VEXTRACTI128(U8(1), v.spare, wordAt(sums, (k+2)*sumWords+first))
		}
	}
}
