#include "textflag.h"

// func hexSteps(out, data *byte, steps int, digits *[16]byte)
TEXT ·hexSteps(SB), NOSPLIT, $0-32
	MOVQ out+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ steps+16(FP), CX
	MOVQ digits+24(FP), AX
	VBROADCASTI128 (AX), Y2

step:
	// Each byte gets 16 bits. Its high half goes to the first eight, and its low half to the second.
	VPMOVZXBW (SI), Y0
	VPSLLW $12, Y0, Y1
	VPOR Y1, Y0, Y0
	VPSRLW $4, Y0, Y0
	VPSHUFB Y0, Y2, Y0
	VMOVDQU Y0, (DI)
	ADDQ $16, SI
	ADDQ $32, DI
	DECQ CX
	JNZ step

	VZEROUPPER
	RET
