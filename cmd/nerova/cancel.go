package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

func init() {
	registerCommand(newCancelCommand)
	laterDraftCommands = append(laterDraftCommands, newCancelDraftCommand)
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel --key FILE --idempotency-key SERIES:INDEX",
		Short: "Close an idempotency key, so that no payment with it can succeed",
		Long: "Close an idempotency key, so that no payment with it can succeed. Exit code 0 proves\n" +
			"that none has succeeded. Exit code 6 means that one succeeded first.",
		Example: "  nerova cancel --key alice.key --idempotency-key 9f2c41d0...:0 --asset EUR",
		Args:    cobra.NoArgs,
	}
	keyFiles, build := addSigningFlags(command), addCancelFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error { return signAndSubmit(command, ledger, *keyFiles, build) })
	return command
}

func newCancelDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel --signer PUBLIC_KEY --idempotency-key SERIES:INDEX --output FILE",
		Short:   "Write an unsigned cancel of an idempotency key",
		Example: "  nerova transaction create cancel --signer 3b6a27bc... --idempotency-key 9f2c41d0...:0 --asset EUR --output cancel.json",
	}
	return setAccountDraftAction(command, addCancelFlags(command))
}

func addCancelFlags(command *cobra.Command) buildOperationFunc {
	keyText := command.Flags().String(idempotencyKeyFlag, "", "`SERIES:INDEX` to close")
	assetName := command.Flags().String("asset", "", "`code` or ID of any asset that the account has held or issues; optional if the network has one")
	cobra.CheckErr(command.MarkFlagRequired(idempotencyKeyFlag))
	return func(command *cobra.Command, ledger *client.Client, _ protocol.Address) (protocol.Operation, error) {
		key, err := parseIdempotencyKey(*keyText)
		if err != nil {
			return nil, err
		}
		assets, err := fetchAssets(command, ledger)
		if err != nil {
			return nil, err
		}
		asset, err := findAsset(assets, *assetName)
		return keyed.Cancel{Key: key, Asset: asset}, err
	}
}
