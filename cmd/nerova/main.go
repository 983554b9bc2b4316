// Command nerova runs a node of the Nerova ledger and its client, set-up and
// test tools. This package holds only flags and output.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// A write to a closed pipe must fail instead of ending the process. Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if err := selectCryptography(); err != nil {
		fmt.Fprintln(os.Stderr, "nerova:", err)
		os.Exit(exitUsage)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop. A second one ends the process.
	context.AfterFunc(ctx, stop)
	exitCode := runCommandLine(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}

// cancelOnHangup lets a command clean up when its terminal closes, unless it runs under
// nohup. Both the kernel and the shell send SIGHUP, so a second one must not end the process.
func cancelOnHangup(command *cobra.Command, _ []string) {
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
		context.AfterFunc(command.Context(), stop)
		command.SetContext(ctx)
	}
}

// runCommandLine executes one command and returns the exit code.
func runCommandLine(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	return reportError(command, err)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "nerova",
		Short:         "A Byzantine fault tolerant settlement ledger",
		Long:          "Nerova is a Byzantine fault tolerant settlement ledger.\n\n" + exitCodeHelp,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentPreRun = cancelOnHangup
	root.PersistentFlags().Bool(jsonFlag, false, "print results and errors as JSON")
	root.AddCommand(
		newTransferCommand(), newMintCommand(), newBurnCommand(), newCancelCommand(), newHoldCommand(), returnCommand.newCommand(""), newApprovalCommand(), newTransactionCommand(),
		newBalanceCommand(), newStatementCommand(), newReconcileCommand(), newCreditsCommand(), newReceiptCommand(), newPaymentCommand(), newIdempotencyKeyCommand(),
		newKeyCommand(), newAccountCommand(), newGovernanceCommand(),
		newInitCommand(), newDescriptorCommand(), newGenesisCommand(), newPeerCommand(), newTokenCommand(), newCertificateCommand(),
		newNodeCommand(), newSignerCommand(), newGatewayCommand(), newStatusCommand(), newExplainCommand(), newUpgradeCommand(), newEvidenceCommand(), newFenceCommand(),
		newBackupCommand(), newRestoreCommand(), newMoveCommand(), newRepairCommand(), newPromoteCommand(), newVerifyDataCommand(),
		newDevnetCommand(), newVectorsCommand(), newVersionCommand(),
	)
	for _, description := range issuerCommands {
		root.AddCommand(description.newCommand())
	}
	for _, command := range root.Commands() {
		assignHomeOwner(command)
		assignExitCodes(command)
		assignCompletions(command)
		rejectRepeatedFlags(command)
	}
	return root
}
