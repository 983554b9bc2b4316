package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestForkIsDetectedAfterHeaderCacheEviction(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	ledger, block := c.newClient(Config{}), c.CommitBlock(apitest.BlockOptions{})
	require.NoError(t, checkHeader(t, ledger, 0, &block.CertifiedHeader))
	laterHeader := block.Header
	laterHeader.Height += headerCacheSize
	require.NoError(t, checkHeader(t, ledger, 0, c.forgeHeader(laterHeader, c.GenesisCommittee)))
	block.Header.StateRoot[0]++
	err := checkHeader(t, ledger, 0, c.forgeHeader(block.Header, c.GenesisCommittee))
	knownissue.ExpectFailure(t, "verified two blocks of one height", func(t require.TestingT) {
		require.ErrorIs(t, err, ErrConflictingCertificates, "verified two blocks of one height")
	})
}
