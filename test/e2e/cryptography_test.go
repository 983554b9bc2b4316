package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/zip215"
)

// Validators 0 to 3 use one implementation each, and validator 4 runs the previous release.
func TestEveryCryptographyAgreesOnEdgeCaseSignatures(t *testing.T) {
	t.Parallel()
	fastest, err := zip215.GetImplementation()
	require.NoError(t, err)
	implementations, environment := []zip215.Implementation{fastest, zip215.AVX2, zip215.Portable, zip215.Library}, []string{"NEROVA_CRYPTOGRAPHY="}
	if fastest == zip215.Portable {
		implementations[1] = fastest
	}
	network, err := devnet.CreateNetwork(t.Context(), devnet.Specification{Scenario: newFastScenario(5, latestRelease-1), Accounts: testAccounts},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory, NodeEnvironment: environment})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	require.NoError(t, network.Start())
	require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Kill, 0, 1, 2, 3)))
	for index, implementation := range implementations {
		environment[0] = "NEROVA_CRYPTOGRAPHY=" + string(implementation)
		require.NoError(t, network.ApplyEvent(newUpgrade(0, latestRelease, index)))
	}
	require.NoError(t, network.WaitUntilVoting(t.Context(), time.Now().Add(waitTimeout)))
	connection, err := network.NewClient()
	require.NoError(t, err)

	var nonce uint64
	newBody := func(from protocol.PublicKey, to protocol.Address, amount uint64) protocol.Body {
		nonce++
		return protocol.NewBody(network.Genesis.Hash(), uint64(time.Now().Add(waitTimeout).UnixMilli()), nonce, protocol.Transfer{To: to, Amount: protocol.NewAmount(amount)}, from)
	}
	settleAll := func(transactions protocol.Transactions) {
		var submissions errgroup.Group
		for index, transaction := range transactions {
			submissions.Go(func() error {
				_, err := connection.Submit(t.Context(), transaction, client.WithOnlyEndpoint(index%5))
				return err
			})
		}
		require.NoError(t, submissions.Wait())
	}
	// The identity with the unreduced y = 2^255 - 18 and a negative x of 0, and the points of small order.
	encodings := []protocol.PublicKey{protocol.PublicKey(append([]byte{0xee}, bytes.Repeat([]byte{0xff}, 31)...))}
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, protocol.PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
	var credits, debits protocol.Transactions
	for _, key := range encodings {
		credit, err := newBody(senderKey.PublicKey(), key.Address(), 100).Sign(senderKey)
		require.NoError(t, err)
		credits = append(credits, credit)
		for _, commitment := range encodings {
			debit, err := newBody(key, receiver, 1).AttachSignatures(protocol.Signature(append(commitment[:], make([]byte, 32)...)))
			require.NoError(t, err)
			debits = append(debits, debit)
		}
	}
	settleAll(credits)
	settleAll(debits)
	balance, err := connection.GetBalance(t.Context(), receiver, 0)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(uint64(1_000_000+len(debits))), balance.Amount)

	forged, err := newBody(encodings[0], receiver, 1).AttachSignatures(protocol.Signature{0: 1, 32: 1})
	require.NoError(t, err)
	for _, endpoint := range network.ListEndpoints() {
		require.Equal(t, protocol.RefusalInvalidSignature, submitForRefusal(t, endpoint, forged.Bytes()))
	}
	requireConvergence(t, network)
	for index, implementation := range implementations {
		log, err := os.ReadFile(filepath.Join(devnet.GetHomeDirectory(network.Directory, index), "node.log"))
		require.NoError(t, err)
		require.Regexp(t, `signatures\W+`+string(implementation), string(log))
	}
}
