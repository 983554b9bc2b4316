package conformance

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
)

// The test records the file of a version whose config.json is empty, and never overwrites another.
func TestConfigMatchesGoldenFile(t *testing.T) {
	for _, definition := range release.ListDefinitions() {
		path, actual := fmt.Sprintf("../rules/v%d/config.json", definition.Version), definition.Config.Encode()
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(expected) == 0 {
			require.NoError(t, os.WriteFile(path, actual, 0o600))
			t.Errorf("recorded %s", path)
			continue
		}
		require.Equal(t, string(expected), string(actual), "configuration of version %d changed", definition.Version)
	}
}

func TestRulesDigestCoversTheConfigFromVersion4(t *testing.T) {
	changed := release.ListDefinitions()
	for index := range changed {
		changed[index].Config.MaxAssets *= 2
	}
	for index, actual := range rules.NewRegistry(changed...).Supported() {
		require.Equal(t, actual.Version >= 4, actual != release.NewRegistry().Supported()[index], "version %d", actual.Version)
	}
}
