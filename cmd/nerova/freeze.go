package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

// restrictionCommand describes a command with which an issuer sets or lifts a restriction.
type restrictionCommand struct {
	name, summary           string
	hasHolder, isRestricted bool
}

func init() {
	for _, description := range []restrictionCommand{
		{name: "freeze", summary: "Block the payments from one balance", hasHolder: true, isRestricted: true},
		{name: "unfreeze", summary: "Allow the payments from a frozen balance", hasHolder: true},
		{name: "pause", summary: "Block every payment of an asset", isRestricted: true},
		{name: "unpause", summary: "Allow the payments of a paused asset"},
	} {
		registerCommand(description.newCommand)
		laterDraftCommands = append(laterDraftCommands, description.newDraftCommand)
	}
}

func (c restrictionCommand) newCommand() *cobra.Command {
	command := c.describeCommand("--key FILE", "  nerova "+c.name+" --key issuer.key")
	keyFiles := addSigningFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		return signAndSubmit(command, ledger, *keyFiles, c.buildOperation)
	})
	return command
}

func (c restrictionCommand) newDraftCommand() *cobra.Command {
	command := c.describeCommand("--signer PUBLIC_KEY --output FILE", "  nerova transaction create "+c.name+" --signer nrvpub3b6a... --output "+c.name+".json")
	command.Short = "Write an unsigned " + c.name
	return setAccountDraftAction(command, c.buildOperation)
}

func (c restrictionCommand) describeCommand(flagUsage, example string) *cobra.Command {
	command := &cobra.Command{
		Use: c.name + " " + flagUsage + " --asset CODE", Short: c.summary + ", as the issuer", Example: example + " --asset EUR", Args: cobra.NoArgs,
		Long: c.summary + ". Only the asset's issuer can sign it. It needs protocol version 4.",
	}
	if c.hasHolder {
		command.Use, command.Example, command.Args = command.Use+" ADDRESS", command.Example+" nrv5c1e...", cobra.ExactArgs(1)
	}
	command.Flags().String("asset", "", "asset `code` or ID; optional if the network has one asset")
	return command
}

func (c restrictionCommand) buildOperation(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
	assets, err := fetchAssets(command, ledger)
	if err != nil {
		return nil, err
	}
	asset, err := findAsset(assets, command.Flag("asset").Value.String())
	if err == nil {
		err = checkIssuer(assets[asset], sender)
	}
	if err != nil || !c.hasHolder {
		return account.Pause{Asset: asset, IsPaused: c.isRestricted}, err
	}
	holder, err := protocol.ParseAddress(command.Flags().Arg(0))
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return account.Freeze{Holder: holder, Asset: asset, IsFrozen: c.isRestricted}, nil
}
