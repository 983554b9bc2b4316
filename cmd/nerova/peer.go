package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/privilege"
)

func newPeerCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "Print the configured nodes", Args: cobra.NoArgs}
	home := addHomeFlag(list)
	list.RunE = func(*cobra.Command, []string) error { return printPeerNodes(list, *home) }
	command := &cobra.Command{Use: "peer", Short: "Admit followers, and configure seeds and address overrides"}
	command.AddCommand(list,
		newPeerEditCommand("add", "Admit a node, and dial it at its address if it has one", config.AddPeerNode),
		newPeerEditCommand("remove", "Remove a configured node", func(home string, node config.PeerNode) error {
			return config.RemovePeerNode(home, node.PublicKey)
		}))
	return command
}

func newPeerEditCommand(name, summary string, edit func(home string, node config.PeerNode) error) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " NODE",
		Short: summary,
		Long: summary + ".\nNODE is a descriptor file, a public key, or KEY@host:port.\n" +
			"The command edits config.toml. A running node applies the change within two seconds.",
		Args: cobra.ExactArgs(1),
	}
	home := addHomeFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		node, err := parsePeerNode(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		if err := setup.EditHome(*home, func() error { return edit(*home, node) }); err != nil {
			return err
		}
		return printPeerNodes(command, *home)
	}
	return command
}

func parsePeerNode(text string) (node config.PeerNode, err error) {
	key, address, hasAddress := strings.Cut(text, "@")
	if node.PublicKey.UnmarshalText([]byte(key)) == nil {
		if node.Address = address; hasAddress {
			err = config.ValidateAdvertisedAddress("address", address)
		}
		return node, err
	}
	descriptor, err := privilege.LoadAsCaller(setup.LoadDescriptor, text)
	if err != nil {
		return node, fmt.Errorf("expected a public key, KEY@host:port or a descriptor file: %w", err)
	}
	return config.PeerNode{PublicKey: descriptor.PublicKey, Address: descriptor.PeerAddress}, nil
}

func printPeerNodes(command *cobra.Command, home string) error {
	settings, err := config.Load(home)
	if err != nil {
		return err
	}
	return printResult(command, append([]config.PeerNode{}, settings.Peer.Nodes...), func(w io.Writer) {
		fmt.Fprintln(w, "PUBLIC KEY\tADDRESS")
		for _, node := range settings.Peer.Nodes {
			fmt.Fprintf(w, "%s\t%s\n", node.PublicKey, cmp.Or(node.Address, "as announced, if any"))
		}
	})
}
