package credentials

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestRelease3RevokesATokenThatRelease5HasNeverSeen(t *testing.T) {
	restricted := ComputeTokenHash("restricted")
	text := formatLine(restricted, Grant{Client: "bank", Scopes: ScopeRead}) + formatLine(ComputeTokenHash("plain"), Grant{Client: "bank", Scopes: AllScopes})
	grants, err := ParseTokens(revokeAsRelease3([]byte(text), "bank"))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "the revoked token is valid", func(t require.TestingT) {
		require.NotContains(t, grants, restricted, "the revoked token is valid")
	})
}
