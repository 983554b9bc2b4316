package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/batch"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// paymentSource is a payment file and the way to read it.
type paymentSource struct {
	path   string
	format *csvfile.Options
}

func addPaymentSourceFlags(command *cobra.Command) *paymentSource {
	source, flags := &paymentSource{}, command.Flags()
	flags.StringVar(&source.path, "file", "", "CSV `file` of payments")
	source.format = addCSVFlags(command)
	flags.StringVar(&source.format.IDColumn, "id-column", "", "`name` of the column of payment IDs, such as the invoice number (default: payment_id)")
	return source
}

// openFile also adds the network's assets and --created-at to format.
func (s *paymentSource) openFile(command *cobra.Command, ledger *client.Client) (input *os.File, err error) {
	if s.format.DefaultCreatedMs, err = parseTimeMs(command.Flag(createdAtFlag)); err != nil {
		return nil, err
	} else if input, err = os.Open(s.path); err != nil {
		return nil, err
	}
	if s.format.Assets, err = fetchAssets(command, ledger); err != nil {
		return nil, errors.Join(err, input.Close())
	}
	return input, nil
}

type paymentFileFlags struct {
	*paymentSource
	stateDirectory string
	approvalPaths  []string
	options        batch.Options
}

func addPaymentFileFlags(command *cobra.Command) *paymentFileFlags {
	f, flags := &paymentFileFlags{paymentSource: addPaymentSourceFlags(command)}, command.Flags()
	flags.StringArrayVar(&f.approvalPaths, "approval", nil, "signed `file` of 'nerova approval' instead of --key and --from; repeat it for each signer's copy")
	command.MarkFlagsMutuallyExclusive("approval", "key")
	command.MarkFlagsMutuallyExclusive("approval", fromFlag)
	flags.BoolVar(&f.options.IsDryRun, "dry-run", false, "print the parsed rows, their statuses and the totals; sends nothing, and needs only --from")
	flags.BoolVar(&f.options.RetriesFailed, "retry-failed", false, "send the rows again that have a failure receipt")
	flags.BoolVar(&f.options.RepeatsRelease4Rows, "repeat-release-4-rows", false, "pay rows although a file of release 4 has paid the same contents")
	flags.StringVar(&f.stateDirectory, "state-directory", "", "`directory` that records what was sent (default: beside the file)")
	return f
}

func (f *paymentFileFlags) payFile(command *cobra.Command, ledger *client.Client, keyFiles []string, defaultAsset string) (err error) {
	options := f.options
	options.FS, options.Ledger, options.Paths = vfs.OS, ledger, batch.NewPaths(f.path, f.stateDirectory)
	options.IsAccountExplicit = command.Flags().Changed(fromFlag)
	options.ReportProgress = func(message string) { printNotice(command, message) }
	if directory, err := os.UserConfigDir(); err == nil {
		options.ClaimDirectory = filepath.Join(directory, "nerova", "approval-claims")
	}
	if options.Approval, err = loadApproval(f.approvalPaths, ledger.GetGenesisHash()); err != nil {
		return err
	} else if options.Approval != nil {
		options.Account = options.Approval.Account
	} else if options.Account, options.Signers, err = loadSender(command, ledger, keyFiles); err != nil {
		return err
	}
	input, err := f.openFile(command, ledger)
	if err != nil {
		return err
	}
	defer input.Close()
	options.Format = *f.format
	options.Format.DefaultAsset = defaultAsset
	payments, err := batch.Open(input, options)
	if err != nil {
		return err
	}
	defer payments.Close()
	if options.Approval == nil {
		if err := checkFileSender(command, ledger, options.Account, payments.SampleRecipientKeys); err != nil {
			return err
		}
	}
	if err = payments.Run(command.Context()); err == nil || errors.Is(err, batch.ErrConflict) {
		if err := payments.CloseRelease4Keys(command.Context()); err != nil {
			printWarning(command, err.Error())
		}
	}
	if errors.Is(err, client.ErrNotMigrated) {
		err = fmt.Errorf("the open rows were not sent: account %s: %w", options.Account, errNotMigrated)
	}
	report := paymentFileReport{Account: options.Account, Summary: payments.Summarize()}
	switch outputs := payments.GetOutputs(); {
	case options.IsDryRun:
		report.Rows = payments.ListRows()
	case outputs == batch.Paths{}:
		return err
	default:
		report.Paths, err = &outputs, report.explainRunError(err)
	}
	if printErr := printResult(command, report, report.writeText); printErr != nil && options.IsDryRun {
		err = errors.Join(err, printErr)
	} else if printErr != nil {
		// The exit code must report the payments.
		printWarning(command, "the summary was not printed: "+printErr.Error())
	}
	return report.addClosedRows(err, payments.CheckConflicts())
}

// checkFileSender rejects a file without --from if the key of sender has acted for another account.
func checkFileSender(
	command *cobra.Command, ledger *client.Client, sender protocol.Address, sampleKeys func(includesRelease4 bool) map[protocol.Address][]protocol.IdempotencyKey,
) error {
	if command.Flags().Changed(fromFlag) {
		return nil
	}
	hasRecords, err := hasPaymentRecords(command, ledger)
	if err == nil && hasRecords {
		err = checkDelegateFlag(command, ledger, sender)
	}
	if err != nil {
		return err
	}
	return checkRecipientStatements(command, ledger, sender, sampleKeys(!hasRecords))
}
