package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// writeValidatorStates prints nothing for a node of an earlier release, which lists no validator.
func writeValidatorStates(w io.Writer, validators []*nerovav1.ValidatorState) {
	if len(validators) == 0 {
		return
	}
	fmt.Fprintln(w, "\nVALIDATOR\tOPERATOR\tREGION\tRELEASE\tBUILD\tSIGNAL\tSTATE\tVOTED\tLATE\tLAST SEEN")
	for _, validator := range validators {
		release, voted, late, lastSeen := emptyCell, emptyCell, emptyCell, emptyCell
		if validator.GetRelease() != 0 {
			release = strconv.Itoa(int(validator.GetRelease()))
		}
		if validator.GetHeightCount() > 0 {
			voted, late = fmt.Sprintf("%.0f%%", 100*validator.GetVoteShare()), fmt.Sprintf("%.0f%%", 100*validator.GetLateShare())
		}
		if validator.GetLastSeenMs() != 0 {
			lastSeen = formatUnixMs(validator.GetLastSeenMs())
		}
		fmt.Fprintf(w, "%.16s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", validator.GetPublicKey(), validator.GetOperator(), cmp.Or(validator.GetRegion(), emptyCell),
			release, cmp.Or(validator.GetBuild(), emptyCell), validator.GetSignal(), validator.GetState(), voted, late, lastSeen)
	}
}
