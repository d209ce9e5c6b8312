#include "textflag.h"

#define SYS_read 0
#define SYS_dup2 33
#define SYS_clone 56
#define SYS_exit 60
#define SYS_prctl 157
#define SYS_close_range 436
#define CLONE_VM 0x100
#define PR_SET_NAME 15

// func cloneTeardownProcess(readDescriptor int, name string) int
TEXT ·cloneTeardownProcess(SB), NOSPLIT, $0-32
	MOVQ readDescriptor+0(FP), R12
	MOVQ name_base+8(FP), R13
	MOVL $CLONE_VM, DI
	XORL SI, SI
	MOVL $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ  child
	MOVQ AX, ret+24(FP)
	RET

	// The child has the parent's stack pointer, so it uses only registers.
child:
	// prctl(PR_SET_NAME, name)
	MOVL $PR_SET_NAME, DI
	MOVQ R13, SI
	MOVL $SYS_prctl, AX
	SYSCALL

	// dup2(readDescriptor, 0)
	MOVQ R12, DI
	XORL SI, SI
	MOVL $SYS_dup2, AX
	SYSCALL
	TESTQ AX, AX
	JNE  exit

	// close_range(1, ~0U, 0). After a failure the child would hold the parent's sockets and locks, so it exits.
	MOVL $1, DI
	MOVL $-1, SI
	XORL DX, DX
	MOVL $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNE  exit

	// read(0, NULL, 1). Nothing is ever written to the pipe.
	XORL DI, DI
	XORL SI, SI
	MOVL $1, DX
	MOVL $SYS_read, AX
	SYSCALL

exit:
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL
	JMP  exit
