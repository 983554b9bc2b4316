// Package config reads and writes a node's config.toml and defines the layout
// of its home directory.
package config

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// Config holds a node's local settings. None affects the validity of a block.
type Config struct {
	GenesisBalances string     `toml:"genesis_balances" comment:"File of opening balances, imported when the data directory is empty. Empty: load a snapshot from peers.\nRelative paths in this file are relative to its directory."`
	SigningMark     string     `toml:"signing_mark,omitempty" comment:"File that holds the high-water mark of the signing record, best on another volume. Empty: signing.mark."`
	Peer            Peer       `toml:"peer"`
	API             API        `toml:"api"`
	Upgrade         Upgrade    `toml:"upgrade"`
	Sync            Sync       `toml:"sync"`
	History         History    `toml:"history"`
	Statements      Statements `toml:"statements"`
	Log             Log        `toml:"log"`
}

// Peer configures connections to other nodes.
type Peer struct {
	ListenAddress     string `toml:"listen_address" comment:"host:port on which other nodes connect, over mutual TLS."`
	AdvertisedAddress string `toml:"advertised_address" comment:"host:port that other nodes dial. The node signs and announces it. Empty: announce nothing."`
	PartnerAddress    string `toml:"partner_address,omitempty" comment:"advertised_address of the other node that shares this node's remote signer. One of the two is the standby."`
	// AllowsWithoutBBR lets a new node start on a host that cannot have BBR. It is off because packet loss then
	// limits each distant peer to about 100 kB/s. Turn it on only for links without loss. See journal/send-queue.md.
	AllowsWithoutBBR bool       `toml:"allow_without_bbr,omitempty" comment:"Let a new node start although the kernel refuses the TCP congestion control BBR."`
	Nodes            []PeerNode `toml:"nodes,omitempty" comment:"Followers, seeds and overrides of validators' addresses. Changes apply without a restart."`
}

// PeerNode admits a node outside the validator set, or overrides a validator's address.
type PeerNode struct {
	PublicKey protocol.PublicKey `toml:"public_key" json:"public_key"`
	// Address overrides the address that the node announces, unless it is empty.
	Address string `toml:"address" json:"address"`
}

// API configures the client API.
type API struct {
	ListenAddress  string `toml:"listen_address" comment:"host:port of the client API. An address other than loopback requires the three files below."`
	TLSCertificate string `toml:"tls_certificate" comment:"PEM certificate chain."`
	TLSKey         string `toml:"tls_key" comment:"PEM private key of tls_certificate."`
	TokensFile     string `toml:"tokens_file" comment:"Bearer tokens of the admitted clients."`
}

// Upgrade configures readiness signals.
type Upgrade struct {
	MaxSignalVersion protocol.Version `toml:"max_signal_version" comment:"Highest protocol version for which to signal readiness; lower it to keep a rollback window.\n0: every version that this release supports."`
}

// Statements configures account statements.
type Statements struct {
	// IsEnabled adds GetStatement. It is off by default because the index takes
	// CPU time and disk writes from a validator; turn it on at a follower.
	// See journal/statement-index.md.
	IsEnabled bool `toml:"enabled" comment:"Index committed transactions by account and serve statements. Meant for followers."`
}

// Log configures logging.
type Log struct {
	Level slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR."`
}

// Default returns the settings that apply to keys absent from the file.
func Default() *Config {
	return &Config{
		Peer: Peer{ListenAddress: ":7400"},
		API:  API{ListenAddress: "127.0.0.1:7401"},
		Sync: Sync{AllowSnapshots: true, MinSnapshotGap: defaultMinSnapshotGap},
		Log:  Log{Level: slog.LevelInfo},
	}
}

// Load reads and validates the configuration in home. Every path in the result
// is absolute or empty.
func Load(home string) (*Config, error) {
	home, err := filepath.Abs(home)
	if err != nil {
		return nil, fmt.Errorf("resolve home directory: %w", err)
	}
	contents, err := os.ReadFile(FilePath(home))
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	c, err := decodeConfig(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", FilePath(home), err)
	}
	for _, path := range c.listPaths() {
		*path = ResolvePath(home, *path)
	}
	return c, nil
}

// Save validates the configuration and writes it to home, with comments. Paths
// inside home are stored as relative paths, so that the directory can be moved.
func (c *Config) Save(home string) error {
	if err := c.Validate(); err != nil {
		return fmt.Errorf("%s: %w", FilePath(home), err)
	}
	home, err := filepath.Abs(home)
	if err != nil {
		return fmt.Errorf("resolve home directory: %w", err)
	}
	stored := *c
	for key, path := range stored.listPaths() {
		if relativePath := strings.TrimPrefix(*path, home+string(filepath.Separator)); ValidatePath(key, relativePath) == nil {
			*path = relativePath
		}
	}
	contents, err := toml.Marshal(stored)
	if err != nil {
		return fmt.Errorf("encode configuration: %w", err)
	}
	return vfs.WriteFileAtomically(vfs.OS, FilePath(home), contents)
}

// listPaths returns the settings that are paths, by their keys.
func (c *Config) listPaths() map[string]*string {
	return map[string]*string{
		"genesis_balances":          &c.GenesisBalances,
		"signing_mark":              &c.SigningMark,
		"api.tls_certificate":       &c.API.TLSCertificate,
		"api.tls_key":               &c.API.TLSKey,
		"api.tokens_file":           &c.API.TokensFile,
		"history.archive_directory": &c.History.ArchiveDirectory,
	}
}

func decodeConfig(contents []byte) (*Config, error) {
	c := Default()
	if err := DecodeTOML(contents, c); err != nil {
		return nil, err
	}
	return c, c.Validate()
}
