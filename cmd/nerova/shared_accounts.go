package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/protocol"
)

// getSharedAccountsDirectory has an empty file for each other account for which signer has acted on this
// machine. The ledger cannot list the accounts of a signer. It fails if the user has no home directory.
func getSharedAccountsDirectory(genesisHash protocol.Hash, signer protocol.PublicKey) (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "nerova", "shared-accounts", genesisHash.String(), signer.Address().String()), err
}

// recordSharedAccount ignores a failure, because a read-only home directory must not prevent a payment.
func recordSharedAccount(genesisHash protocol.Hash, account protocol.Address, signers []protocol.PublicKey) {
	for _, signer := range signers {
		if directory, err := getSharedAccountsDirectory(genesisHash, signer); err == nil && signer.Address() != account {
			_ = errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, account.String()), nil, 0o600))
		}
	}
}

// checkImplicitSender rejects a repeatable payment without --from if signer has more than one account.
// Payment IDs and keys belong to an account, so the signer's own would pay one again.
func checkImplicitSender(command *cobra.Command, genesisHash protocol.Hash, signer protocol.PublicKey) error {
	directory, err := getSharedAccountsDirectory(genesisHash, signer)
	isRepeatable := slices.ContainsFunc([]string{paymentIDFlag, idempotencyKeyFlag, "file"}, command.Flags().Changed)
	if accounts, _ := os.ReadDir(directory); err == nil && isRepeatable && len(accounts) > 0 {
		return newUsageError("--%s is required, because this key was also used for account %s, and each account pays an ID once: "+
			"pass that address, or the key's own, %s", fromFlag, accounts[0].Name(), signer.Address())
	}
	return nil
}
