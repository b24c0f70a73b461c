#include "textflag.h"

// Each register holds one row of the state matrix for four consecutive blocks, one
// in each 128-bit lane. Z0-Z15 are four such groups, which hide each other's latency.
//
//	Z16-Z18  the constant and key rows
//	Z19-Z22  the counter row of each group
//	Z23      the counter increment of one group
//	Z24-Z27  temporaries

DATA laneCounters<>+16(SB)/4, $1
DATA laneCounters<>+32(SB)/4, $2
DATA laneCounters<>+48(SB)/4, $3
GLOBL laneCounters<>(SB), RODATA|NOPTR, $64

DATA groupIncrement<>+0(SB)/4, $4
GLOBL groupIncrement<>(SB), RODATA|NOPTR, $16

#define FOR_EACH_GROUP(operation) \
	operation(Z0, Z1, Z2, Z3);   \
	operation(Z4, Z5, Z6, Z7);   \
	operation(Z8, Z9, Z10, Z11); \
	operation(Z12, Z13, Z14, Z15)

#define STEP_1(a, b, c, d) VPADDD b, a, a; VPXORD a, d, d; VPROLD $16, d, d
#define STEP_2(a, b, c, d) VPADDD d, c, c; VPXORD c, b, b; VPROLD $12, b, b
#define STEP_3(a, b, c, d) VPADDD b, a, a; VPXORD a, d, d; VPROLD $8, d, d
#define STEP_4(a, b, c, d) VPADDD d, c, c; VPXORD c, b, b; VPROLD $7, b, b

#define MIX_COLUMNS \
	FOR_EACH_GROUP(STEP_1); \
	FOR_EACH_GROUP(STEP_2); \
	FOR_EACH_GROUP(STEP_3); \
	FOR_EACH_GROUP(STEP_4)

#define ALIGN_DIAGONALS(a, b, c, d) VPSHUFD $0x39, b, b; VPSHUFD $0x4e, c, c; VPSHUFD $0x93, d, d
#define ALIGN_COLUMNS(a, b, c, d) VPSHUFD $0x93, b, b; VPSHUFD $0x4e, c, c; VPSHUFD $0x39, d, d

#define LOAD_GROUP(a, b, c, d, counters) \
	VMOVDQA32 Z16, a; VMOVDQA32 Z17, b; VMOVDQA32 Z18, c; VMOVDQA32 counters, d

#define XOR_BLOCK(lanes, rowsCD, rowsAB, block) \
	VSHUFI32X4 $lanes, rowsCD, rowsAB, block; \
	VPXORD     (SI), block, block;            \
	VMOVDQU32  block, (SI);                   \
	ADDQ       $64, SI

// XOR_GROUP adds the initial state and transposes the lanes into four blocks.
#define XOR_GROUP(a, b, c, d, counters) \
	VPADDD Z16, a, a; VPADDD Z17, b, b; VPADDD Z18, c, c; VPADDD counters, d, d; \
	VSHUFI32X4 $0x44, b, a, Z24;  \
	VSHUFI32X4 $0x44, d, c, Z25;  \
	VSHUFI32X4 $0xee, b, a, Z26;  \
	VSHUFI32X4 $0xee, d, c, Z27;  \
	XOR_BLOCK(0x88, Z25, Z24, a); \
	XOR_BLOCK(0xdd, Z25, Z24, b); \
	XOR_BLOCK(0x88, Z27, Z26, c); \
	XOR_BLOCK(0xdd, Z27, Z26, d)

// func xorBatches(matrix *[64]byte, data []byte)
TEXT ·xorBatches(SB), NOSPLIT, $0-32
	MOVQ            matrix+0(FP), AX
	MOVQ            data_base+8(FP), SI
	MOVQ            data_len+16(FP), DX
	VBROADCASTI32X4 (AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 groupIncrement<>(SB), Z23
	VBROADCASTI32X4 48(AX), Z19
	VPADDD          laneCounters<>(SB), Z19, Z19

batch:
	VPADDD Z23, Z19, Z20
	VPADDD Z23, Z20, Z21
	VPADDD Z23, Z21, Z22
	LOAD_GROUP(Z0, Z1, Z2, Z3, Z19)
	LOAD_GROUP(Z4, Z5, Z6, Z7, Z20)
	LOAD_GROUP(Z8, Z9, Z10, Z11, Z21)
	LOAD_GROUP(Z12, Z13, Z14, Z15, Z22)
	MOVQ   $10, CX

doubleRound:
	MIX_COLUMNS
	FOR_EACH_GROUP(ALIGN_DIAGONALS)
	MIX_COLUMNS
	FOR_EACH_GROUP(ALIGN_COLUMNS)
	DECQ CX
	JNZ  doubleRound

	XOR_GROUP(Z0, Z1, Z2, Z3, Z19)
	XOR_GROUP(Z4, Z5, Z6, Z7, Z20)
	XOR_GROUP(Z8, Z9, Z10, Z11, Z21)
	XOR_GROUP(Z12, Z13, Z14, Z15, Z22)
	VPADDD Z23, Z22, Z19
	ADDL   $16, 48(AX)
	SUBQ   $1024, DX
	JNZ    batch

	VZEROUPPER
	RET
