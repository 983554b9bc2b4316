package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/release"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

func newUpgradeCommand() *cobra.Command {
	statusCommand := &cobra.Command{
		Use:   "status",
		Short: "Print readiness by operator, the scheduled activation, and each validator's build and votes",
		Args:  cobra.NoArgs,
	}
	setClientAction(statusCommand, func(ledger *client.Client, _ []string) error {
		status, err := ledger.GetUpgradeStatus(statusCommand.Context())
		if err != nil {
			return err
		}
		return printResult(statusCommand, jsonMessage[*nerovav1.GetUpgradeStatusResponse]{status},
			func(w io.Writer) { writeUpgradeStatus(w, status) })
	})
	command := &cobra.Command{Use: "upgrade", Short: "Check a release, a restart, and the readiness for the next protocol version"}
	command.AddCommand(statusCommand, newUpgradeCheckCommand(), newCanRestartCommand())
	return command
}

func writeUpgradeStatus(w io.Writer, status *nerovav1.GetUpgradeStatusResponse) {
	fmt.Fprintf(w, "Active version:\t%d at height %d\n", status.GetActiveVersion(), status.GetHeight())
	if !status.GetIsCurrent() {
		fmt.Fprintln(w, "Warning:\tthe node is not current")
	}
	fmt.Fprintf(w, "Next version:\t%d\n", status.GetNextVersion())
	if reason := release.ExplainUnfrozen(int(status.GetNextVersion())); reason != "" && status.GetReadyPower() == 0 {
		fmt.Fprintf(w, "Note:\t%s\n", reason)
	}
	if status.GetRulesDigest() != "" {
		fmt.Fprintf(w, "Rules digest:\t%s\n", status.GetRulesDigest())
	}
	fmt.Fprintf(w, "Ready power:\t%d of %d; %d required, %d missing\n",
		status.GetReadyPower(), status.GetTotalPower(), status.GetRequiredPower(), status.GetMissingPower())
	if status.GetScheduledHeight() == 0 {
		fmt.Fprintln(w, "Activation:\tnot scheduled")
	} else {
		fmt.Fprintf(w, "Activation:\tafter height %d, about %s\n", status.GetScheduledHeight(), formatUnixMs(status.GetEstimatedTimeMs()))
	}
	if status.GetNotBeforeMs() != 0 {
		fmt.Fprintf(w, "Not before:\t%s, by governance\n", formatUnixMs(status.GetNotBeforeMs()))
	}
	if slip := status.GetSlip(); slip != nil {
		fmt.Fprintf(w, "Slips:\t%d, the last at height %d: %s\n", slip.GetCount(), slip.GetHeight(), slip.GetReason())
	}
	if protocol.Version(status.GetNextVersion()) == record.Version {
		fmt.Fprintln(w, "Before activation:\tupgrade every client that reads blocks or statements, such as 'nerova credits': release 5 stops at the first transaction of a new format")
		fmt.Fprintln(w, "After activation:\tan account needs 'nerova account migrate' before release 6 pays its payment IDs")
	}
	fmt.Fprintln(w, "\nOPERATOR\tREADY VALIDATORS\tREADY POWER\tPOWER WITH ANOTHER DIGEST")
	for _, operator := range status.GetOperators() {
		fmt.Fprintf(w, "%s\t%d of %d\t%d of %d\t%d\n", operator.GetOperator(), operator.GetReadyCount(),
			operator.GetValidatorCount(), operator.GetReadyPower(), operator.GetPower(), operator.GetMismatchedPower())
	}
	writeValidatorStates(w, status.GetValidators())
}
