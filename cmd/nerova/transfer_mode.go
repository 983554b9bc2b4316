package main

import (
	"slices"

	"github.com/spf13/cobra"
)

// selectTransferMode rejects the flags of the other mode. Ignoring --dry-run would pay.
func selectTransferMode(command *cobra.Command, network *networkFlags) error {
	hasFile, hasAccounts := command.Flag("file").Changed, command.Flag(accountsFlag).Changed
	tableFlags := append([]string{"retry-failed", "repeat-release-4-rows", "id-column", "approval", "state-directory"}, csvFlagNames...)
	for _, rule := range []struct {
		applies  bool
		rejected []string
		reason   string
	}{
		{!hasFile, append([]string{"dry-run", accountsFlag}, tableFlags...), "requires --file"},
		{hasFile, []string{"to", "amount", "reference", receiptFlag}, "cannot be combined with --file"},
		{!hasAccounts, []string{"report"}, "requires --accounts"},
		{hasAccounts, append([]string{"asset", createdAtFlag}, tableFlags...), "does not apply to an ISO 20022 message"},
	} {
		if index := slices.IndexFunc(rule.rejected, command.Flags().Changed); rule.applies && index >= 0 {
			return newUsageError("--%s %s", rule.rejected[index], rule.reason)
		}
	}
	if hasXMLExtension(command.Flag("file").Value.String()) && !hasAccounts {
		return newUsageError("an XML --file requires --accounts, a CSV file with the columns identifier and address that maps its IBANs and BICs")
	}
	network.isLongRunning = hasFile
	if command.Flags().Changed("approval") || command.Flag("dry-run").Value.String() == "true" {
		// Cobra checks the required flags after this function.
		delete(command.Flag("key").Annotations, cobra.BashCompOneRequiredFlag)
	}
	return nil
}
