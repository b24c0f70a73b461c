#include "textflag.h"

#define SYS_clone3 435
#define SYS_exit 60

// func cloneAndExit(arguments *cloneArguments, size uintptr) int
TEXT ·cloneAndExit(SB), NOSPLIT, $0-24
	MOVQ	arguments+0(FP), DI
	MOVQ	size+8(FP), SI
	MOVL	$SYS_clone3, AX
	SYSCALL
	TESTQ	AX, AX
	JNZ	parent
	XORL	DI, DI
	MOVL	$SYS_exit, AX
	SYSCALL
parent:
	MOVQ	AX, ret+16(FP)
	RET
