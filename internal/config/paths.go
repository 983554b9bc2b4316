package config

import (
	"cmp"
	"path/filepath"
)

// FilePath returns the path of the configuration file in a node's home directory.
func FilePath(home string) string { return filepath.Join(home, "config.toml") }

// GenesisPath returns the path of the genesis document.
func GenesisPath(home string) string { return filepath.Join(home, "genesis.json") }

// KeyPath returns the path of the node's private key.
func KeyPath(home string) string { return filepath.Join(home, "node.key") }

// DataDirectory returns the directory that holds everything a node writes, except its high-water mark.
func DataDirectory(home string) string { return filepath.Join(home, "data") }

// StateDirectory returns the directory of the state store.
func StateDirectory(home string) string { return filepath.Join(DataDirectory(home), "state") }

// BlocksDirectory returns the directory of the block log.
func BlocksDirectory(home string) string { return filepath.Join(DataDirectory(home), "blocks") }

// UnarchivedName is the last element of UnarchivedDirectory.
const UnarchivedName = "unarchived"

// UnarchivedDirectory holds the block files that left the block log although too few archives held them.
func UnarchivedDirectory(home string) string {
	return filepath.Join(BlocksDirectory(home), UnarchivedName)
}

// SignerDirectory returns the directory of the signing record.
func SignerDirectory(home string) string { return filepath.Join(DataDirectory(home), "signer") }

// SigningMarkPath returns the path of the signing record's high-water mark.
func (c *Config) SigningMarkPath(home string) string {
	return ResolvePath(home, cmp.Or(c.SigningMark, "signing.mark"))
}

// EvidencePath returns the path of the log of conflicting votes.
func EvidencePath(home string) string { return filepath.Join(DataDirectory(home), "evidence.jsonl") }

// ConfirmedClockPath returns the path of the time that commits have confirmed since the last reboot.
func ConfirmedClockPath(home string) string {
	return filepath.Join(DataDirectory(home), "confirmed_clock")
}

// DivergencePath returns the path of the divergence report.
func DivergencePath(home string) string { return filepath.Join(DataDirectory(home), "divergence.json") }

// PeerAddressesPath returns the path of the address records learned from peers.
func PeerAddressesPath(home string) string {
	return filepath.Join(DataDirectory(home), "peer_addresses")
}

// DelegationPath returns the path of the delegation with which a node opens sessions while its remote signer is unavailable.
func DelegationPath(home string) string { return filepath.Join(DataDirectory(home), "delegation") }

// SnapshotRequestPath returns the path of the file that exists while a snapshot is needed.
func SnapshotRequestPath(home string) string {
	return filepath.Join(DataDirectory(home), "snapshot.json")
}

// ConflictPath returns the path of the conflicting certificates that stopped the node.
func ConflictPath(home string) string { return filepath.Join(DataDirectory(home), "conflict.json") }

// ResolvePath interprets a relative path as relative to home. An empty path,
// which means "not set", stays empty.
func ResolvePath(home, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(home, path)
}

// StatementsDirectory holds the statement index, which is rebuilt if it is missing.
func StatementsDirectory(home string) string { return filepath.Join(DataDirectory(home), "statements") }
