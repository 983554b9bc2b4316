package discovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestValidatorWithAnEmptyDiskAdmitsTheSuccessorsOfItsGenesisPeers(t *testing.T) {
	nodes, genesis := createNodes(t, 3, 2)
	self, successor := nodes[0], nodes[2]
	rotated := buildValidatorSet(t, self, successor)
	self.SetValidators(rotated, rotated)
	require.Contains(t, self.addresses, successor.publicKey)

	self.restart("node-0.test:1", genesis)
	knownissue.ExpectFailure(t, "no current validator is admitted", func(t require.TestingT) {
		require.Contains(t, self.addresses, successor.publicKey, "no current validator is admitted")
	})
}
