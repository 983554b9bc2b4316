package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/batch"
	"nerova.example/ledger/internal/platform/csvfile"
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
	flags.StringVar(&f.format.IDColumn, "id-column", "", "`name` of the column of payment IDs, such as the invoice number (default: payment_id)")
	flags.BoolVar(&f.options.IsDryRun, "dry-run", false, "print the parsed rows, their statuses and the totals; send nothing")
	flags.BoolVar(&f.options.RetriesFailed, "retry-failed", false, "send the rows again that have a failure receipt")
	flags.StringVar(&f.stateDirectory, "state-directory", "", "`directory` that records what was sent (default: beside the file)")
	return f
}

func (f *paymentFileFlags) payFile(command *cobra.Command, ledger *client.Client, keyFiles []string, defaultAsset string) (err error) {
	options := f.options
	options.FS, options.Ledger, options.Paths = vfs.OS, ledger, batch.NewPaths(f.path, f.stateDirectory)
	options.ReportProgress = func(message string) { printNotice(command, message) }
	if options.Account, options.Signers, err = loadSender(command, keyFiles); err != nil {
		return err
	}
	input, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer input.Close()
	options.Format = *f.format
	options.Format.DefaultAsset = defaultAsset
	if options.Format.Assets, err = fetchAssets(command, ledger); err != nil {
		return err
	}
	payments, err := batch.Open(input, options)
	if err != nil {
		return err
	}
	defer payments.Close()
	err = payments.Run(command.Context())
	report := paymentFileReport{Summary: payments.Summarize()}
	switch outputs := payments.GetOutputs(); {
	case options.IsDryRun:
		report.Rows = payments.ListRows()
	case outputs == batch.Paths{}:
		return err
	default:
		report.Paths, err = &outputs, report.explainRunError(err)
	}
	return errors.Join(report.addClosedRows(err, payments.CheckConflicts()), printResult(command, report, report.writeText))
}
