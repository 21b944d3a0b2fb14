package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	slices, slicedLanes = 4, 16
	// A sliced state has its words, and then what theta is to add to each of its columns.
	slicedWordBytes  = slices * avx2Bytes
	slicedStateBytes = (stateWords + 5) * slicedWordBytes
)

// sliced is AVX2 for sixteen states. AVX2 takes three operations to rotate bits, and one to rotate bytes. So here a
// byte holds the same bit of eight states, and each half of a vector has eight states of its own. A word takes four
// vectors, its slices: bit 4j+i is byte j of slice i. To rotate a word is then to read its slices in another order, and
// to rotate their bytes. For each four states a round takes 124 operations, and to slice a block 210.
type sliced struct {
	constants Mem
	// masks are for [sliced.transpose], and apart is the shuffle that parts a vector's even bytes from its odd ones.
	masks       [3]Mem
	apart       Mem
	state, next Mem
	// parities has those of the slice in hand and of the one before, in turn. row is what chi reads.
	parities [2][5]reg.VecPhysical
	row      [5]reg.VecPhysical
	spare    reg.VecPhysical
}

func newSliced() *sliced {
	v := &sliced{
		constants: GLOBL("slicedConstants", RODATA|NOPTR), spare: reg.Y15,
		parities: [2][5]reg.VecPhysical{{reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4}, {reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9}},
		row:      [...]reg.VecPhysical{reg.Y10, reg.Y11, reg.Y12, reg.Y13, reg.Y14},
	}
	for round, constant := range roundConstants() {
		var halves [2 * slices]uint64
		for bit := range 64 {
			j := bit / slices
			halves[bit%slices*2+j/wordBytes] |= (constant >> bit & 1) * 0xff << (j % wordBytes * 8)
		}
		for k, half := range halves {
			DATA(round*slices*xmmBytes+k*wordBytes, U64(half))
		}
	}
	for k, mask := range []uint32{0x55555555, 0x33333333, 0x0f0f0f0f} {
		v.masks[k] = table(fmt.Sprint("lowBits", 1<<k), mask)
	}
	v.apart = table("apart", 0x06040200, 0x0e0c0a08, 0x07050301, 0x0f0d0b09)
	return v
}

func (*sliced) lanes() (string, int) { return "Sixteen", slicedLanes }

func (v *sliced) allocate() {
	v.state, v.next = allocateAligned(2*slicedStateBytes), Mem{Base: GP64()}
	LEAQ(v.state.Offset(slicedStateBytes), v.next.Base)
}

func (*sliced) word(state Mem, k, slice int) Mem {
	return state.Offset(k*slicedWordBytes + slice*avx2Bytes)
}

func (v *sliced) mix(state Mem, column, slice int) Mem {
	return v.word(state, stateWords+column, slice)
}

func (v *sliced) clear() {
	VPXOR(v.spare, v.spare, v.spare)
	for k := range stateWords * slices {
		VMOVDQA(v.spare, v.state.Offset(k*avx2Bytes))
	}
}

// eight are the registers that [sliced.transpose] works on.
func (v *sliced) eight() []reg.VecPhysical { return append(v.parities[0][:], v.parities[1][:3]...) }

// transpose exchanges, in each byte, bit i of register k with bit k of register i.
func (v *sliced) transpose() {
	all, mask := v.eight(), v.row[0]
	for step := range v.masks {
		VPBROADCASTD(v.masks[step], mask)
		for k, bits := 0, 1<<step; k < len(all); k++ {
			if k&bits != 0 {
				continue
			}
			VPSRLQ(U8(bits), all[k], v.spare)
			VPXOR(all[k+bits], v.spare, v.spare)
			VPAND(mask, v.spare, v.spare)
			VPXOR(v.spare, all[k+bits], all[k+bits])
			VPSLLQ(U8(bits), v.spare, v.spare)
			VPXOR(v.spare, all[k], all[k])
		}
	}
}

// blocks has too few registers for its pointers, and reads each as it needs it.
func (v *sliced) blocks() (absorb func()) {
	inputs, at := Mem{Base: Load(Param("inputs").Base(), GP64())}, GP64()
	XORL(at.As32(), at.As32())
	return func() {
		words, end := Mem{Base: GP64()}, GP64()
		MOVQ(v.state.Base, words.Base)
		LEAQ(v.word(v.state, blockWords-1, 0), end)
		Label("pair")
		v.absorbPair(inputs, at, words, [2]bool{true, true})
		ADDQ(U8(2*wordBytes), at)
		ADDQ(U32(2*slicedWordBytes), words.Base)
		CMPQ(words.Base, end)
		JNE(LabelRef("pair"))
		SUBQ(U8(wordBytes), at) // The last word has no partner, and shares its neighbour.
		v.absorbPair(inputs, at, words.Offset(-slicedWordBytes), [2]bool{false, true})
		ADDQ(U8(2*wordBytes), at)
	}
}

// absorbPair XORs the two words at an offset of each input into two of the states'.
func (v *sliced) absorbPair(inputs Mem, at reg.Register, words Mem, wanted [2]bool) {
	all, input := v.eight(), Mem{Base: GP64(), Index: at, Scale: 1}
	for k, both := range all {
		MOVQ(inputs.Offset(k*wordBytes), input.Base)
		VMOVDQU(input, both.AsX())
		MOVQ(inputs.Offset((k+len(all))*wordBytes), input.Base)
		VINSERTI128(U8(1), input, both, both)
	}
	v.transpose()
	for k, unpack := range []func(...Op){VPUNPCKLBW, VPUNPCKHBW} {
		for slice := 0; wanted[k] && slice < slices; slice++ {
			unpack(all[slice+slices], all[slice], v.spare)
			VPXOR(v.word(words, k, slice), v.spare, v.spare)
			VMOVDQA(v.spare, v.word(words, k, slice))
		}
	}
}

func (v *sliced) permute(blocksLeft reg.Register) {
	for slice := range slices {
		for x, parity := range v.parities[slice%2] {
			VMOVDQA(v.word(v.state, x, slice), parity)
			for y := 1; y < 5; y++ {
				VPXOR(v.word(v.state, x+5*y, slice), parity, parity)
			}
		}
		v.noteMixes(v.state, slice)
	}
	eachRound(v.constants, slices*xmmBytes, blocksLeft, func(constant Mem, words int) {
		for slice := range slices {
			v.round(constant, slice, words)
		}
		XCHGQ(v.state.Base, v.next.Base)
	})
}

// round writes one slice of the first words of the next states.
func (v *sliced) round(constant Mem, slice, words int) {
	parities := v.parities[slice%2]
	for first := 0; first < words; first += 5 {
		for x, word := range v.row {
			m := moves[first+x]
			bit := (slice - m.bits + 64) % 64
			VMOVDQA(v.word(v.state, m.from, bit%slices), word)
			VPXOR(v.mix(v.state, m.from%5, bit%slices), word, word)
			if bytes := bit / slices; bytes > 0 {
				VPALIGNR(U8(bytes), word, word, word)
			}
		}
		for x := range min(5, words) {
			word := v.spare
			if first == 0 {
				word = parities[x]
			}
			VPANDN(v.row[(x+2)%5], v.row[(x+1)%5], word)
			VPXOR(v.row[x], word, word)
			if first+x == 0 && slice != 2 { // A round's constant has only bits 0, 1, 3, 7, 15, 31 and 63.
				VBROADCASTI128(constant.Offset(slice*xmmBytes), v.spare)
				VPXOR(v.spare, word, word)
			}
			VMOVDQA(word, v.word(v.next, first+x, slice))
			if first > 0 {
				VPXOR(word, parities[x], parities[x])
			}
		}
	}
	if words == stateWords {
		v.noteMixes(v.next, slice)
	}
}

// noteMixes follows each slice's parities. A slice's mixes need those of the slice before, so the first is finished last.
func (v *sliced) noteMixes(state Mem, slice int) {
	parities, before := v.parities[slice%2], v.parities[1-slice%2]
	for x := range 5 {
		left, right := (x+4)%5, (x+1)%5
		if slice == 0 {
			VMOVDQA(parities[left], v.mix(state, x, 0))
			continue
		}
		VPXOR(parities[left], before[right], v.spare)
		VMOVDQA(v.spare, v.mix(state, x, slice))
		if slice == slices-1 {
			VPALIGNR(U8(xmmBytes-1), parities[right], parities[right], v.spare)
			VPXOR(v.mix(state, x, 0), v.spare, v.spare)
			VMOVDQA(v.spare, v.mix(state, x, 0))
		}
	}
}

// squeeze undoes what [sliced.absorbPair] does.
func (v *sliced) squeeze(sums reg.Register) {
	all, apart, pair := v.eight(), v.row[1], v.row[2:4]
	VBROADCASTI128(v.apart, apart)
	for first := 0; first < sumWords; first += 2 {
		for slice := range slices {
			for k, word := range pair {
				VMOVDQA(v.word(v.state, first+k, slice), word)
				VPSHUFB(apart, word, word)
			}
			VPUNPCKLQDQ(pair[1], pair[0], all[slice])
			VPUNPCKHQDQ(pair[1], pair[0], all[slice+slices])
		}
		v.transpose()
		for k, both := range all {
			VMOVDQU(both.AsX(), wordAt(sums, k*sumWords+first))
			VEXTRACTI128(U8(1), both, wordAt(sums, (k+len(all))*sumWords+first))
		}
	}
}
