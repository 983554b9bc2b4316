package config

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// peerNodePattern matches one [[peer.nodes]] table with the blank lines before it.
var peerNodePattern = regexp.MustCompile(`(?m)^\s*\[\[peer\.nodes\]\].*\n(?:(?:\s*#.*\n)*\s*(?:public_key|address)\s*=.*\n?)+`)

// AddPeerNode adds node to the file in home, or replaces the entry with its key.
func AddPeerNode(home string, node PeerNode) error {
	return replacePeerNode(home, node.PublicKey, &node)
}

// RemovePeerNode removes the entry with key from the file in home.
func RemovePeerNode(home string, key protocol.PublicKey) error {
	return replacePeerNode(home, key, nil)
}

// replacePeerNode edits the text, which keeps the operator's comments, and writes
// it only if it decodes to the intended settings.
func replacePeerNode(home string, key protocol.PublicKey, replacement *PeerNode) error {
	path := FilePath(home)
	contents, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	expected, err := decodeConfig(contents)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	hasKey := func(node PeerNode) bool { return node.PublicKey == key }
	if replacement == nil && !slices.ContainsFunc(expected.Peer.Nodes, hasKey) {
		return fmt.Errorf("%s: peer.nodes does not list key %s", path, key)
	}
	expected.Peer.Nodes = slices.DeleteFunc(expected.Peer.Nodes, hasKey)
	contents = peerNodePattern.ReplaceAllFunc(contents, func(table []byte) []byte {
		if single, err := decodeConfig(table); err == nil && slices.ContainsFunc(single.Peer.Nodes, hasKey) {
			return nil
		}
		return table
	})
	if replacement != nil {
		expected.Peer.Nodes = append(expected.Peer.Nodes, *replacement)
		contents = fmt.Appendf(contents, "\n[[peer.nodes]]\npublic_key = '%s'\naddress = '%s'\n", key, replacement.Address)
	}
	if err := checkEdit(contents, expected); err != nil {
		return fmt.Errorf("%s is unchanged: %w", path, err)
	}
	return vfs.WriteFileAtomically(vfs.OS, path, contents)
}

func checkEdit(contents []byte, expected *Config) error {
	if err := expected.Validate(); err != nil {
		return err
	}
	if len(expected.Peer.Nodes) == 0 {
		expected.Peer.Nodes = nil
	}
	if actual, err := decodeConfig(contents); err != nil || !reflect.DeepEqual(actual, expected) {
		return errors.New("peer.nodes is not written as [[peer.nodes]] tables; change it in an editor")
	}
	return nil
}
