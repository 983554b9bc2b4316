package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/batch"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
)

type paymentFileFlags struct {
	path, stateDirectory string
	format               *csvfile.Options
	options              batch.Options
}

func addPaymentFileFlags(command *cobra.Command) *paymentFileFlags {
	f, flags := &paymentFileFlags{}, command.Flags()
	flags.StringVar(&f.path, "file", "", "CSV `file` of payments")
	f.format = addCSVFlags(command)
	flags.BoolVar(&f.options.IsDryRun, "dry-run", false, "validate the file and print its totals; send nothing")
	flags.BoolVar(&f.options.RetriesFailed, "retry-failed", false, "send the rows again that have a failure receipt")
	flags.Func("label", "`name` of a recurring payment, such as 2027-01; rows are paid once for each label", func(text string) (err error) {
		f.options.Label, err = batch.ParseLabel(text)
		return err
	})
	flags.StringVar(&f.stateDirectory, "state-directory", "", "`directory` that records what was sent (default: the file's name plus .batch)")
	return f
}

// selectTransferMode rejects the flags of the other mode. Ignoring --dry-run would pay.
func selectTransferMode(command *cobra.Command, network *networkFlags) error {
	hasFile := command.Flag("file").Changed
	rejected, reason := append([]string{"dry-run", "retry-failed", "label", "state-directory"}, csvFlagNames...), "requires --file"
	if hasFile {
		rejected, reason = []string{"to", "amount", "reference", receiptFlag}, "cannot be combined with --file"
	}
	for _, name := range rejected {
		if command.Flags().Changed(name) {
			return newUsageError("--%s %s", name, reason)
		}
	}
	network.isLongRunning = hasFile
	return nil
}

func (f *paymentFileFlags) payFile(command *cobra.Command, ledger *client.Client, keyFile, defaultAsset string) (err error) {
	options := f.options
	options.FS, options.Ledger, options.Paths = vfs.OS, ledger, batch.NewPaths(f.path, options.Label, f.stateDirectory)
	options.ReportProgress = func(message string) { printNotice(command, message) }
	if options.Key, err = keyfile.Load(keyFile); err != nil {
		return err
	}
	input, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer input.Close()
	if options.Assets, err = fetchAssets(command, ledger); err != nil {
		return err
	}
	f.format.Assets, f.format.DefaultAsset = options.Assets, defaultAsset
	rows, err := batch.ReadRows(input, *f.format, options.Key.PublicKey().Address())
	if err != nil {
		return fmt.Errorf("nothing was sent, because %s is invalid:\n%w", f.path, err)
	}
	payments, err := batch.Open(rows, options)
	if err != nil {
		return err
	}
	defer payments.Close()
	if err = payments.Run(command.Context()); err != nil && (options.IsDryRun || !payments.HasResults()) {
		return err
	}
	report := paymentFileReport{Summary: payments.Summarize()}
	if options.IsDryRun {
		return printResult(command, report, report.writeText)
	}
	report.Paths = &options.Paths
	return errors.Join(report.selectError(err), printResult(command, report, report.writeText))
}

type paymentFileReport struct {
	batch.Summary
	// Paths is nil in a dry run.
	*batch.Paths
}

func (r paymentFileReport) selectError(runError error) error {
	switch {
	case runError != nil:
		err := fmt.Errorf("%w\nrun the same command again to continue; it pays no row twice", runError)
		if r.UnknownCount > 0 && !errors.Is(runError, context.Canceled) {
			return &exitError{code: exitNoAnswer, cause: err}
		}
		return err
	case r.FailedCount > 0:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("%d rows failed; --retry-failed sends them again", r.FailedCount)}
	default:
		return nil
	}
}

func (r paymentFileReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "Rows:\t%d\nPaid:\t%d (%d recorded by earlier runs)\nFailed:\t%d\nUnknown:\t%d\nNot sent:\t%d\n",
		r.RowCount, r.PaidCount, r.EarlierPaidCount, r.FailedCount, r.UnknownCount, r.NotSentCount)
	for _, total := range r.Totals {
		fmt.Fprintf(w, "%s:\t%s paid of %s\n", total.Asset, total.PaidAmount, total.Amount)
	}
	if r.Paths != nil {
		fmt.Fprintf(w, "Results:\t%s\nReceipts:\t%s\n", r.Results, r.Receipts)
	}
}
