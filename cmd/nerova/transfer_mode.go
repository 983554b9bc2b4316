package main

import "github.com/spf13/cobra"

// selectTransferMode rejects the flags of the other mode. Ignoring --dry-run would pay.
func selectTransferMode(command *cobra.Command, network *networkFlags) error {
	hasFile := command.Flag("file").Changed
	rejected, reason := append([]string{"dry-run", "retry-failed", "repeat-release-4-rows", "id-column", "approval", "state-directory"}, csvFlagNames...), "requires --file"
	if hasFile {
		rejected, reason = []string{"to", "amount", "reference", receiptFlag}, "cannot be combined with --file"
	}
	for _, name := range rejected {
		if command.Flags().Changed(name) {
			return newUsageError("--%s %s", name, reason)
		}
	}
	network.isLongRunning = hasFile
	if command.Flags().Changed("approval") || command.Flag("dry-run").Value.String() == "true" {
		// Cobra checks the required flags after this function.
		delete(command.Flag("key").Annotations, cobra.BashCompOneRequiredFlag)
	}
	return nil
}
