package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/reconciliation"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

func newReconcileCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reconcile ADDRESS --asset CODE --proof-directory DIRECTORY",
		Short: "Check the statement of a period against proven balances, and export it as CSV",
		Long: "Check the statement of a period against proven balances, and export it as CSV. Each run\n" +
			"stores a proof of the current balance, which opens later periods. A TIME is a date, which\n" +
			"means midnight UTC, or has a zone, as in 2027-01-08T17:00:00+01:00.",
		Example: "  nerova reconcile nrv5c1e... --asset EUR --proof-directory proofs --since 2027-01-07 --until 2027-01-08 --csv day.csv",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	assetName := flags.String("asset", "", "asset `code`")
	proofDirectory := flags.String("proof-directory", "", "`directory` that keeps balance proofs between runs")
	flags.String("since", "", "first `TIME` of the period (default: genesis)")
	flags.String("until", "", "first `TIME` after the period (default: now)")
	csvPath := flags.String("csv", "", "write the period's debits and credits to this `file`")
	usesIndex := flags.Bool("use-index", false, "compare the account's statements of all nodes, instead of reading whole blocks")
	savesOnly := flags.Bool("save-only", false, "only store a proof of the current balance")
	for _, name := range []string{"asset", "proof-directory"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	for _, name := range []string{"since", "until", "csv"} {
		command.MarkFlagsMutuallyExclusive("save-only", name)
	}
	network := setClientAction(command, func(ledger *client.Client, arguments []string) (err error) {
		account := reconciliation.Account{Ledger: ledger, ProofDirectory: *proofDirectory, UsesIndex: *usesIndex}
		var period reconciliation.Period
		if account.Address, err = protocol.ParseAddress(arguments[0]); err != nil {
			return newUsageError("%w", err)
		} else if period.StartMs, err = parseTimeMs(flags.Lookup("since")); err != nil {
			return err
		} else if period.EndMs, err = parseTimeMs(flags.Lookup("until")); err != nil {
			return err
		}
		assets, err := fetchAssets(command, ledger)
		if err != nil {
			return err
		} else if account.AssetID, err = findAsset(assets, *assetName); err != nil {
			return err
		} else if account.Asset = assets[account.AssetID]; *savesOnly {
			return saveBalanceProof(command, account)
		}
		return suggestIndex(reconcilePeriod(command, account, period, *csvPath), *usesIndex)
	})
	network.isLongRunning = true
	return command
}

// parseTimeMs returns 0 if flag is absent.
func parseTimeMs(flag *pflag.Flag) (uint64, error) {
	if !flag.Changed {
		return 0, nil
	}
	timeMs, err := csvfile.ParseTimeMs(flag.Value.String())
	if err != nil {
		return 0, newUsageError("--%s is %q, %w", flag.Name, flag.Value, err)
	}
	return timeMs, nil
}

func saveBalanceProof(command *cobra.Command, account reconciliation.Account) error {
	balance, err := account.SaveProof(command.Context())
	if err != nil {
		return err
	}
	amount, header := balance.ComputeTotal().FormatDecimal(account.Asset.Scale), balance.Block.Header
	return printResult(command, map[string]any{"amount": amount, "height": header.Height, "time_ms": header.TimeMs}, func(w io.Writer) {
		fmt.Fprintf(w, "Stored:\t%s %s at height %d (%s)\n", amount, account.Asset.Code, header.Height, formatUnixMs(header.TimeMs))
	})
}

func reconcilePeriod(command *cobra.Command, account reconciliation.Account, period reconciliation.Period, csvPath string) (err error) {
	var report *reconciliation.Report
	writeCSV := func(output io.Writer) (err error) {
		report, err = account.ReconcilePeriod(command.Context(), period, output)
		return err
	}
	if csvPath == "" {
		err = writeCSV(io.Discard)
	} else if err = reconciliation.CheckOutputPath(csvPath); err != nil {
		return newUsageError("--csv: %w", err)
	} else {
		err = vfs.WriteOutputAtomically(vfs.OS, csvPath, writeCSV)
	}
	if err != nil {
		return err
	}
	return printResult(command, report, func(w io.Writer) {
		fmt.Fprintf(w, "Period:\t%s until %s\nAsset:\t%s\nOpening balance:\t%s\nCredits:\t%s\nDebits:\t%s\nClosing balance:\t%s\nMovements:\t%d\n",
			report.Since, report.Until, account.Asset.Code, report.Opening, report.Credits, report.Debits, report.Closing, report.MovementCount)
		opening := fmt.Sprintf("the balance at height %d", report.OpeningProofHeight)
		if report.OpeningProofHeight == 0 {
			opening = "an assumed balance of zero at genesis"
		}
		fmt.Fprintf(w, "Checked between:\t%s and the balance at height %d\n", opening, report.ClosingProofHeight)
		if account.UsesIndex {
			fmt.Fprintf(w, "Equal statements:\t%d; movements that sum to zero are missing only if each of them omits them\n", report.StatementCount)
		}
	})
}
