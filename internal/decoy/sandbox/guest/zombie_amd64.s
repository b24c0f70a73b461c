#include "textflag.h"

#define SYS_clone 56
#define SYS_exit 60

// func cloneAndExit(flags uintptr) int
TEXT ·cloneAndExit(SB), NOSPLIT, $0-16
	MOVQ	flags+0(FP), DI
	XORL	SI, SI
	MOVL	$SYS_clone, AX
	SYSCALL
	TESTQ	AX, AX
	JNZ	parent
	XORL	DI, DI
	MOVL	$SYS_exit, AX
	SYSCALL
parent:
	MOVQ	AX, ret+8(FP)
	RET
