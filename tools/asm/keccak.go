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

// vectors is a way to hold several states in an instruction set's vectors.
type vectors interface {
	// lanes returns the suffix of its functions, and how many states it holds.
	lanes() (name string, count int)
	// allocate reserves room for the states, and clear sets them to zero.
	allocate()
	clear()
	// blocks begins on the function's inputs. What it returns XORs the next block of each into its state.
	blocks() (absorb func())
	// permute applies the rounds. If blocksLeft, unless nil, holds 1, only the words of the sums need be right.
	permute(blocksLeft reg.Register)
	// squeeze writes the start of each state, one after the other.
	squeeze(sums reg.Register)
}

// resumable vectors can also go on from states that are kept as interleaved words.
type resumable interface {
	vectors
	load(words Mem)
	store(words Mem)
}

func sum(v vectors) {
	name, _ := v.lanes()
	TEXT("sum"+name, 0, "func(inputs []*byte, sums [][32]byte, blocks int)")
	v.allocate()
	v.clear()
	eachBlock(v, true)
	v.squeeze(Load(Param("sums").Base(), GP64()))
	VZEROUPPER()
	RET()
}

func absorb(v resumable) {
	name, _ := v.lanes()
	TEXT("absorb"+name, 0, "func(words *[200]uint64, inputs []*byte, blocks int)")
	v.allocate()
	v.load(Mem{Base: Load(Param("words"), GP64())})
	eachBlock(v, false)
	v.store(Mem{Base: Load(Param("words"), GP64())})
	VZEROUPPER()
	RET()
}

func eachBlock(v vectors, onlySums bool) {
	absorb, left := v.blocks(), Load(Param("blocks"), GP64())
	Label("block")
	absorb()
	if onlySums {
		v.permute(left)
	} else {
		v.permute(nil)
	}
	DECQ(left)
	JNZ(LabelRef("block"))
}

// blocksInRegisters is [vectors.blocks] for lanes so few that each one's pointer has a register.
func blocksInRegisters(v vectors, absorb func(inputs []reg.Register)) func() {
	_, count := v.lanes()
	array, inputs := Mem{Base: Load(Param("inputs").Base(), GP64())}, make([]reg.Register, count)
	for k := range inputs {
		inputs[k] = GP64()
		MOVQ(array.Offset(k*wordBytes), inputs[k])
	}
	return func() {
		absorb(inputs)
		for _, input := range inputs {
			ADDQ(U32(blockWords*wordBytes), input)
		}
	}
}

// eachRound loops over the rounds, whose constants lie a step apart. round writes so many of the states' first words.
// blocksLeft is as in [vectors.permute].
func eachRound(constants Mem, step int, blocksLeft reg.Register, round func(constant Mem, words int)) {
	constant, left := Mem{Base: GP64()}, GP64()
	LEAQ(constants, constant.Base)
	MOVQ(U32(rounds), left)
	Label("round")
	if blocksLeft != nil {
		both := GP64()
		LEAQ(Mem{Base: left, Index: blocksLeft, Scale: 1}, both)
		CMPQ(both, U8(2))
		JEQ(LabelRef("last"))
	}
	round(constant, stateWords)
	ADDQ(U8(step), constant.Base)
	DECQ(left)
	JNZ(LabelRef("round"))
	if blocksLeft != nil {
		JMP(LabelRef("permuted"))
		Label("last")
		round(constant, sumWords)
		Label("permuted")
	}
}

// roundConstants come from the shift register of FIPS 202, algorithm 5.
func roundConstants() (all [rounds]uint64) {
	register := byte(1)
	for round := range all {
		for j := range 7 {
			all[round] |= uint64(register&1) << (1<<j - 1)
			register = register<<1 ^ (register>>7)*0x71
		}
	}
	return all
}

func plainConstants() Mem {
	constants := GLOBL("roundConstants", RODATA|NOPTR)
	for round, constant := range roundConstants() {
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
