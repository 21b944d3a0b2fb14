#include "go_asm.h"
#include "textflag.h"

// X1 and X2 hold the state, and X3 to X6 the last sixteen words of the schedule.

#define FOUR_ROUNDS(at, words) \
	MOVOU (at)(SI), X0; PADDD words, X0; SHA256RNDS2 X0, X1, X2; PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, X2, X1

// NEXT_FOUR replaces a, the oldest four words, by the next four, and uses them.
#define NEXT_FOUR(at, a, b, c, d) \
	SHA256MSG1 b, a; MOVO d, X7; PALIGNR $4, c, X7; PADDD X7, a; SHA256MSG2 d, a; FOUR_ROUNDS(at, a)

#define NEXT_SIXTEEN(at) \
	NEXT_FOUR(at, X3, X4, X5, X6); NEXT_FOUR(at+16, X4, X5, X6, X3); \
	NEXT_FOUR(at+32, X5, X6, X3, X4); NEXT_FOUR(at+48, X6, X3, X4, X5)

// func sumKeyed(inputs *Keyed, count int, tables *shaTables)
TEXT ·sumKeyed(SB), NOSPLIT, $0-24
	MOVQ inputs+0(FP), DI
	MOVQ count+8(FP), CX
	MOVQ tables+16(FP), SI
	MOVOU shaTables_swap(SI), X8
	MOVOU shaTables_reverse(SI), X9

input:
	MOVOU shaTables_start(SI), X1
	MOVOU (shaTables_start+16)(SI), X2
	MOVOU (DI), X3; PSHUFB X8, X3
	MOVOU 16(DI), X4; PSHUFB X8, X4
	MOVOU 32(DI), X5; PSHUFB X8, X5
	MOVOU shaTables_padding(SI), X6
	FOUR_ROUNDS(0, X3); FOUR_ROUNDS(16, X4); FOUR_ROUNDS(32, X5); FOUR_ROUNDS(48, X6)
	NEXT_SIXTEEN(64); NEXT_SIXTEEN(128); NEXT_SIXTEEN(192)
	MOVOU shaTables_start(SI), X0; PADDD X0, X1
	MOVOU (shaTables_start+16)(SI), X0; PADDD X0, X2
	PUNPCKHQDQ X1, X2
	PSHUFB X9, X2
	MOVOU X2, (DI)
	ADDQ $48, DI
	DECQ CX
	JNZ input

	RET
