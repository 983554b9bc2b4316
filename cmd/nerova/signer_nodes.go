package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/privilege"
)

func newSignerAuthorizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "authorize NAME --output FILE",
		Short: "Write the credential with which one node uses the signer",
		Long:  "The file is a secret, and replaces any earlier credential of NAME. A running signer accepts it within a second.",
		Args:  cobra.ExactArgs(1),
	}
	var authorization remotesigner.Authorization
	home, flags := addHomeFlag(command), command.Flags()
	outputPath := flags.String("output", "", "new `file` for 'nerova signer connect'")
	flags.StringVar(&authorization.Address, "address", "", "`address` that the node dials: host:port or unix:PATH (default: listen_address)")
	flags.BoolVar(&authorization.AllowsGovernance, "allow-governance", false, "let commands on the node propose, approve and withdraw with the voting key")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		authorization.Name = arguments[0]
		err := remotesigner.AuthorizeNode(*home, authorization, func(credential remotesigner.Credential) error {
			return privilege.RunAsCaller(func() error {
				if _, err := os.Lstat(*outputPath); err == nil {
					return fmt.Errorf("--output %s: %w", *outputPath, fs.ErrExist)
				}
				return credential.Save(*outputPath)
			})
		})
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"name": authorization.Name, "credential": *outputPath}, func(w io.Writer) {
			fmt.Fprintf(w, "Authorized node %s. Pass %s to 'nerova signer connect' there, and then delete it.\n", authorization.Name, *outputPath)
		})
	}
	return command
}

func newSignerRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "End the authorization of a node", Args: cobra.ExactArgs(1)}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := remotesigner.RemoveNode(*home, arguments[0]); err != nil {
			return err
		}
		return printResult(command, map[string]any{"name": arguments[0], "is_removed": true}, func(w io.Writer) {
			fmt.Fprintf(w, "Removed node %s. A running signer refuses it within a second.\n", arguments[0])
		})
	}
	return command
}

func newSignerConnectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "connect CREDENTIAL",
		Short: "Make a stopped node use a signer",
		Long: "If the node has the signer's key, move its signing record to the running signer and delete node.key.\n" +
			"Another key must never have voted, and is kept as node.key.replaced. Repeat the command if it is interrupted.",
		Args: cobra.ExactArgs(1),
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		credential, err := privilege.LoadAsCaller(remotesigner.LoadCredential, arguments[0])
		if err != nil {
			return err
		} else if err := remotesigner.ConnectNode(*home, credential); err != nil {
			return err
		}
		// The descriptor of a replaced key must not be published.
		descriptorPath := filepath.Join(*home, setup.DescriptorFileName)
		if descriptor, err := setup.LoadDescriptor(descriptorPath); err == nil && descriptor.PublicKey != credential.VotingKey {
			if err := os.Remove(descriptorPath); err != nil {
				return err
			}
		}
		return printResult(command, map[string]any{"public_key": credential.VotingKey, "address": credential.Address}, func(w io.Writer) {
			fmt.Fprintf(w, "The node in %s signs as %s through %s. Start the node.\n", *home, credential.VotingKey, credential.Address)
		})
	}
	return command
}

func newSignerDisconnectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "disconnect --key FILE",
		Short: "Revoke the signer, and make a stopped node sign by itself",
		Long: "The running signer returns its signing record, and never signs again for any node.\n" +
			"It never sends its key, so --key names a copy. Repeat the command if it is interrupted.",
		Args: cobra.NoArgs,
	}
	home, flags := addHomeFlag(command), command.Flags()
	keyPath := flags.String("key", "", "plaintext or encrypted `file` of the voting key; node.key gets it in plaintext")
	isSignerLost := flags.Bool("signer-is-lost", false, "do not contact the signer, which must never run again; the node waits for a fence")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := loadKeyFileAsCaller(*keyPath, func() {})
		if err != nil {
			return err
		} else if err := remotesigner.DisconnectNode(*home, key, *isSignerLost); err != nil {
			return err
		}
		return printResult(command, map[string]any{"public_key": key.PublicKey(), "is_signer_revoked": !*isSignerLost}, func(w io.Writer) {
			fmt.Fprintf(w, "The node in %s signs as %s by itself. Delete the signer's home, and start the node.\n", *home, key.PublicKey())
		})
	}
	return command
}
