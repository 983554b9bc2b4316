package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// unknownKind is that of a cancel or a lookup, whose flags do not name the kind of the payment.
const unknownKind = keyed.KindCancel

// paymentFlags describe a transfer, a mint or a burn.
type paymentFlags struct {
	kind                     protocol.Kind
	recipient, amount, asset string
	details                  *detailFlags
}

func addPaymentFlags(command *cobra.Command, kind protocol.Kind) *paymentFlags {
	f, flags := &paymentFlags{kind: kind}, command.Flags()
	flags.StringVar(&f.amount, "amount", "", "`decimal` amount, such as 12.50; it is never rounded")
	flags.StringVar(&f.asset, "asset", "", "asset `code` or ID; optional if the network has one asset")
	if kind != protocol.KindBurn {
		flags.StringVar(&f.recipient, "to", "", "`address` of the recipient")
	}
	f.details = addDetailFlags(command, kind)
	return f
}

// addPaymentQueryFlags adds the flags that name an existing payment, whose contents are optional.
func addPaymentQueryFlags(command *cobra.Command, idUsage string) *paymentFlags {
	f, flags := &paymentFlags{kind: unknownKind, details: &detailFlags{}}, command.Flags()
	flags.StringVar(&f.details.paymentID, paymentIDFlag, "", idUsage)
	flags.String(createdAtFlag, "", "creation `time` with which the payment was made")
	flags.StringVar(&f.recipient, "to", "", "`address` of the payment's recipient")
	flags.StringVar(&f.amount, "amount", "", "`decimal` amount of the payment")
	flags.StringVar(&f.details.reference, "reference", "", "reference `text` of the payment")
	flags.StringVar(&f.asset, "asset", "", "`code` or ID of the payment's asset; optional if the network has one")
	return f
}

func (f *paymentFlags) hasContents(command *cobra.Command) bool {
	return slices.ContainsFunc([]string{"to", "amount", "reference"}, command.Flags().Changed)
}

func (f *paymentFlags) buildOperation(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
	operations, err := f.listOperations(command, ledger, sender)
	if err != nil {
		return nil, err
	}
	return f.details.attachDetails(command, ledger, operations[0], sender)
}

// listOperations returns the payment without its details. For unknownKind,
// it returns one of each kind that sender can make.
func (f *paymentFlags) listOperations(command *cobra.Command, ledger *client.Client, sender protocol.Address) ([]protocol.Operation, error) {
	transfer, asset, err := f.parseTransfer(command, ledger)
	mint, burn := protocol.Mint(transfer), protocol.Burn{Asset: transfer.Asset, Amount: transfer.Amount}
	switch {
	case err != nil:
		return nil, err
	case f.kind == protocol.KindMint:
		return []protocol.Operation{mint}, checkIssuer(asset, sender)
	case f.kind == protocol.KindBurn:
		return []protocol.Operation{burn}, checkIssuer(asset, sender)
	case f.kind == unknownKind && sender == asset.Issuer:
		return []protocol.Operation{transfer, mint, burn}, nil
	default:
		return []protocol.Operation{transfer}, nil
	}
}

func (f *paymentFlags) parseTransfer(command *cobra.Command, ledger *client.Client) (transfer protocol.Transfer, asset protocol.Asset, err error) {
	for _, name := range []string{"to", "amount"} {
		if flag := command.Flag(name); flag != nil && !flag.Changed {
			return transfer, asset, newUsageError("--%s is required", name)
		}
	}
	if f.kind != protocol.KindBurn {
		if transfer.To, err = protocol.ParseRecipient(f.recipient); err != nil {
			return transfer, asset, newUsageError("--to: %w", err)
		}
	}
	assets, err := fetchAssets(command, ledger)
	if err != nil {
		return transfer, asset, err
	}
	if transfer.Asset, err = findAsset(assets, f.asset); err != nil {
		return transfer, asset, err
	}
	asset = assets[transfer.Asset]
	transfer.Amount, err = parsePositiveAmount("amount", f.amount, asset)
	return transfer, asset, err
}

func parsePositiveAmount(flagName, text string, asset protocol.Asset) (protocol.Amount, error) {
	amount, err := protocol.ParseDecimal(text, asset.Scale)
	if err != nil {
		err = newUsageError("--%s in %s: %w", flagName, asset.Code, err)
	} else if amount.IsZero() {
		err = newUsageError("--%s is 0, expected a positive amount", flagName)
	}
	return amount, err
}

// fetchAssets returns proven scales, or a node could multiply an amount by a power of ten.
func fetchAssets(command *cobra.Command, ledger *client.Client) ([]protocol.Asset, error) {
	assets, err := ledger.GetAssets(command.Context())
	if err != nil {
		return nil, fmt.Errorf("nothing was submitted: read the assets: %w", err)
	}
	return assets, nil
}

// findAsset resolves the value of --asset.
func findAsset(assets []protocol.Asset, name string) (protocol.AssetID, error) {
	id, err := csvfile.FindAsset(assets, name)
	if err != nil {
		return 0, newUsageError("--%w", err)
	}
	return id, nil
}

func checkIssuer(asset protocol.Asset, sender protocol.Address) error {
	if sender != asset.Issuer {
		return newUsageError("the signer is account %s, but the issuer of %s is %s", sender, asset.Code, asset.Issuer)
	}
	return nil
}
