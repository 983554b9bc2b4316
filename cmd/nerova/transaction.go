package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
)

func newTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transaction",
		Short: "Sign a transaction offline or with several parties",
		Long:  "Sign a transaction offline or with several parties. Only 'create' and 'submit' need a\nnode, and neither needs a private key.",
	}
	command.AddCommand(newTransactionCreateCommand(), newTransactionInspectCommand(), newTransactionSignCommand(),
		newTransactionCombineCommand(), newTransactionSubmitCommand())
	return command
}

func newTransactionInspectCommand() *cobra.Command {
	return setDraftAction(&cobra.Command{
		Use:     "inspect FILE",
		Short:   "Verify a transaction file offline and show what it pays and who has signed",
		Example: "  nerova transaction inspect --genesis genesis.json payment.json",
		Args:    cobra.ExactArgs(1),
	}, func(*offline.Draft, []string) error { return nil })
}

func newTransactionSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sign FILE (--key FILE | --signature HEX...)",
		Short:   "Add a signature to a transaction file, offline",
		Example: "  nerova transaction sign --genesis genesis.json --key vault.key payment.json",
		Args:    cobra.ExactArgs(1),
	}
	keyFile := command.Flags().String("key", "", "key `file` or exec:PROGRAM of a signer")
	signatureTexts := command.Flags().StringArray("signature", nil, "`hexadecimal` Ed25519 signature of a 32-byte digest, made elsewhere; repeat it for each digest of the signer")
	command.MarkFlagsOneRequired("key", "signature")
	command.MarkFlagsMutuallyExclusive("key", "signature")
	addExpectedKeyFlags(command)
	return lockFirstArgument(setDraftAction(command, func(draft *offline.Draft, arguments []string) error {
		if err := checkExpectedKey(command, draft); err != nil {
			return err
		} else if err := restoreRelease4Cancels(command, draft); err != nil {
			return err
		} else if err := addSignature(command, draft, *keyFile, *signatureTexts); err != nil {
			return err
		}
		return draft.Save(arguments[0])
	}))
}

func addSignature(command *cobra.Command, draft *offline.Draft, keyFile string, signatureTexts []string) error {
	if len(signatureTexts) > 0 {
		unsignedKeys := slices.DeleteFunc(slices.Clone(draft.Body.Signers), draft.HasSignature)
		for _, signatureText := range signatureTexts {
			var signature protocol.Signature
			if err := signature.UnmarshalText([]byte(signatureText)); err != nil {
				return newUsageError("--signature: %w", err)
			} else if err := draft.AddSignature(signature); err != nil {
				return err
			}
		}
		return checkCancelSignatures(draft, unsignedKeys)
	}
	key, err := loadSigner(command.Context(), keyFile)
	if err != nil {
		return err
	}
	if err := draft.Sign(key); err != nil {
		return err
	}
	// The signers of a settlement act for different accounts, and its file does not say for which.
	if draft.Payment.Kind != "settlement" && draft.Payment.Account != (protocol.Address{}) {
		recordSharedAccount(draft.Body.Genesis, draft.Payment.Account, []protocol.PublicKey{key.PublicKey()})
	}
	return nil
}

// checkCancelSignatures requires that each of signers who has signed draft has signed its cancels too.
func checkCancelSignatures(draft *offline.Draft, signers []protocol.PublicKey) (err error) {
	for _, cancel := range draft.Release4Cancels {
		for _, signer := range cancel.Body.Signers {
			if !cancel.IsInherited && slices.Contains(signers, signer) && draft.HasSignature(signer) && !cancel.HasSignature(signer) {
				err = errors.Join(err, fmt.Errorf("nothing was saved: add a --signature of account %s over digest %s, which stops release 4 from paying this payment ID",
					signer.Address(), cancel.Body.ComputeID().Digest()))
			}
		}
	}
	return err
}

func newTransactionCombineCommand() *cobra.Command {
	return lockFirstArgument(setDraftAction(&cobra.Command{
		Use:     "combine FILE COPY...",
		Short:   "Add the signatures of other parties' copies to a transaction file",
		Example: "  nerova transaction combine --genesis genesis.json swap.json from-bank-a.json from-bank-b.json",
		Args:    cobra.MinimumNArgs(2),
	}, func(draft *offline.Draft, arguments []string) error {
		for _, path := range arguments[1:] {
			other, err := offline.LoadDraft(path, draft.Body.Genesis)
			if err != nil {
				return err
			}
			if err := draft.MergeSignatures(other); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return draft.Save(arguments[0])
	}))
}

// setDraftAction makes command load its first argument, apply edit and print the draft.
func setDraftAction(command *cobra.Command, edit func(draft *offline.Draft, arguments []string) error) *cobra.Command {
	network := addGenesisFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesisHash, err := network.loadGenesisHash()
		if err != nil {
			return err
		}
		draft, err := offline.LoadDraft(arguments[0], genesisHash)
		if err != nil {
			return err
		}
		if err := edit(draft, arguments); err != nil {
			return err
		}
		return printDraft(command, draft)
	}
	return command
}

type signerReport struct {
	Address   protocol.Address        `json:"address"`
	PublicKey protocol.ChecksummedKey `json:"public_key"`
	HasSigned bool                    `json:"has_signed"`
}

type signerReports []signerReport

func describeSigners(signers []protocol.PublicKey, hasSignature func(protocol.PublicKey) bool) (reports signerReports) {
	for _, signer := range signers {
		reports = append(reports, signerReport{Address: signer.Address(), PublicKey: protocol.ChecksummedKey(signer), HasSigned: hasSignature(signer)})
	}
	return reports
}

func (r signerReports) writeText(w io.Writer) {
	for _, signer := range r {
		fmt.Fprintf(w, "%s\t%s\n", map[bool]string{true: "Signed by:", false: "Not signed by:"}[signer.HasSigned], signer.Address)
	}
}

func printDraft(command *cobra.Command, draft *offline.Draft) error {
	id := draft.Body.ComputeID()
	report := struct {
		ID          protocol.TransactionID `json:"transaction_id"`
		Digest      protocol.Hash          `json:"digest"`
		ValidFromMs uint64                 `json:"valid_from_ms"`
		ExpiryMs    uint64                 `json:"expiry_ms"`
		paymentReport
		Signers       signerReports   `json:"signers"`
		CancelDigests []protocol.Hash `json:"release_4_cancel_digests,omitempty"`
	}{ID: id, Digest: id.Digest(), ValidFromMs: draft.GetValidFromMs(), ExpiryMs: id.ExpiryMs()}
	report.paymentReport = describePayment(draft.Payment, draft.Assets)
	report.Signers = describeSigners(draft.Body.Signers, draft.HasSignature)
	report.CancelDigests = draft.ListCancelDigests()
	return printResult(command, report, func(w io.Writer) {
		fmt.Fprintf(w, "Transaction:\t%s\nValid:\tfrom %s to %s\n", id, formatUnixMs(report.ValidFromMs), formatUnixMs(report.ExpiryMs))
		report.writeText(w)
		if len(draft.Release4Cancels) > 0 {
			fmt.Fprintf(w, "Payment ID:\t%s, which the file also closes for release 4\n", draft.Release4Cancels[0].Target.ID)
		}
		report.Signers.writeText(w)
	})
}
