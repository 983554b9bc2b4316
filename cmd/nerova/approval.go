package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/batch"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

func newApprovalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approval",
		Short: "Sign a payment file offline or with several parties",
		Long:  "Sign a payment file offline or with several parties. Only 'create' needs a node.\n'nerova transfer --file CSV --approval FILE' then pays the rows, without a private key.",
	}
	command.AddCommand(newApprovalCreateCommand(), newApprovalSignCommand(), setApprovalAction(&cobra.Command{
		Use:     "inspect FILE",
		Short:   "Verify an approval file offline and show what it pays and who has signed",
		Example: "  nerova approval inspect --genesis genesis.json payments.approval",
	}, func(*batch.Approval, string) error { return nil }))
	return command
}

func newApprovalCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create --file CSV --signer PUBLIC_KEY... --output FILE",
		Short:   "Write an unsigned approval of a payment file",
		Example: "  nerova approval create --file payments.csv --from nrv5c1e... --signer nrvpub3b6a... --signer nrvpub8f40... --output payments.approval",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	source := addPaymentSourceFlags(command)
	flags.StringVar(&source.format.DefaultAsset, "asset", "", "asset `code` or ID of a file without that column")
	addCreatedAtFlag(command)
	addFromFlag(command)
	signerTexts := flags.StringSlice("signer", nil, "public `key` of a signer, as 'nerova key show' prints it; each of them must sign")
	startText := flags.String("valid-from", "", "earliest `time` of the payment, as a duration from now or in RFC 3339 (default: now)")
	expiryText := flags.String("expires", "8h", "latest `time` of the payment, in the same forms")
	outputPath := flags.String("output", "", "new approval `file`")
	for _, name := range []string{"file", "signer", "output"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	setClientAction(command, func(ledger *client.Client, _ []string) (err error) {
		now := ledger.EstimateBlockTime(command.Context())
		terms := batch.ApprovalTerms{Genesis: ledger.GetGenesisHash(), ValidFromMs: uint64(now.UnixMilli())}
		if terms.ExpiryMs, err = parseFutureTime("expires", *expiryText, now); err == nil && *startText != "" {
			terms.ValidFromMs, err = parseFutureTime("valid-from", *startText, now)
		}
		if err != nil {
			return err
		}
		if *startText != "" {
			if terms, err = terms.AlignWindows(); err != nil {
				return newUsageError("--valid-from and --expires: %w", err)
			}
		}
		if terms.Signers, err = parsePublicKeys("signer", *signerTexts, parsePublicKey); err != nil {
			return err
		}
		if terms.Account, err = parseSender(command, ledger, terms.Signers); err != nil {
			return err
		}
		if _, _, err := authorizeOperation(command, ledger, protocol.Transfer{}, terms.Account, terms.Signers); err != nil {
			return err
		}
		terms.Encoding.IsAccountExplicit = flags.Changed(fromFlag)
		if terms.Encoding.IsRecorded, err = hasPaymentRecords(command, ledger); err != nil {
			return err
		} else if err := checkMigrated(command, ledger, terms.Account); err != nil {
			return err
		}
		return createApproval(command, ledger, terms, source, *outputPath)
	})
	return command
}

func createApproval(command *cobra.Command, ledger *client.Client, terms batch.ApprovalTerms, source *paymentSource, path string) error {
	if err := checkNewFile("output", path); err != nil {
		return err
	}
	input, err := source.openFile(command, ledger)
	if err != nil {
		return err
	}
	defer input.Close()
	rows, err := batch.ReadRows(input, *source.format, terms.Account)
	if err != nil {
		return fmt.Errorf("%s is invalid:\n%w", source.path, err)
	} else if err := checkFileSender(command, ledger, terms.Account, func(includesRelease4 bool) map[protocol.Address][]protocol.IdempotencyKey {
		return batch.SampleRecipientKeys(rows, includesRelease4)
	}); err != nil {
		return err
	} else if err := batch.CheckOpenIDs(command.Context(), ledger, terms.Account, rows); err != nil {
		return err
	}
	proof, err := ledger.GetChainProof(command.Context(), batch.ListAssets(rows))
	if err != nil {
		return err
	}
	approval, err := batch.NewApproval(terms, rows, proof)
	if err != nil {
		return err
	}
	if err := writeNewFile(path, approval.Encode()); err != nil {
		return err
	}
	return printApproval(command, approval)
}

func newApprovalSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sign FILE --key FILE",
		Short:   "Add a signer's signatures to an approval file, offline",
		Example: "  nerova approval sign --genesis genesis.json --key ann.key payments.approval",
	}
	keyFile := command.Flags().String("key", "", "key `file` or exec:PROGRAM of a signer")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return lockFirstArgument(setApprovalAction(command, func(approval *batch.Approval, path string) error {
		key, err := loadSigner(command.Context(), *keyFile)
		if err == nil {
			err = approval.Sign(key)
		}
		if err != nil {
			return err
		}
		recordSharedAccount(approval.Genesis, approval.Account, []protocol.PublicKey{key.PublicKey()})
		return vfs.WriteFileAtomically(vfs.OS, path, approval.Encode())
	}))
}

// setApprovalAction makes command load its argument, apply edit and print the approval.
func setApprovalAction(command *cobra.Command, edit func(approval *batch.Approval, path string) error) *cobra.Command {
	network := addGenesisFlags(command)
	command.Args, command.RunE = cobra.ExactArgs(1), func(command *cobra.Command, arguments []string) error {
		genesisHash, err := network.loadGenesisHash()
		if err != nil {
			return err
		}
		approval, err := loadApproval(arguments, genesisHash)
		if err == nil {
			err = edit(approval, arguments[0])
		}
		if err != nil {
			return err
		}
		return printApproval(command, approval)
	}
	return command
}

// loadApproval merges the signatures of the copies at paths.
func loadApproval(paths []string, genesisHash protocol.Hash) (merged *batch.Approval, err error) {
	for _, path := range paths {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		approval, err := batch.DecodeApproval(encoded, genesisHash)
		if err == nil && merged != nil {
			err = approval.MergeSignatures(merged)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		merged = approval
	}
	return merged, nil
}

func printApproval(command *cobra.Command, approval *batch.Approval) error {
	report := struct {
		batch.ApprovalReport
		Signers signerReports `json:"signers"`
	}{approval.Describe(), describeSigners(approval.Signers, approval.HasSignature)}
	return printResult(command, report, func(w io.Writer) {
		writeRowTable(w, report.Rows)
		fmt.Fprintf(w, "Digest:\t%s\nAccount:\t%s\nValid:\tfrom %s to %s\nRows:\t%d\n",
			report.Digest, report.Account, formatUnixMs(report.ValidFromMs), formatUnixMs(report.ExpiryMs), len(report.Rows))
		for _, code := range slices.Sorted(maps.Keys(report.Totals)) {
			fmt.Fprintf(w, "Total:\t%s %s\n", report.Totals[code], code)
		}
		report.Signers.writeText(w)
	})
}
