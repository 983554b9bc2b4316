#include "textflag.h"

// func Bytes(data []byte)
TEXT ·Bytes(SB), NOSPLIT, $0-24
	MOVQ data_base+0(FP), AX
	MOVQ data_len+8(FP), BX
	TESTQ BX, BX
	JZ   done
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop

done:
	RET
