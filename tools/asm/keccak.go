package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// A state of Keccak-f[1600] has 25 words, of which word x+5y is lane (x, y) of FIPS 202. A vector holds the same word of
// several states, and each state is in one lane of the vectors.
const (
	stateWords, blockWords, sumWords = 25, 17, 4
	wordBytes, rounds                = 8, 24
)

// vectors is an instruction set.
type vectors interface {
	// lanes returns the suffix of its functions, and how many states a vector holds.
	lanes() (name string, count int)
	// allocate reserves room for the states.
	allocate()
	// load sets the states from interleaved words, or else to zero. store is its reverse.
	load(words *Mem)
	store(words Mem)
	// absorb XORs one block of each input into its state.
	absorb(inputs []reg.Register)
	// permute applies the rounds. If blocksLeft, unless nil, holds 1, only the words of the sums need be right.
	permute(blocksLeft reg.Register)
	// squeeze writes the start of each state, one after the other.
	squeeze(sums reg.Register)
}

func sum(v vectors) {
	name, _ := v.lanes()
	TEXT("sum"+name, 0, "func(inputs *[8]*byte, sums *[8][32]byte, blocks int)")
	v.allocate()
	v.load(nil)
	eachBlock(v, true)
	v.squeeze(Load(Param("sums"), GP64()))
	VZEROUPPER()
	RET()
}

func absorb(v vectors) {
	name, _ := v.lanes()
	TEXT("absorb"+name, 0, "func(words *[200]uint64, inputs *[8]*byte, blocks int)")
	v.allocate()
	v.load(&Mem{Base: Load(Param("words"), GP64())})
	eachBlock(v, false)
	v.store(Mem{Base: Load(Param("words"), GP64())})
	VZEROUPPER()
	RET()
}

func eachBlock(v vectors, onlySums bool) {
	_, count := v.lanes()
	inputs, left := pointers("inputs", count), Load(Param("blocks"), GP64())
	Label("block")
	v.absorb(inputs)
	if onlySums {
		v.permute(left)
	} else {
		v.permute(nil)
	}
	for _, input := range inputs {
		ADDQ(U32(blockWords*wordBytes), input)
	}
	DECQ(left)
	JNZ(LabelRef("block"))
}

// pointers loads the first of an argument's pointers.
func pointers(argument string, count int) (all []reg.Register) {
	array := Mem{Base: Load(Param(argument), GP64())}
	for k := range count {
		all = append(all, GP64())
		MOVQ(array.Offset(k*wordBytes), all[k])
	}
	return all
}

// roundConstants come from the shift register of FIPS 202, algorithm 5.
func roundConstants() Mem {
	constants, register := GLOBL("roundConstants", RODATA|NOPTR), byte(1)
	for round := range rounds {
		var constant uint64
		for j := range 7 {
			constant |= uint64(register&1) << (1<<j - 1)
			register = register<<1 ^ (register>>7)*0x71
		}
		DATA(round*wordBytes, U64(constant))
	}
	return constants
}

// move is what rho and pi bring to a word: another word, rotated to the left.
type move struct{ from, bits int }

// moves is by the word that is written. All but word 0 lie on one cycle.
var moves = func() (all [stateWords]move) {
	for t, x, y := 0, 1, 0; t < stateWords-1; t, x, y = t+1, y, (2*x+3*y)%5 {
		all[y+5*((2*x+3*y)%5)] = move{from: x + 5*y, bits: (t + 1) * (t + 2) / 2 % 64}
	}
	return all
}()

// eachPair calls do for the first of each two words of a block. The last word has no partner, and shares its neighbour.
func eachPair(do func(first int, wanted [2]bool)) {
	for first := 0; first < blockWords-1; first += 2 {
		do(first, [2]bool{true, true})
	}
	do(blockWords-2, [2]bool{false, true})
}

func wordAt(pointer reg.Register, word int) Mem { return Mem{Base: pointer, Disp: word * wordBytes} }
