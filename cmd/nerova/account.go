package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

func init() {
	registerCommand(newAccountCommand)
	laterDraftCommands = append(laterDraftCommands, newSetSignersDraftCommand)
}

func newAccountCommand() *cobra.Command {
	command := &cobra.Command{Use: "account", Short: "Show and replace the keys that sign for an account"}
	command.AddCommand(newAccountShowCommand(), newSetSignersCommand())
	return command
}

func newAccountShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ADDRESS", Short: "Print the verified signers of an account", Args: cobra.ExactArgs(1)}
	setClientAction(command, func(ledger *client.Client, arguments []string) error {
		address, err := protocol.ParseAddress(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		signers, err := ledger.GetSigners(command.Context(), address)
		if err != nil {
			return err
		}
		report := struct {
			Address protocol.Address   `json:"address"`
			Signers protocol.SignerSet `json:"signers,omitzero"`
		}{address, signers}
		return printResult(command, report, func(w io.Writer) {
			fmt.Fprintf(w, "Account:\t%s\n", address)
			writeSignerSet(w, "Signers", signers)
		})
	})
	return command
}

func newSetSignersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-signers --key FILE --signer PUBLIC_KEY... --threshold COUNT",
		Short: "Replace the signers of an account, which keeps its address",
		Long: "Replace the signers of an account, which keeps its address. A key that is not listed\n" +
			"loses all authority, also over transactions that it has already signed. It needs protocol version 4.",
		Example: "  nerova account set-signers --key bank.key --signer 3b6a27bc... --signer 8f40c5ad... --signer c2e19d07... --threshold 2",
		Args:    cobra.ArbitraryArgs,
	}
	keyFiles, values := addSigningFlags(command), addSignerSetFlags(command, "signer")
	setClientAction(command, func(ledger *client.Client, arguments []string) error {
		// One --signer may precede several keys.
		values.keyTexts = append(values.keyTexts, arguments...)
		return signAndSubmit(command, ledger, *keyFiles, values.buildOperation)
	})
	return command
}

func newSetSignersDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set-signers --signer PUBLIC_KEY... --new-signer PUBLIC_KEY... --threshold COUNT --output FILE",
		Short:   "Write an unsigned replacement of an account's signers",
		Example: "  nerova transaction create set-signers --signer 3b6a27bc... --new-signer 8f40c5ad... --threshold 1 --output signers.json",
	}
	return setAccountDraftAction(command, addSignerSetFlags(command, "new-signer").buildOperation)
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
	keys, err := parsePublicKeys(f.keyFlag, f.keyTexts)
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
	for id := range protocol.AssetID(len(assets)) {
		if value, _, err := ledger.GetState(command.Context(), protocol.ComputeBalanceKey(address, id)); value != nil || err != nil {
			return id, err
		}
	}
	return 0, err
}
