#include "textflag.h"

#define SYS_clone3 435
#define SYS_exit 93

// func cloneAndExit(arguments *cloneArguments, size uintptr) int
TEXT ·cloneAndExit(SB), NOSPLIT, $0-24
	MOVD	arguments+0(FP), R0
	MOVD	size+8(FP), R1
	MOVD	$SYS_clone3, R8
	SVC
	CBNZ	R0, parent
	MOVD	$SYS_exit, R8
	SVC
parent:
	MOVD	R0, ret+16(FP)
	RET
