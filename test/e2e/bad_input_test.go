package e2e

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

var (
	senderKey     = loadgen.DeriveKey(1)
	receiver      = loadgen.DeriveKey(2).PublicKey().Address()
	validTransfer = protocol.Transfer{To: receiver, Amount: protocol.NewAmount(1)}
)

type badInput struct {
	name     string
	encoded  []byte
	expected protocol.RefusalCode
}

func listBadInputs(t *testing.T, genesis protocol.Hash) []badInput {
	t.Helper()
	signBody := func(genesis protocol.Hash, validity time.Duration, operation protocol.Operation, key *protocol.PrivateKey) []byte {
		transaction, err := protocol.NewBody(genesis, uint64(time.Now().Add(validity).UnixMilli()), 0, operation, key.PublicKey()).Sign(key)
		require.NoError(t, err)
		return slices.Clone(transaction.Bytes())
	}
	signOperation := func(operation protocol.Operation) []byte { return signBody(genesis, waitTimeout, operation, senderKey) }
	valid, forged := signOperation(validTransfer), signOperation(validTransfer)
	forged[len(forged)-protocol.SignatureSize] ^= 1
	leg := settlement.Leg{From: senderKey.PublicKey().Address(), To: receiver, Amount: validTransfer.Amount}

	return []badInput{
		{"empty", nil, protocol.RefusalMalformed},
		{"truncated", valid[:len(valid)-1], protocol.RefusalMalformed},
		{"trailing byte", append(slices.Clone(valid), 0), protocol.RefusalMalformed},
		{"zero amount", signOperation(protocol.Transfer{To: receiver}), protocol.RefusalMalformed},
		{"unknown kind", signOperation(relabeledOperation{validTransfer, protocol.Format{Version: 1, Kind: 200}}), protocol.RefusalMalformed},
		{"oversized", slices.Concat(valid, make([]byte, protocol.MaxTransactionSize)), protocol.RefusalOversized},
		{"forged", forged, protocol.RefusalInvalidSignature},
		{"other network", signBody(protocol.Hash{1}, waitTimeout, validTransfer, senderKey), protocol.RefusalWrongNetwork},
		{"expired", signBody(genesis, -time.Hour, validTransfer, senderKey), protocol.RefusalExpired},
		{"distant expiry", signBody(genesis, time.Hour, validTransfer, senderKey), protocol.RefusalExpiryTooFar},
		{"unfunded sender", signBody(genesis, waitTimeout, validTransfer, protocol.GenerateKey()), protocol.RefusalUnknownSender},
		{"unknown asset", signOperation(protocol.Transfer{To: receiver, Asset: 9, Amount: validTransfer.Amount}), protocol.RefusalUnknownAsset},
		{"version 2", signOperation(reference.Transfer{Transfer: validTransfer, Reference: "INV-1"}), protocol.RefusalFeatureNotActive},
		{"version 3", signOperation(settlement.Settlement{Legs: []settlement.Leg{leg, leg}}), protocol.RefusalFeatureNotActive},
		{"version 4", signOperation(relabeledOperation{validTransfer, protocol.Format{Version: 4, Kind: 1}}), protocol.RefusalFeatureNotActive},
		{"latest version", signOperation(relabeledOperation{validTransfer, protocol.Format{Version: latestRelease, Kind: 1}}), protocol.RefusalFeatureNotActive},
		{"future version", signOperation(relabeledOperation{validTransfer, protocol.Format{Version: latestRelease + 1, Kind: 1}}), protocol.RefusalFeatureNotActive},
	}
}

// relabeledOperation encodes an operation under another format.
type relabeledOperation struct {
	protocol.Operation
	format protocol.Format
}

func (o relabeledOperation) Format() protocol.Format { return o.format }

// submitForRefusal repeats the submission while the node is unavailable, as one is that has fallen a few blocks behind.
func submitForRefusal(t *testing.T, endpoint string, encoded []byte) protocol.RefusalCode {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if code := submitOnceForRefusal(t, endpoint, encoded); code != protocol.RefusalUnavailable || time.Now().After(deadline) {
			return code
		}
	}
}

// submitOnceForRefusal uses the JSON API, because the SDK cannot send undecodable bytes.
func submitOnceForRefusal(t *testing.T, endpoint string, encoded []byte) protocol.RefusalCode {
	t.Helper()
	service := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, endpoint, connect.WithProtoJSON())
	_, err := service.Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: encoded})
	callErr, isCallError := errors.AsType[*connect.Error](err)
	require.True(t, isCallError, "error: %v", err)
	require.NotEmpty(t, callErr.Details(), "error: %v", err)
	detail, err := callErr.Details()[0].Value()
	require.NoError(t, err)
	return protocol.RefusalCode(detail.(*nerovav1.Refusal).GetCode())
}

func TestEveryReleaseRefusesBadInputWithItsCode(t *testing.T) {
	t.Parallel()
	network, connection := startNetwork(t, replaceRefusedReleases(t, newFastScenario(latestRelease+2, 1)))
	for release := 2; release <= latestRelease; release++ {
		require.NoError(t, network.ApplyEvent(newUpgrade(0, release, release)))
		requireConvergence(t, network)
	}
	// Validator i now runs release i, or its replacement.
	for release := 1; release <= latestRelease; release++ {
		status, err := connection.GetStatus(t.Context(), release)
		require.NoError(t, err)
		require.EqualValues(t, []int{4, 4, 5, 4, 5, 6}[release-1], status.GetRelease())
		for _, input := range listBadInputs(t, network.Genesis.Hash()) {
			actual := submitForRefusal(t, network.ListEndpoints()[release], input.encoded)
			require.Equal(t, input.expected, actual, "%s on release %d", input.name, release)
		}
		transaction, err := connection.Sign(validTransfer, senderKey)
		require.NoError(t, err)
		receipt, err := connection.Submit(t.Context(), transaction, client.WithOnlyEndpoint(release))
		require.NoError(t, err)
		require.Equal(t, protocol.ResultSucceeded, receipt.Result.Code)
	}
	balance, err := connection.GetBalance(t.Context(), receiver, 0)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(1_000_000+latestRelease), balance.Amount)
}
