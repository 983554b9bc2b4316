package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

// issuerCommand describes a command with which an issuer controls a balance or the asset.
type issuerCommand struct {
	name, summary string
	version       protocol.Version
	hasHolder     bool
	hasProposal   bool
	build         buildIssuerOperationFunc
}

type buildIssuerOperationFunc func(command *cobra.Command, ledger *client.Client, holder protocol.Address, asset protocol.AssetID) (protocol.Operation, error)

func newFreezeBuilder(isFrozen bool) buildIssuerOperationFunc {
	return func(_ *cobra.Command, _ *client.Client, holder protocol.Address, asset protocol.AssetID) (protocol.Operation, error) {
		return account.Freeze{Holder: holder, Asset: asset, IsFrozen: isFrozen}, nil
	}
}

func newPauseBuilder(isPaused bool) buildIssuerOperationFunc {
	return func(_ *cobra.Command, _ *client.Client, _ protocol.Address, asset protocol.AssetID) (protocol.Operation, error) {
		return account.Pause{Asset: asset, IsPaused: isPaused}, nil
	}
}

var issuerCommands = []issuerCommand{
	{name: "freeze", summary: "Block the payments from one balance", version: 4, hasHolder: true, build: newFreezeBuilder(true)},
	{name: "unfreeze", summary: "Allow the payments from a frozen balance", version: 4, hasHolder: true, build: newFreezeBuilder(false)},
	{name: "pause", summary: "Block every payment of an asset", version: 4, build: newPauseBuilder(true)},
	{name: "unpause", summary: "Allow the payments of a paused asset", version: 4, build: newPauseBuilder(false)},
	{name: "burn-frozen", summary: "Burn the amount of a frozen balance that governance has approved", version: 5, hasHolder: true, hasProposal: true, build: findApprovedBurn},
}

func (c issuerCommand) newCommand() *cobra.Command {
	command := c.describeCommand("--key FILE", "  nerova "+c.name+" --key issuer.key")
	keyFiles := addSigningFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		return signAndSubmit(command, ledger, *keyFiles, c.buildOperation)
	})
	return command
}

func (c issuerCommand) newDraftCommand() *cobra.Command {
	command := c.describeCommand("--signer PUBLIC_KEY --output FILE", "  nerova transaction create "+c.name+" --signer nrvpub3b6a... --output "+c.name+".json")
	command.Short = "Write an unsigned " + c.name
	return setAccountDraftAction(command, c.buildOperation)
}

func (c issuerCommand) describeCommand(flagUsage, example string) *cobra.Command {
	command := &cobra.Command{
		Use: c.name + " " + flagUsage + " --asset CODE", Short: c.summary + ", as the issuer", Example: example + " --asset EUR", Args: cobra.NoArgs,
		Long: fmt.Sprintf("%s. Only the asset's issuer can sign it. It needs protocol version %d.", c.summary, c.version),
	}
	if c.hasHolder {
		command.Use, command.Example, command.Args = command.Use+" ADDRESS", command.Example+" nrv5c1e...", cobra.ExactArgs(1)
	}
	if c.hasProposal {
		command.Flags().String(proposalFlag, "", "`ID` of the proposal; required if several authorize different amounts")
	}
	command.Flags().String("asset", "", "asset `code` or ID; optional if the network has one asset")
	return command
}

func (c issuerCommand) buildOperation(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
	assets, err := fetchAssets(command, ledger)
	if err != nil {
		return nil, err
	}
	asset, err := findAsset(assets, command.Flag("asset").Value.String())
	if err == nil {
		err = checkIssuer(assets[asset], sender)
	}
	if err != nil {
		return nil, err
	}
	var holder protocol.Address
	if c.hasHolder {
		if holder, err = protocol.ParseAddress(command.Flags().Arg(0)); err != nil {
			return nil, newUsageError("%w", err)
		}
	}
	return c.build(command, ledger, holder, asset)
}
