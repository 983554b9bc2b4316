package rules

import (
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// Errors of CheckSupport.
var (
	ErrUnsupportedVersion  = errors.New("unsupported protocol version")
	ErrRulesDigestMismatch = errors.New("rules digest mismatch")
)

// Registry holds the protocol versions of one release. It is immutable.
type Registry struct {
	definitions []Definition
	supported   []protocol.VersionDigest
}

// NewRegistry computes the rules digest of each definition. The definitions
// must be those of versions 1 to N, in order.
func NewRegistry(definitions ...Definition) *Registry {
	registry := &Registry{definitions: slices.Clone(definitions)}
	for index, definition := range definitions {
		if int(definition.Version) != index+1 {
			panic(fmt.Sprintf("rules: definition %d has version %d, expected %d", index, definition.Version, index+1))
		}
		digest, err := definition.computeDigest()
		if err != nil {
			panic(fmt.Sprintf("rules: embedded vectors of version %d: %v", definition.Version, err))
		}
		registry.supported = append(registry.supported, protocol.VersionDigest{Version: definition.Version, Digest: digest})
	}
	return registry
}

// Supported returns every version with its digest, in increasing order.
func (r *Registry) Supported() []protocol.VersionDigest { return slices.Clone(r.supported) }

// CheckSupport returns an error unless this release can execute the height that system governs.
func (r *Registry) CheckSupport(system *System) error {
	_, err := r.findDefinition(system)
	return err
}

// FindConfig returns the configuration of version, or ErrUnsupportedVersion.
func (r *Registry) FindConfig(version protocol.Version) (Config, error) {
	definition, err := r.findVersion(version)
	if err != nil {
		return Config{}, err
	}
	return definition.Config, nil
}

func (r *Registry) findDefinition(system *System) (*Definition, error) {
	definition, err := r.findVersion(system.Version)
	if err != nil {
		return nil, err
	}
	if digest := r.supported[system.Version-1].Digest; digest != system.RulesDigest {
		return nil, fmt.Errorf("%w: the network committed %s for protocol version %d, this build computes %s",
			ErrRulesDigestMismatch, system.RulesDigest, system.Version, digest)
	}
	return definition, nil
}

func (r *Registry) findVersion(version protocol.Version) (*Definition, error) {
	if version == 0 || int(version) > len(r.definitions) {
		return nil, fmt.Errorf("%w: the network requires protocol version %d, this release supports up to version %d",
			ErrUnsupportedVersion, version, len(r.definitions))
	}
	return &r.definitions[version-1], nil
}
