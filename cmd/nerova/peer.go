package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/network/discovery"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

func newPeerCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "Print the configured nodes", Args: cobra.NoArgs}
	home := addHomeFlag(list)
	list.RunE = func(*cobra.Command, []string) error { return printPeerNodes(list, *home) }
	command := &cobra.Command{Use: "peer", Short: "Admit followers, and configure seeds and address overrides"}
	command.AddCommand(list,
		newPeerEditCommand("add", "Admit a node, and dial it at its address if it has one", addPeerNode),
		newPeerEditCommand("remove", "Remove a configured node", func(home, _ string, node config.PeerNode) error {
			return config.RemovePeerNode(home, node.PublicKey)
		}))
	return command
}

func newPeerEditCommand(name, summary string, edit func(home, text string, node config.PeerNode) error) *cobra.Command {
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
		if err := setup.EditHome(*home, func() error { return edit(*home, arguments[0], node) }); err != nil {
			return err
		}
		return printPeerNodes(command, *home)
	}
	return command
}

// addPeerNode accepts a key without a checksum in text only if the home shows that it is not mistyped.
func addPeerNode(home, text string, node config.PeerNode) error {
	if key, _, _ := strings.Cut(text, "@"); strings.EqualFold(strings.TrimSpace(key), node.PublicKey.String()) && !isKnownNodeKey(home, node.PublicKey) {
		return newUsageError("public key %s has no checksum and is unknown to this node: pass that node's descriptor file, "+
			"or the key that 'nerova key show' prints for its node.key", node.PublicKey)
	}
	return config.AddPeerNode(home, node)
}

// isKnownNodeKey reports whether key is in a readable genesis, configuration or address book of home.
func isKnownNodeKey(home string, key protocol.PublicKey) bool {
	if document, err := genesis.Load(config.GenesisPath(home)); err == nil {
		for _, validator := range document.Validators {
			if validator.PublicKey == key {
				return true
			}
		}
	}
	settings, err := config.Load(home)
	isConfigured := err == nil && slices.ContainsFunc(settings.Peer.Nodes, func(node config.PeerNode) bool { return node.PublicKey == key })
	return isConfigured || discovery.HasSavedRecord(vfs.OS, config.PeerAddressesPath(home), key)
}

func parsePeerNode(text string) (node config.PeerNode, err error) {
	key, address, hasAddress := strings.Cut(text, "@")
	keyError := node.PublicKey.UnmarshalText([]byte(key))
	if keyError == nil {
		if node.Address = address; hasAddress {
			err = config.ValidateAdvertisedAddress("address", address)
		}
		return node, err
	}
	descriptor, err := privilege.LoadAsCaller(setup.LoadDescriptor, text)
	if err != nil {
		return node, fmt.Errorf("expected a public key, KEY@host:port or a descriptor file: %w; %w", keyError, err)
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
