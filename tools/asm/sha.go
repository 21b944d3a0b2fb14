package main

import (
	"math"
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const keyedBytes, xmmBytes = 48, 16

// sumKeyed hashes inputs of 48 bytes with SHA-256, and writes half of each sum over its input.
func sumKeyed() {
	// The constants of FIPS 180-4 are the fractions of the square and cube roots of the first primes.
	var squares, cubes []uint32
	for n := int64(2); len(cubes) < 64; n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			squares, cubes = append(squares, fraction(math.Sqrt(float64(n)))), append(cubes, fraction(math.Cbrt(float64(n))))
		}
	}
	constants := table("shaRounds", cubes...)
	// The instructions take the state as f, e, b, a, and then h, g, d, c.
	start := table("shaStart", squares[5], squares[4], squares[1], squares[0], squares[7], squares[6], squares[3], squares[2])
	padding := table("shaPadding", 1<<31, 0, 0, 8*keyedBytes)
	swapBytes := table("swapBytes", 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f)
	reverse := table("reverse", 0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203)

	TEXT("sumKeyed", NOSPLIT, "func(inputs *[48]byte, count int)")
	input, left := Mem{Base: Load(Param("inputs"), GP64())}, Load(Param("count"), GP64())
	low, high, spare := reg.X1, reg.X2, reg.X7
	schedule := []reg.VecPhysical{reg.X3, reg.X4, reg.X5, reg.X6} // its last sixteen words
	Label("input")
	MOVOU(start, low)
	MOVOU(start.Offset(xmmBytes), high)
	MOVOU(swapBytes, spare)
	for k, words := range schedule[:3] {
		MOVOU(input.Offset(k*xmmBytes), words)
		PSHUFB(spare, words)
	}
	MOVOU(padding, schedule[3])
	for k := range 16 {
		words := schedule[k%4]
		if k >= 4 {
			SHA256MSG1(schedule[(k+1)%4], words)
			MOVO(schedule[(k+3)%4], spare)
			PALIGNR(U8(4), schedule[(k+2)%4], spare)
			PADDD(spare, words)
			SHA256MSG2(schedule[(k+3)%4], words)
		}
		MOVOU(constants.Offset(k*xmmBytes), reg.X0)
		PADDD(words, reg.X0)
		SHA256RNDS2(reg.X0, low, high)
		PSHUFD(U8(0x0e), reg.X0, reg.X0)
		SHA256RNDS2(reg.X0, high, low)
	}
	for k, half := range []reg.VecPhysical{low, high} {
		MOVOU(start.Offset(k*xmmBytes), spare)
		PADDD(spare, half)
	}
	PUNPCKHQDQ(low, high)
	MOVOU(reverse, spare)
	PSHUFB(spare, high)
	MOVOU(high, input)
	ADDQ(U8(keyedBytes), input.Base)
	DECQ(left)
	JNZ(LabelRef("input"))
	RET()
}

func fraction(root float64) uint32 { return uint32(uint64(root * (1 << 32))) }

func table(name string, words ...uint32) Mem {
	at := GLOBL(name, RODATA|NOPTR)
	for k, word := range words {
		DATA(4*k, U32(word))
	}
	return at
}
