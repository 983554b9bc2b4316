package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/protocol"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Create and inspect account keys"}
	command.AddCommand(newKeyCreateCommand(), newKeyShowCommand())
	return command
}

func newKeyCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create FILE", Short: "Write a new private key to FILE, which must not exist, and print its address", Args: cobra.ExactArgs(1)}
	isEncrypted := command.Flags().Bool("encrypt", false, "encrypt the file with a passphrase from the terminal or $"+passphraseFileVariable)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		key, createFile := protocol.GenerateKey(), keyfile.Create
		if *isEncrypted {
			createFile = createEncryptedKey
		}
		if err := createFile(arguments[0], key); err != nil {
			return err
		}
		return printPublicKey(command, key.PublicKey())
	}
	return command
}

func newKeyShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show FILE", Short: "Print the address and the public key of a key file or of exec:PROGRAM", Args: cobra.ExactArgs(1)}
	isPublic := command.Flags().Bool("public", false, "FILE is a PEM public key, as a hardware signer exports it")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if !*isPublic {
			return showKey(command, arguments[0])
		}
		key, err := loadPublicKey(arguments[0])
		if err != nil {
			return err
		}
		return printPublicKey(command, key)
	}
	return command
}

func showKey(command *cobra.Command, path string) error {
	key, err := loadSigner(command.Context(), path)
	if err != nil {
		return err
	}
	return printPublicKey(command, key.PublicKey())
}

func loadPublicKey(path string) (protocol.PublicKey, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	if block, _ := pem.Decode(contents); block != nil {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes) // An error leaves it nil.
		if key, isEd25519 := parsed.(ed25519.PublicKey); isEd25519 {
			return protocol.PublicKey(key), protocol.PublicKey(key).Validate()
		}
	}
	return protocol.PublicKey{}, fmt.Errorf("%s is not an Ed25519 public key in PEM form", path)
}

func printPublicKey(command *cobra.Command, key protocol.PublicKey) error {
	result := struct {
		Address      protocol.Address        `json:"address"`
		PublicKey    protocol.ChecksummedKey `json:"public_key"`
		PublicKeyHex protocol.PublicKey      `json:"public_key_hex"`
	}{key.Address(), protocol.ChecksummedKey(key), key}
	return printResult(command, result, func(w io.Writer) {
		fmt.Fprintf(w, "Address:\t%s\nPublic key:\t%s\n", result.Address, result.PublicKey)
	})
}
