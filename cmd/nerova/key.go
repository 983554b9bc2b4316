package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/protocol"
)

func init() { registerCommand(newKeyCommand) }

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Create and inspect account keys"}
	command.AddCommand(&cobra.Command{
		Use:   "create FILE",
		Short: "Write a new private key to FILE, which must not exist, and print its address",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := keyfile.Create(arguments[0], protocol.GenerateKey()); err != nil {
				return err
			}
			return showKey(command, arguments)
		},
	}, &cobra.Command{
		Use:   "show FILE",
		Short: "Print the address and the public key of a key file",
		Args:  cobra.ExactArgs(1),
		RunE:  showKey,
	})
	return command
}

func showKey(command *cobra.Command, arguments []string) error {
	key, err := keyfile.Load(arguments[0])
	if err != nil {
		return err
	}
	result := struct {
		Address   protocol.Address   `json:"address"`
		PublicKey protocol.PublicKey `json:"public_key"`
	}{key.PublicKey().Address(), key.PublicKey()}
	return printResult(command, result, func(w io.Writer) {
		fmt.Fprintf(w, "Address:\t%s\nPublic key:\t%s\n", result.Address, result.PublicKey)
	})
}
