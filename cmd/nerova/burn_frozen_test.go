package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

func TestBurnOfOneOfTwoAmountsNeedsItsProposal(t *testing.T) {
	burns := []account.BurnFrozen{{ProposalID: protocol.Hash{1}}, {ProposalID: protocol.Hash{2}}}
	burns[0].Amount, burns[1].Amount = protocol.NewAmount(5000), protocol.NewAmount(500)
	for _, proposalText := range []string{"", protocol.Hash{3}.String()} {
		_, err := selectBurn(burns, proposalText)
		require.ErrorContains(t, err, "--proposal")
	}
	selected, err := selectBurn(burns, burns[1].ProposalID.String())
	require.NoError(t, err)
	require.Equal(t, burns[1], selected)
	selected, err = selectBurn(burns[:1], "")
	require.NoError(t, err)
	require.Equal(t, burns[0], selected)
}
