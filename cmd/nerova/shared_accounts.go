package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	paymentrecord "nerova.example/ledger/protocol/record"
)

// getSharedAccountsDirectory has a file for each other account for which signer has acted on this
// machine. The ledger cannot list the accounts of a signer. It fails if the user has no home directory.
func getSharedAccountsDirectory(genesisHash protocol.Hash, signer protocol.PublicKey) (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "nerova", "shared-accounts", genesisHash.String(), signer.Address().String()), err
}

// nonMemberRecord is the contents of a record if the ledger proved at every use that the key was no signer
// of the account. It counts once the key is one, because that proof can predate the transaction.
const nonMemberRecord = "not a signer\n"

func recordSharedAccount(genesisHash protocol.Hash, account protocol.Address, signers []protocol.PublicKey) {
	writeAccountRecords(genesisHash, account, signers, func(protocol.PublicKey) bool { return false })
}

// recordNamedAccount is recordSharedAccount for a value of --from, which can be wrong.
func recordNamedAccount(ctx context.Context, ledger *client.Client, account protocol.Address, signers []protocol.PublicKey) {
	writeAccountRecords(ledger.GetGenesisHash(), account, signers, newNonMemberCheck(ctx, ledger, account))
}

// newNonMemberCheck returns a function that reports whether a key is proven to be no signer of account.
func newNonMemberCheck(ctx context.Context, ledger *client.Client, account protocol.Address) func(protocol.PublicKey) bool {
	getSigners := sync.OnceValues(func() (protocol.SignerSet, error) { return ledger.GetSigners(ctx, account) })
	return func(key protocol.PublicKey) bool {
		signers, err := getSigners()
		return err == nil && !signers.HasMember(account, key)
	}
}

// writeAccountRecords ignores a failure, because a read-only home directory must not prevent a payment.
func writeAccountRecords(genesisHash protocol.Hash, account protocol.Address, signers []protocol.PublicKey, isNonMember func(protocol.PublicKey) bool) {
	for _, signer := range signers {
		directory, err := getSharedAccountsDirectory(genesisHash, signer)
		if err != nil || signer.Address() == account || os.MkdirAll(directory, 0o700) != nil {
			continue
		}
		path, record := filepath.Join(directory, account.String()), ""
		if _, err := os.Stat(path); (err != nil || hasNonMemberRecord(path)) && isNonMember(signer) {
			record = nonMemberRecord
		}
		_ = os.WriteFile(path, []byte(record), 0o600)
	}
}

func hasNonMemberRecord(path string) bool {
	record, err := os.ReadFile(path)
	return err == nil && string(record) == nonMemberRecord
}

// checkImplicitSender rejects a repeatable payment without --from if signer has more than one account.
// Payment IDs and keys belong to an account, so the signer's own would pay one again.
func checkImplicitSender(command *cobra.Command, ledger *client.Client, signer protocol.PublicKey) error {
	var records []os.DirEntry
	directory, err := getSharedAccountsDirectory(ledger.GetGenesisHash(), signer)
	if err == nil && slices.ContainsFunc([]string{paymentIDFlag, idempotencyKeyFlag, "file", release4IDsFlag, noRelease4IDsFlag}, command.Flags().Changed) {
		records, _ = os.ReadDir(directory) // The directory exists only if it has a record.
	}
	for _, record := range records {
		account, err := protocol.ParseAddress(record.Name())
		if err != nil || !hasNonMemberRecord(filepath.Join(directory, record.Name())) || !newNonMemberCheck(command.Context(), ledger, account)(signer) {
			return newMissingSenderError("this key was also used for account "+record.Name(), signer.Address())
		}
	}
	return nil
}

// checkDelegateFlag is checkImplicitSender with the ledger's own record, which exists from protocol version 6 on.
func checkDelegateFlag(command *cobra.Command, ledger *client.Client, sender protocol.Address) error {
	if command.Flags().Changed(fromFlag) {
		return nil
	}
	flags, err := ledger.GetAccountFlags(command.Context(), sender)
	if err != nil {
		return fmt.Errorf("read whether the key has signed for another account, which --%s avoids: %w", fromFlag, err)
	} else if flags&paymentrecord.FlagDelegate != 0 {
		return newMissingSenderError(delegateReason, sender)
	}
	return nil
}

const delegateReason = "this key has signed for another account"

// checkRecipientStatements is checkImplicitSender for a machine without a record. It rejects a command
// without --from if another account of the key of sender has made one of its payments.
func checkRecipientStatements(
	command *cobra.Command, ledger *client.Client, sender protocol.Address, keysByRecipient map[protocol.Address][]protocol.IdempotencyKey,
) error {
	if command.Flags().Changed(fromFlag) {
		return nil
	} else if payer, isFound := ledger.FindSharedPayer(command.Context(), sender, keysByRecipient); isFound {
		return newMissingSenderError("this key also signs for account "+payer.String()+" (or its signers are unreadable), which has paid the same ID or idempotency key to this recipient", sender)
	} else if err := command.Context().Err(); err != nil {
		return fmt.Errorf("look up earlier payments to the recipients: %w", err)
	}
	return nil
}

func newMissingSenderError(reason string, ownAccount protocol.Address) error {
	return newUsageError("--%s is required, because %s, and each account pays an ID once: pass that address, or the key's own, %s", fromFlag, reason, ownAccount)
}
