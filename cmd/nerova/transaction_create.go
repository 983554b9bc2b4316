package main

import (
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
)

// laterDraftCommands holds the subcommands of protocol versions above 1.
var laterDraftCommands []func() *cobra.Command

func newTransactionCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create", Short: "Write an unsigned transaction file"}
	command.AddCommand(
		newPaymentDraftCommand(protocol.KindTransfer, "transfer", " --to nrv5c1e..."),
		newPaymentDraftCommand(protocol.KindMint, "mint", " --to nrv5c1e..."),
		newPaymentDraftCommand(protocol.KindBurn, "burn", ""),
	)
	for _, newCommand := range laterDraftCommands {
		command.AddCommand(newCommand())
	}
	return command
}

func newPaymentDraftCommand(kind protocol.Kind, name, exampleRecipient string) *cobra.Command {
	command := &cobra.Command{
		Use:     name + " --signer PUBLIC_KEY --output FILE",
		Short:   "Write an unsigned " + name,
		Example: "  nerova transaction create " + name + " --signer 3b6a27bc..." + exampleRecipient + " --amount 12.50 --asset EUR --expires 2h --output " + name + ".json",
	}
	return setSingleSignerAction(command, addPaymentFlags(command, kind).buildOperation)
}

func setSingleSignerAction(command *cobra.Command, build buildOperationFunc) *cobra.Command {
	return setCreateAction(command, func(ledger *client.Client, signers []protocol.PublicKey) (protocol.Operation, []protocol.PublicKey, error) {
		if len(signers) != 1 {
			return nil, nil, newUsageError("--signer has %d keys, expected 1", len(signers))
		}
		operation, err := build(command, ledger, signers[0])
		return operation, signers, err
	})
}

// buildDraftFunc returns an operation and its signers in the required order.
type buildDraftFunc func(ledger *client.Client, signers []protocol.PublicKey) (protocol.Operation, []protocol.PublicKey, error)

func setCreateAction(command *cobra.Command, build buildDraftFunc) *cobra.Command {
	command.Args = cobra.NoArgs
	flags := command.Flags()
	flags.SortFlags = false
	signerTexts := flags.StringSlice("signer", nil, "public `key` of a signer, as 'nerova key show' prints it")
	expiryText := flags.String("expires", "5m", "expiry `time`, as a duration from now or in RFC 3339; only its last 5 minutes are valid")
	outputPath := flags.String("output", "", "new transaction `file`")
	cobra.CheckErr(command.MarkFlagRequired("signer"))
	cobra.CheckErr(command.MarkFlagRequired("output"))
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		expiryMs, err := parseExpiry(*expiryText, ledger.EstimateBlockTime(command.Context()))
		if err != nil {
			return err
		}
		signers := make([]protocol.PublicKey, len(*signerTexts))
		for index, text := range *signerTexts {
			if err := signers[index].UnmarshalText([]byte(text)); err != nil {
				return newUsageError("--signer: %w", err)
			} else if err := signers[index].Validate(); err != nil {
				return newUsageError("--signer: %w", err)
			}
		}
		operation, signers, err := build(ledger, signers)
		if err != nil {
			return err
		}
		return createDraft(command, ledger, protocol.NewBody(ledger.GetGenesisHash(), expiryMs, rand.Uint64(), operation, signers...), *outputPath)
	})
	return command
}

func createDraft(command *cobra.Command, ledger *client.Client, body protocol.Body, path string) error {
	if err := checkNewFile("output", path); err != nil {
		return err
	}
	proof, err := fetchChainProof(command, ledger, body)
	if err != nil {
		return err
	}
	draft, err := offline.NewDraft(body, proof)
	if err != nil {
		return err
	}
	if err := draft.Save(path); err != nil {
		return err
	}
	return printDraft(command, draft)
}

func parseExpiry(text string, now time.Time) (expiryMs uint64, err error) {
	expiry, err := time.Parse(time.RFC3339, text)
	if delay, durationError := time.ParseDuration(text); durationError == nil {
		expiry, err = now.Add(delay), nil
	}
	if err != nil || !expiry.After(now) {
		return 0, newUsageError("--expires is %q, expected a duration such as 2h or a future time such as %s",
			text, now.Add(2*time.Hour).Format(time.RFC3339))
	}
	return uint64(expiry.UnixMilli()), nil
}
