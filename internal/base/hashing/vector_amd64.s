#include "textflag.h"

// func vzeroupper()
TEXT ·vzeroupper(SB), NOSPLIT, $0-0
	VZEROUPPER
	RET

// Each of Z0 to Z24 holds one word of eight states: word x+5y is lane (x, y) of FIPS 202.

#define LOAD(at, a, b, c, d, e) \
	VMOVDQU64 (at)(DI), a; VMOVDQU64 (at+64)(DI), b; VMOVDQU64 (at+128)(DI), c; VMOVDQU64 (at+192)(DI), d; VMOVDQU64 (at+256)(DI), e

#define STORE(at, a, b, c, d, e) \
	VMOVDQU64 a, (at)(DI); VMOVDQU64 b, (at+64)(DI); VMOVDQU64 c, (at+128)(DI); VMOVDQU64 d, (at+192)(DI); VMOVDQU64 e, (at+256)(DI)

// XOR3 sets to ^= a ^ b, and ANDN_XOR sets to ^= ^a & b.
#define XOR3(a, b, to) VPTERNLOGQ $0x96, b, a, to
#define ANDN_XOR(a, b, to) VPTERNLOGQ $0xd2, b, a, to

#define PARITY(sum, a, b, c, d, e) \
	VMOVDQA64 a, sum; XOR3(b, c, sum); XOR3(d, e, sum)

#define THETA(left, right, a, b, c, d, e) \
	VPROLQ $1, right, Z30; XOR3(left, Z30, a); XOR3(left, Z30, b); XOR3(left, Z30, c); XOR3(left, Z30, d); XOR3(left, Z30, e)

#define CHI(a, b, c, d, e) \
	VMOVDQA64 a, Z25; VMOVDQA64 b, Z26; \
	ANDN_XOR(b, c, a); ANDN_XOR(c, d, b); ANDN_XOR(d, e, c); ANDN_XOR(e, Z25, d); ANDN_XOR(Z25, Z26, e)

// func permuteEight(words *[25 * maxLanes]uint64, roundConstants *[24]uint64)
TEXT ·permuteEight(SB), NOSPLIT, $0-16
	MOVQ words+0(FP), DI
	MOVQ roundConstants+8(FP), SI
	LOAD(0, Z0, Z1, Z2, Z3, Z4)
	LOAD(320, Z5, Z6, Z7, Z8, Z9)
	LOAD(640, Z10, Z11, Z12, Z13, Z14)
	LOAD(960, Z15, Z16, Z17, Z18, Z19)
	LOAD(1280, Z20, Z21, Z22, Z23, Z24)
	MOVQ $24, CX

round:
	PARITY(Z25, Z0, Z5, Z10, Z15, Z20)
	PARITY(Z26, Z1, Z6, Z11, Z16, Z21)
	PARITY(Z27, Z2, Z7, Z12, Z17, Z22)
	PARITY(Z28, Z3, Z8, Z13, Z18, Z23)
	PARITY(Z29, Z4, Z9, Z14, Z19, Z24)
	THETA(Z29, Z26, Z0, Z5, Z10, Z15, Z20)
	THETA(Z25, Z27, Z1, Z6, Z11, Z16, Z21)
	THETA(Z26, Z28, Z2, Z7, Z12, Z17, Z22)
	THETA(Z27, Z29, Z3, Z8, Z13, Z18, Z23)
	THETA(Z28, Z25, Z4, Z9, Z14, Z19, Z24)

	// Rho and pi: the words but the first move round one cycle, each rotated as it goes.
	VMOVDQA64 Z1, Z25
	VPROLQ $44, Z6, Z1
	VPROLQ $20, Z9, Z6
	VPROLQ $61, Z22, Z9
	VPROLQ $39, Z14, Z22
	VPROLQ $18, Z20, Z14
	VPROLQ $62, Z2, Z20
	VPROLQ $43, Z12, Z2
	VPROLQ $25, Z13, Z12
	VPROLQ $8, Z19, Z13
	VPROLQ $56, Z23, Z19
	VPROLQ $41, Z15, Z23
	VPROLQ $27, Z4, Z15
	VPROLQ $14, Z24, Z4
	VPROLQ $2, Z21, Z24
	VPROLQ $55, Z8, Z21
	VPROLQ $45, Z16, Z8
	VPROLQ $36, Z5, Z16
	VPROLQ $28, Z3, Z5
	VPROLQ $21, Z18, Z3
	VPROLQ $15, Z17, Z18
	VPROLQ $10, Z11, Z17
	VPROLQ $6, Z7, Z11
	VPROLQ $3, Z10, Z7
	VPROLQ $1, Z25, Z10

	CHI(Z0, Z1, Z2, Z3, Z4)
	CHI(Z5, Z6, Z7, Z8, Z9)
	CHI(Z10, Z11, Z12, Z13, Z14)
	CHI(Z15, Z16, Z17, Z18, Z19)
	CHI(Z20, Z21, Z22, Z23, Z24)
	VPXORQ.BCST (SI), Z0, Z0
	ADDQ $8, SI
	DECQ CX
	JNZ round

	STORE(0, Z0, Z1, Z2, Z3, Z4)
	STORE(320, Z5, Z6, Z7, Z8, Z9)
	STORE(640, Z10, Z11, Z12, Z13, Z14)
	STORE(960, Z15, Z16, Z17, Z18, Z19)
	STORE(1280, Z20, Z21, Z22, Z23, Z24)
	VZEROUPPER
	RET
