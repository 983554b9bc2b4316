package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

func newAccountCommand() *cobra.Command {
	command := &cobra.Command{Use: "account", Short: "Show and replace the keys that sign for an account, and migrate it"}
	command.AddCommand(newAccountShowCommand(), newSetSignersCommand(), newMigrateCommand())
	return command
}

func newAccountShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ADDRESS", Short: "Print the verified signers of an account, and whether it needs a migration", Args: cobra.ExactArgs(1)}
	setClientAction(command, func(ledger *client.Client, arguments []string) error {
		address, err := protocol.ParseAddress(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		signers, err := ledger.GetSigners(command.Context(), address)
		if err != nil {
			return err
		}
		mode, err := ledger.GetPaymentMode(command.Context(), address)
		if err != nil {
			return err
		}
		report := struct {
			Address        protocol.Address `json:"address"`
			Signers        signerSetReport  `json:"signers,omitzero"`
			NeedsMigration bool             `json:"needs_migration,omitempty"`
		}{address, describeSignerSet(signers), mode == client.PaymentModeUnmigrated}
		return printResult(command, report, func(w io.Writer) {
			fmt.Fprintf(w, "Account:\t%s\n", address)
			if report.Signers.writeText(w, "Signers"); report.NeedsMigration {
				fmt.Fprintln(w, "Payment IDs:\tneed 'nerova account migrate'")
			}
		})
	})
	return command
}

func newSetSignersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-signers --from ADDRESS --key FILE --signer PUBLIC_KEY... --threshold COUNT",
		Short: "Replace the signers of an account, which keeps its address",
		Long: "Replace the signers of an account, which keeps its address. A key that is not listed\n" +
			"loses all authority, also over transactions that it has already signed. It needs protocol version 4.",
		Example: "  nerova account set-signers --from nrv5c1e... --key bank.key --signer nrvpub3b6a... --signer nrvpub8f40... --signer nrvpubc2e1... --threshold 2",
		Args:    cobra.ArbitraryArgs,
	}
	keyFiles, values := addSigningFlags(command), addSignerSetFlags(command, "signer")
	setClientAction(command, func(ledger *client.Client, arguments []string) error {
		// One --signer may precede several keys.
		values.keyTexts = append(values.keyTexts, arguments...)
		return signAndSubmit(command, ledger, *keyFiles, values.buildOperation)
	})
	return requireFromFlag(command)
}

func newSetSignersDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set-signers --from ADDRESS --signer PUBLIC_KEY... --new-signer PUBLIC_KEY... --threshold COUNT --output FILE",
		Short:   "Write an unsigned replacement of an account's signers",
		Example: "  nerova transaction create set-signers --from nrv5c1e... --signer nrvpub3b6a... --new-signer nrvpub8f40... --threshold 1 --output signers.json",
	}
	return requireFromFlag(setAccountDraftAction(command, addSignerSetFlags(command, "new-signer").buildOperation))
}

// requireFromFlag removes the default of --from, under which a signer of a shared
// account who omits the flag would give away the account of their own key.
func requireFromFlag(command *cobra.Command) *cobra.Command {
	command.Flag(fromFlag).Usage = "`address` of the account whose signers are replaced"
	cobra.CheckErr(command.MarkFlagRequired(fromFlag))
	return command
}

// signerSetFlags describe the new signers of an account.
type signerSetFlags struct {
	keyFlag   string
	keyTexts  []string
	threshold int
}

func addSignerSetFlags(command *cobra.Command, keyFlag string) *signerSetFlags {
	f := &signerSetFlags{keyFlag: keyFlag}
	command.Flags().StringSliceVar(&f.keyTexts, keyFlag, nil, "public `key` of one of the 1 to 16 new signers, as 'nerova key show' prints it")
	command.Flags().IntVar(&f.threshold, "threshold", 0, "`count` of the new signers that must sign each transaction")
	cobra.CheckErr(command.MarkFlagRequired(keyFlag))
	cobra.CheckErr(command.MarkFlagRequired("threshold"))
	return f
}

func (f *signerSetFlags) buildOperation(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
	keys, err := parsePublicKeys(f.keyFlag, f.keyTexts, protocol.ParseChecksummedKey)
	if err != nil {
		return nil, err
	}
	signers, err := protocol.NewSignerSet(f.threshold, keys...)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	asset, err := findHeldAsset(command, ledger, sender)
	return account.SetSigners{Signers: signers, Asset: asset}, err
}

// findHeldAsset returns an asset that address issues or has held. If there is none,
// it returns 0 and leaves the refusal to the node.
func findHeldAsset(command *cobra.Command, ledger *client.Client, address protocol.Address) (protocol.AssetID, error) {
	assets, err := fetchAssets(command, ledger)
	if index := slices.IndexFunc(assets, func(asset protocol.Asset) bool { return asset.Issuer == address }); index >= 0 {
		return protocol.AssetID(index), nil
	}
	balances, balancesErr := ledger.GetBalances(command.Context(), address, 0, len(assets))
	return protocol.AssetID(max(0, slices.IndexFunc(balances, func(balance *client.Balance) bool { return balance.Exists }))), cmp.Or(err, balancesErr)
}
