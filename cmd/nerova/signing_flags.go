package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const fromFlag = "from"

// addSigningFlags adds the flags of signAndSubmit.
func addSigningFlags(command *cobra.Command) (keyFiles *[]string) {
	command.Flags().SortFlags = false
	keyFiles = command.Flags().StringArray("key", nil, "key `file` or exec:PROGRAM of a signer; repeat it if the account needs several")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	addFromFlag(command)
	addReceiptFlag(command)
	return keyFiles
}

func addFromFlag(command *cobra.Command) {
	command.Flags().String(fromFlag, "", "`address` of the account, if it is not the signer's own; needs protocol version 4")
}

// parseSender returns the account for which signers act.
func parseSender(command *cobra.Command, ledger *client.Client, signers []protocol.PublicKey) (protocol.Address, error) {
	if !command.Flags().Changed(fromFlag) {
		if len(signers) != 1 {
			return protocol.Address{}, newUsageError("there are %d signers, expected 1 unless --from names their account", len(signers))
		}
		return signers[0].Address(), checkImplicitSender(command, ledger, signers[0])
	}
	sender, err := protocol.ParseAddress(command.Flag(fromFlag).Value.String())
	if err != nil {
		return sender, newUsageError("--from: %w", err)
	}
	recordNamedAccount(command.Context(), ledger, sender, signers)
	return sender, nil
}

// loadSigners resolves the values of --key.
func loadSigners(ctx context.Context, keyFiles []string) (signers []protocol.Signer, err error) {
	for _, path := range keyFiles {
		key, err := loadSigner(ctx, path)
		if err != nil {
			return nil, err
		} else if slices.Contains(protocol.ListPublicKeys(signers), key.PublicKey()) {
			return nil, newUsageError("--key %s repeats an earlier key", path)
		}
		signers = append(signers, key)
	}
	return signers, nil
}

// loadSender resolves --from and --key.
func loadSender(command *cobra.Command, ledger *client.Client, keyFiles []string) (sender protocol.Address, signers []protocol.Signer, err error) {
	if signers, err = loadSigners(command.Context(), keyFiles); err == nil {
		sender, err = parseSender(command, ledger, protocol.ListPublicKeys(signers))
	}
	return sender, signers, err
}

// parsePublicKey accepts a key with or without a checksum. A key that receives authority needs one.
func parsePublicKey(text string) (key protocol.PublicKey, err error) {
	err = key.UnmarshalText([]byte(text))
	return key, err
}

func parsePublicKeys(flagName string, texts []string, parseKey func(string) (protocol.PublicKey, error)) (keys []protocol.PublicKey, err error) {
	keys = make([]protocol.PublicKey, len(texts))
	for index, text := range texts {
		if keys[index], err = parseKey(text); err != nil {
			return nil, newUsageError("--%s: %w", flagName, err)
		} else if err := keys[index].Validate(); err != nil {
			return nil, newUsageError("--%s: %w", flagName, err)
		} else if slices.Contains(keys[:index], keys[index]) {
			return nil, newUsageError("--%s repeats key %s", flagName, keys[index])
		}
	}
	return keys, nil
}
