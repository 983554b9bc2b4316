// Package remotesigner runs a signer.Signer in a process of its own, and is the node's client of that process.
// Both ends of a connection pin the other's TLS key, on TCP and on a Unix socket. docs/signer.md describes the operation.
package remotesigner

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// ExternalKeyPrefix precedes the program in Settings.Key.
	ExternalKeyPrefix = "exec:"
	// DefaultMetricsAddress follows the ports of a node and of a signer.
	DefaultMetricsAddress = "127.0.0.1:7403"
	maxNodeCount          = 8
)

var nodeNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,31}$`)

// Settings is the signer.toml of a signer's home. The genesis, the record and the mark have the paths of a node's home.
type Settings struct {
	Key            string             `toml:"key" comment:"The voting key: a plaintext or encrypted key file, or exec:PROGRAM. Relative paths in this file are relative to its directory."`
	PublicKey      protocol.PublicKey `toml:"public_key" comment:"The signer does not start with another key."`
	ListenAddress  string             `toml:"listen_address" comment:"host:port or unix:PATH, on which nodes connect over mutual TLS."`
	MetricsAddress string             `toml:"metrics_address" comment:"host:port of /metrics, without TLS or a token. Empty: no metrics."`
	SigningMark    string             `toml:"signing_mark,omitempty" comment:"File that holds the high-water mark of the signing record, best on another volume. Empty: signing.mark."`
	Nodes          []Node             `toml:"nodes,omitempty" comment:"The authorized nodes. Changes apply without a restart."`
}

// Node is a client that may use the signer.
type Node struct {
	Name string `toml:"name" json:"name"`
	// TLSKey is the public key of the node's Credential.
	TLSKey protocol.PublicKey `toml:"tls_key" json:"tls_key"`
	// AllowsGovernance is off by default, because whoever controls the node could otherwise cast the validator's governance vote.
	AllowsGovernance bool `toml:"allow_governance" json:"allow_governance"`
}

func getSettingsPath(home string) string { return filepath.Join(home, "signer.toml") }

func getTLSKeyPath(home string) string { return filepath.Join(home, "tls.key") }

// pathExists is true unless path is known to be absent, so that the read that follows reports any other error.
func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// IsSignerHome reports whether home belongs to a signer and not to a node.
func IsSignerHome(home string) bool { return pathExists(getSettingsPath(home)) }

// LoadSettings reads and validates the settings of the signer in home.
func LoadSettings(home string) (settings Settings, _ error) {
	contents, err := os.ReadFile(getSettingsPath(home))
	if err != nil {
		return settings, fmt.Errorf("%s is not a signer's home directory: %w", home, err)
	}
	if err = config.DecodeTOML(contents, &settings); err == nil {
		err = settings.validate()
	}
	if err != nil {
		return settings, fmt.Errorf("%s: %w", getSettingsPath(home), err)
	}
	return settings, nil
}

func (s Settings) validate() error {
	if err := s.PublicKey.Validate(); err != nil {
		return fmt.Errorf("public_key is missing or invalid: %w", err)
	} else if s.Key == "" {
		return errors.New("key is empty, expected a key file or exec:PROGRAM")
	} else if len(s.Nodes) > maxNodeCount {
		return fmt.Errorf("nodes has %d entries, maximum is %d", len(s.Nodes), maxNodeCount)
	}
	for index, node := range s.Nodes {
		if !nodeNamePattern.MatchString(node.Name) {
			return fmt.Errorf("node name is %q, expected up to 32 lower-case letters, digits, '.', '_' and '-'", node.Name)
		} else if err := node.TLSKey.Validate(); err != nil {
			return fmt.Errorf("tls_key of node %q is missing or invalid: %w", node.Name, err)
		} else if slices.ContainsFunc(s.Nodes[:index], func(other Node) bool { return other.Name == node.Name || other.TLSKey == node.TLSKey }) {
			return fmt.Errorf("the name or the tls_key of node %q is listed twice", node.Name)
		}
	}
	return errors.Join(validateAddress("listen_address", s.ListenAddress), config.ValidatePath("signing_mark", s.SigningMark), config.ValidatePath("key", s.Key))
}

func (s Settings) save(home string) error {
	contents, err := toml.Marshal(s)
	if err = cmp.Or(s.validate(), err); err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, getSettingsPath(home), contents)
}

// GetKeySource returns Key with an absolute path, unless it names a program in PATH.
func (s Settings) GetKeySource(home string) (string, error) {
	home, err := filepath.Abs(home)
	program, isExternal := strings.CutPrefix(s.Key, ExternalKeyPrefix)
	switch {
	case !isExternal:
		return config.ResolvePath(home, s.Key), err
	case strings.ContainsRune(program, filepath.Separator):
		return ExternalKeyPrefix + config.ResolvePath(home, program), err
	}
	return s.Key, err
}

func (s Settings) getMarkPath(home string) string {
	return (&config.Config{SigningMark: s.SigningMark}).SigningMarkPath(home)
}

// HomeOptions describes a new signer.
type HomeOptions struct {
	ListenAddress, MetricsAddress string
	PublicKey                     protocol.PublicKey
	// ExternalKey is a value of Settings.Key. If it is empty, WriteKey must create the key file at path.
	ExternalKey string
	WriteKey    func(path string) error
	// IsKeyUnused means that the key has never signed a ballot. Otherwise the signer needs an imported record or a fence.
	IsKeyUnused bool
	// Genesis is nil if the network has none yet.
	Genesis *genesis.Document
}

// CreateHome creates a signer's home, which must be absent or empty, or hold what an interrupted call has left.
func CreateHome(home string, options HomeOptions) error {
	settings := Settings{
		Key: cmp.Or(options.ExternalKey, filepath.Base(config.KeyPath(home))), PublicKey: options.PublicKey,
		ListenAddress: options.ListenAddress, MetricsAddress: options.MetricsAddress,
	}
	if err := cmp.Or(settings.validate(), vfs.OS.MkdirAll(home)); err != nil {
		return err
	}
	return editHome(home, func() error {
		if err := beginCreation(home); err != nil {
			return err
		}
		steps := []func() error{func() error { return keyfile.Create(getTLSKeyPath(home), protocol.GenerateKey()) }}
		if options.ExternalKey == "" {
			steps = append(steps, func() error { return options.WriteKey(config.KeyPath(home)) })
		}
		if options.IsKeyUnused {
			steps = append(steps, func() error { return signer.CreateRecord(vfs.OS, config.SignerDirectory(home), options.PublicKey) })
		}
		if options.Genesis != nil {
			steps = append(steps, func() error { return options.Genesis.Save(config.GenesisPath(home)) })
		}
		// The settings come last, so no signer has run in a home that lacks them.
		return runSteps(append(steps, func() error { return settings.save(home) }, func() error { return removeDurably(getCreationPath(home)) })...)
	})
}

// getCreationPath returns the file that exists while CreateHome is incomplete.
func getCreationPath(home string) string { return filepath.Join(home, "signer.incomplete") }

func beginCreation(home string) error {
	names, err := vfs.OS.List(home)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == vfs.LostAndFoundName || name == filepath.Base(getCreationPath(home))
	})
	if len(names) > 0 && (IsSignerHome(home) || !pathExists(getCreationPath(home))) {
		return fmt.Errorf("directory %s is not empty: it holds %s", home, names[0])
	}
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(home, name)))
	}
	return errors.Join(err, os.WriteFile(getCreationPath(home), nil, 0o600), vfs.OS.SyncDirectory(home))
}

func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// removeDurably accepts a missing file.
func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

func editHome(home string, edit func() error) error {
	lock, err := vfs.OS.LockDirectory(home)
	if err != nil {
		return fmt.Errorf("lock the home directory: %w", err)
	}
	return errors.Join(edit(), lock.Close())
}

// Authorization describes a new client of a signer.
type Authorization struct {
	Name string
	// Address is the one that the node dials. It defaults to Settings.ListenAddress.
	Address          string
	AllowsGovernance bool
}

// AuthorizeNode replaces any credential of the same name. It first passes the new one to saveCredential, so that a failure locks no node out.
func AuthorizeNode(home string, authorization Authorization, saveCredential func(Credential) error) error {
	return editNodes(home, func(settings *Settings) error {
		tlsKey, err := keyfile.Load(getTLSKeyPath(home))
		if err != nil {
			return err
		}
		address, err := resolveAddress(home, cmp.Or(authorization.Address, settings.ListenAddress))
		if err != nil {
			return err
		}
		nodeKey := protocol.GenerateKey()
		credential := Credential{Address: address, VotingKey: settings.PublicKey, SignerTLSKey: tlsKey.PublicKey(), TLSSeed: nodeKey.Seed()}
		settings.Nodes = append(slices.DeleteFunc(settings.Nodes, func(node Node) bool { return node.Name == authorization.Name }),
			Node{Name: authorization.Name, TLSKey: nodeKey.PublicKey(), AllowsGovernance: authorization.AllowsGovernance})
		return runSteps(settings.validate, credential.validate, func() error { return saveCredential(credential) })
	})
}

// RemoveNode ends the authorization of the node with name.
func RemoveNode(home, name string) error {
	return editNodes(home, func(settings *Settings) error {
		index := slices.IndexFunc(settings.Nodes, func(node Node) bool { return node.Name == name })
		if index < 0 {
			return fmt.Errorf("%s lists no node %q", getSettingsPath(home), name)
		}
		settings.Nodes = slices.Delete(settings.Nodes, index, index+1)
		return nil
	})
}

func editNodes(home string, edit func(*Settings) error) error {
	return editHome(home, func() error {
		settings, err := LoadSettings(home)
		if err != nil {
			return err
		} else if err := edit(&settings); err != nil {
			return err
		}
		return settings.save(home)
	})
}

// OpenRecord opens the record of the stopped signer in home, for a command. It cannot sign.
func OpenRecord(home string) (*signer.Signer, protocol.PublicKey, error) {
	settings, err := LoadSettings(home)
	if err != nil {
		return nil, protocol.PublicKey{}, err
	}
	document, err := genesis.Load(config.GenesisPath(home))
	if err != nil {
		return nil, protocol.PublicKey{}, err
	}
	opened, err := signer.Open(vfs.OS, config.SignerDirectory(home), settings.getMarkPath(home), signer.PublicKey(settings.PublicKey), document.Hash())
	if errors.Is(err, vfs.ErrLocked) {
		err = fmt.Errorf("stop the signer first: %w", err)
	}
	return opened, settings.PublicKey, err
}
