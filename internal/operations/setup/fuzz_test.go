package setup

import (
	"fmt"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/protocol"
)

func signTestDescriptor(f *testing.F) Descriptor {
	f.Helper()
	descriptor, err := SignDescriptor(protocol.NewKeyFromSeed([32]byte{1}), "alpha", "localhost:7400")
	require.NoError(f, err)
	return descriptor
}

func FuzzDescriptor(f *testing.F) {
	expected := signTestDescriptor(f)
	seed, err := toml.Marshal(expected)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, contents []byte) {
		var actual Descriptor
		if config.DecodeTOML(contents, &actual) == nil && actual.verifySignature() == nil {
			require.Equal(t, expected, actual, "the signature covers every field")
		}
	})
}

func FuzzDefinition(f *testing.F) {
	descriptor := signTestDescriptor(f)
	buildDocument := func(contents []byte) (*genesis.Document, error) {
		definition, document := Definition{Parameters: ParametersDefinition{Parameters: protocol.NewDefaultParameters("")}}, &genesis.Document{}
		if err := config.DecodeTOML(contents, &definition); err != nil {
			return nil, err
		}
		return document, definition.fillDocument(document, []Descriptor{descriptor}, []protocol.VersionDigest{{Version: 1, Digest: protocol.Hash{1}}})
	}
	seed := fmt.Appendf(nil, `genesis_time = 2026-01-15T09:00:00Z
protocol_version = 1
operators = [{name = "alpha", validator_count = 1, power_per_validator = 10}]
parameters = {network_name = "example", block_interval_ms = 500}
assets = [{code = "EUR", scale = 2, issuer = "%s", supply = "1000.00"}]
`, descriptor.PublicKey.Address())
	_, err := buildDocument(seed)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, contents []byte) {
		if document, err := buildDocument(contents); err == nil {
			require.Len(t, document.Validators, 1)
			require.Equal(t, descriptor.PublicKey, document.Validators[0].PublicKey)
			require.NotEmpty(t, document.SystemEntries())
		}
	})
}
