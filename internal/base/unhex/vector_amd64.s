#include "textflag.h"

#define SPLAT(pair, x, y) MOVL $pair, AX; VMOVD AX, x; VPBROADCASTW x, y

// func decodeSteps(hex *byte, steps int)
TEXT ·decodeSteps(SB), NOSPLIT, $0-16
	MOVQ hex+0(FP), SI
	MOVQ SI, DI
	MOVQ steps+8(FP), CX
	SPLAT(0x0f0f, X4, Y4)
	SPLAT(0x4040, X5, Y5)
	SPLAT(0x0909, X6, Y6)
	SPLAT(0x0110, X7, Y7)

step:
	// A digit's value is its low four bits, plus 9 if it is a letter.
	VMOVDQU (SI), Y0
	VPCMPGTB Y5, Y0, Y1
	VPAND Y6, Y1, Y1
	VPAND Y4, Y0, Y0
	VPADDB Y1, Y0, Y0

	// A byte is 16 times its first digit, plus its second.
	VPMADDUBSW Y7, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSWB X1, X0, X0
	VMOVDQU X0, (DI)
	ADDQ $32, SI
	ADDQ $16, DI
	DECQ CX
	JNZ step

	VZEROUPPER
	RET
