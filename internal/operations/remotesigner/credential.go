package remotesigner

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const (
	unixPrefix        = "unix:"
	maxCredentialSize = 16 << 10
)

// Credential is all that a node needs to use a signer. A node has a remote signer exactly if its home holds one.
type Credential struct {
	Address      string             `toml:"address" comment:"host:port or unix:PATH of the signer."`
	VotingKey    protocol.PublicKey `toml:"voting_key"`
	SignerTLSKey protocol.PublicKey `toml:"signer_tls_key"`
	TLSSeed      Seed               `toml:"tls_seed" comment:"The secret with which this node authenticates."`
}

// Seed is the secret of a TLS key. No error contains it.
type Seed [protocol.SeedSize]byte

// MarshalText implements encoding.TextMarshaler.
func (s Seed) MarshalText() ([]byte, error) { return protocol.Hash(s).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seed) UnmarshalText(text []byte) error {
	if (*protocol.Hash)(s).UnmarshalText(text) != nil {
		return fmt.Errorf("tls_seed has %d characters, expected %d hexadecimal digits", len(text), 2*len(s))
	}
	return nil
}

// GetCredentialPath returns the path of the Credential in a node's home.
func GetCredentialPath(home string) string { return filepath.Join(home, "remote-signer.toml") }

// HasCredential reports whether the node in home has a remote signer.
func HasCredential(home string) bool { return pathExists(GetCredentialPath(home)) }

// LoadCredential reads the file at path, unless all users can read or write it.
func LoadCredential(path string) (credential Credential, _ error) {
	info, err := os.Stat(path)
	if err != nil {
		return credential, fmt.Errorf("read the signer's credential: %w", err)
	} else if info.Size() > maxCredentialSize {
		return credential, fmt.Errorf("credential %s has %d bytes, maximum is %d", path, info.Size(), maxCredentialSize)
	}
	contents, err := os.ReadFile(path)
	if err == nil {
		err = config.DecodeTOML(contents, &credential)
	}
	if err = cmp.Or(err, credential.validate(), keyfile.CheckMode(info.Mode())); err != nil {
		return credential, fmt.Errorf("credential %s: %w", path, err)
	}
	return credential, nil
}

// Save writes the credential to path atomically. Only its owner can read a new file.
func (c Credential) Save(path string) error {
	contents, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, path, contents)
}

func (c Credential) validate() error {
	if err := errors.Join(c.VotingKey.Validate(), c.SignerTLSKey.Validate()); err != nil || c.TLSSeed == (Seed{}) {
		return errors.New("voting_key, signer_tls_key or tls_seed is missing or invalid")
	}
	if network, _ := splitAddress(c.Address); network == "tcp" {
		return config.ValidateAdvertisedAddress("the signer's address", c.Address)
	}
	return validateAddress("the signer's address", c.Address)
}

func splitAddress(address string) (network, target string) {
	if path, isUnix := strings.CutPrefix(address, unixPrefix); isUnix {
		return "unix", path
	}
	return "tcp", address
}

func validateAddress(name, address string) error {
	network, target := splitAddress(address)
	if network == "unix" && target != "" {
		return config.ValidatePath(name, target)
	}
	_, port, err := net.SplitHostPort(target)
	if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil {
		return fmt.Errorf("%s is %q, expected host:port or unix:PATH", name, address)
	}
	return nil
}

// resolveAddress makes the path of a Unix socket absolute.
func resolveAddress(home, address string) (string, error) {
	network, path := splitAddress(address)
	if network != "unix" {
		return address, nil
	}
	path, err := filepath.Abs(config.ResolvePath(home, path))
	return unixPrefix + path, err
}
