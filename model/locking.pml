/* Agreement: no two blocks of one height get a precommit certificate, whoever proposes. */

#ifndef ROUND_COUNT
#define ROUND_COUNT 3
#endif
#define ASYNCHRONOUS_ROUND_COUNT ROUND_COUNT
#define IS_ASYNCHRONOUS true
#define IS_ENDORSABLE(block) true
#define IS_VALID(block) true

#include "machine.pml"
#include "asynchrony.pml"

active [CORRECT_COUNT] proctype runValidator() {
	do
	:: atomic { stepAsynchronously(); sortValidators() }
	od
}
