package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

func newTransactionCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create", Short: "Write an unsigned transaction file"}
	command.AddCommand(
		newPaymentDraftCommand(protocol.KindTransfer, "transfer", " --to nrv5c1e..."),
		newPaymentDraftCommand(protocol.KindMint, "mint", " --to nrv5c1e..."),
		newPaymentDraftCommand(protocol.KindBurn, "burn", ""),
		newSettlementDraftCommand(), newCancelDraftCommand(), newSetSignersDraftCommand(), newMigrateDraftCommand(),
	)
	for _, description := range append(slices.Clip(holdCommands), returnCommand) {
		command.AddCommand(description.newDraftCommand())
	}
	for _, description := range issuerCommands {
		command.AddCommand(description.newDraftCommand())
	}
	return command
}

func newPaymentDraftCommand(kind protocol.Kind, name, exampleRecipient string) *cobra.Command {
	command := &cobra.Command{
		Use:     name + " --signer PUBLIC_KEY --output FILE",
		Short:   "Write an unsigned " + name,
		Example: "  nerova transaction create " + name + " --signer nrvpub3b6a..." + exampleRecipient + " --amount 12.50 --asset EUR --expires 2h --output " + name + ".json",
	}
	contents := addPaymentFlags(command, kind)
	return setPaymentDraftAction(command, contents.listOperations, contents.buildOperation)
}

func setAccountDraftAction(command *cobra.Command, build buildOperationFunc) *cobra.Command {
	return setPaymentDraftAction(command, nil, build)
}

// setPaymentDraftAction needs listOperations if command has --payment-id.
func setPaymentDraftAction(command *cobra.Command, listOperations listOperationsFunc, build buildOperationFunc) *cobra.Command {
	addFromFlag(command)
	return setCreateAction(command, listOperations, func(ledger *client.Client, signers []protocol.PublicKey) (protocol.Operation, []protocol.PublicKey, error) {
		sender, err := parseSender(command, ledger, signers)
		if err != nil {
			return nil, nil, err
		}
		operation, err := build(command, ledger, sender)
		if err != nil {
			return nil, nil, err
		}
		return authorizeOperation(command, ledger, operation, sender, signers)
	})
}

// authorizeOperation returns the form of operation that keys can sign, and their order. It
// checks their authority now, so that nobody signs a draft that nodes would refuse.
func authorizeOperation(
	command *cobra.Command, ledger *client.Client, operation protocol.Operation, sender protocol.Address, keys []protocol.PublicKey,
) (_ protocol.Operation, ordered []protocol.PublicKey, _ error) {
	for _, address := range payment.ListAuthorizingAccounts(operation, sender) {
		required, err := ledger.GetSigners(command.Context(), address)
		if err != nil {
			return nil, nil, err
		} else if !required.Authorizes(address, keys) {
			return nil, nil, newUsageError("--signer lacks the public key of a signer of account %s, which requires %s", address, required)
		}
		for _, key := range keys {
			if required.HasMember(address, key) && !slices.Contains(ordered, key) {
				ordered = append(ordered, key)
			}
		}
	}
	if len(keys) != len(ordered) || len(keys) > protocol.MaxSigners {
		return nil, nil, newUsageError("--signer has %d keys, of which %d sign for the accounts; the maximum is %d", len(keys), len(ordered), protocol.MaxSigners)
	}
	return payment.AttachAccount(operation, sender, ordered), ordered, nil
}

// buildDraftFunc returns an operation and its signers in the required order.
type buildDraftFunc func(ledger *client.Client, signers []protocol.PublicKey) (protocol.Operation, []protocol.PublicKey, error)

func setCreateAction(command *cobra.Command, listOperations listOperationsFunc, build buildDraftFunc) *cobra.Command {
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	flags := command.Flags()
	flags.SortFlags = false
	signerTexts := flags.StringSlice("signer", nil, "public `key` of a signer, as 'nerova key show' prints it")
	expiryText := flags.String("expires", "5m", "expiry `time`, as a duration from now or in RFC 3339; only its last 5 minutes are valid")
	outputPath := flags.String("output", "", "new transaction `file`")
	cobra.CheckErr(command.MarkFlagRequired("signer"))
	cobra.CheckErr(command.MarkFlagRequired("output"))
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		expiryMs, err := parseFutureTime("expires", *expiryText, ledger.EstimateBlockTime(command.Context()))
		if err != nil {
			return err
		}
		signers, err := parsePublicKeys("signer", *signerTexts, parsePublicKey)
		if err != nil {
			return err
		}
		operation, signers, err := build(ledger, signers)
		if err != nil {
			return err
		}
		nonce, err := generateDraftNonce(command, ledger, operation)
		if err != nil {
			return err
		}
		return createDraft(command, ledger, protocol.NewBody(ledger.GetGenesisHash(), expiryMs, nonce, operation, signers...), listOperations, *outputPath)
	})
	return command
}

func buildDraft(command *cobra.Command, ledger *client.Client, body protocol.Body, listOperations listOperationsFunc) (*offline.Draft, error) {
	proof, err := fetchChainProof(command, ledger, body)
	if err != nil {
		return nil, err
	}
	draft, err := offline.NewDraft(body, proof)
	if err != nil {
		return nil, err
	}
	return draft, addRelease4Cancels(command, ledger, draft, listOperations)
}

func createDraft(command *cobra.Command, ledger *client.Client, body protocol.Body, listOperations listOperationsFunc, path string) error {
	if err := checkNewFile("output", path); err != nil {
		return err
	}
	draft, err := buildDraft(command, ledger, body, listOperations)
	if err != nil {
		return err
	}
	if err := checkRecordedDraft(command, ledger, draft); err != nil {
		return err
	}
	contents, err := draft.Encode()
	if err != nil {
		return err
	}
	if err := writeNewFile(path, contents); err != nil {
		return err
	}
	return printDraft(command, draft)
}

// checkRecordedDraft finds the failures that depend only on the accounts, before anybody signs.
func checkRecordedDraft(command *cobra.Command, ledger *client.Client, draft *offline.Draft) error {
	contents := draft.Payment
	if !contents.HasRecordFormat || contents.EndsHold() {
		return nil
	} else if contents.ID != "" {
		if err := checkMigrated(command, ledger, contents.ListAuthorizingAccounts()...); err != nil {
			return err
		}
	}
	if contents.Kind == "settlement" {
		return nil
	}
	return checkDelegateFlag(command, ledger, contents.Account)
}

func parseFutureTime(flagName, text string, now time.Time) (timeMs uint64, err error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if delay, durationError := time.ParseDuration(text); durationError == nil {
		parsed, err = now.Add(delay), nil
	}
	if err != nil || !parsed.After(now) {
		return 0, newUsageError("--%s is %q, expected a duration such as 2h or a future time such as %s",
			flagName, text, now.Add(2*time.Hour).Format(time.RFC3339))
	}
	return uint64(parsed.UnixMilli()), nil
}
