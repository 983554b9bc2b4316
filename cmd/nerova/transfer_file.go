package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/batch"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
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
	flags.BoolVar(&f.options.IsDryRun, "dry-run", false, "print the parsed rows, their statuses and the totals; send nothing")
	flags.BoolVar(&f.options.RetriesFailed, "retry-failed", false, "send the rows again that have a failure receipt")
	flags.Func("label", "`name` of a recurring payment, such as 2027-01; rows are paid once for each label", func(text string) (err error) {
		f.options.Label, err = batch.ParseLabel(text)
		return err
	})
	flags.BoolVar(&f.options.IsAfterRelease3, "after-release-3", false, "state that no release before 4 paid these rows; needed only without the account's original key")
	flags.StringVar(&f.stateDirectory, "state-directory", "", "`directory` that records what was sent with this label (default: beside the file)")
	return f
}

func (f *paymentFileFlags) payFile(command *cobra.Command, ledger *client.Client, keyFiles []string, defaultAsset string) (err error) {
	options := f.options
	options.FS, options.Ledger, options.Paths = vfs.OS, ledger, batch.NewPaths(f.path, options.Label, f.stateDirectory)
	options.ReportProgress = func(message string) { printNotice(command, message) }
	sender, signers, err := loadSender(command, keyFiles)
	if err != nil {
		return err
	}
	options.Account, options.Signers = sender, protocol.ListPublicKeys(signers)
	for _, signer := range signers {
		if key, hasSeed := signer.(*protocol.PrivateKey); hasSeed && key.PublicKey().Address() == sender {
			options.Release3Seed = new(key.Seed())
		}
	}
	options.SignBody = func(body protocol.Body) (*protocol.Transaction, error) { return protocol.SignBody(body, signers) }
	input, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer input.Close()
	if options.Assets, err = fetchAssets(command, ledger); err != nil {
		return err
	}
	f.format.Assets, f.format.DefaultAsset = options.Assets, defaultAsset
	rows, err := batch.ReadRows(input, *f.format, sender)
	if err != nil {
		return fmt.Errorf("nothing was sent, because %s is invalid:\n%w", f.path, err)
	}
	payments, err := batch.Open(rows, options)
	if err != nil {
		return err
	}
	defer payments.Close()
	err = payments.Run(command.Context())
	report := paymentFileReport{Summary: payments.Summarize()}
	switch {
	case errors.Is(err, batch.ErrDuplicate) || errors.Is(err, batch.ErrOutdatedState):
		// The report would list paid rows as not sent.
		return err
	case options.IsDryRun:
		report.Rows = payments.ListRows()
		return errors.Join(report.addClosedKeys(err), printResult(command, report, report.writeText))
	case !payments.HasResults():
		return err
	}
	if report.Paths = &options.Paths; !payments.HasReceipts() {
		report.Receipts = ""
	}
	return errors.Join(report.addClosedKeys(report.selectError(err)), printResult(command, report, report.writeText))
}
