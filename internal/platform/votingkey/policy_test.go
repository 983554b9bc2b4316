package votingkey

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var (
	testKey     = protocol.NewKeyFromSeed([protocol.SeedSize]byte{1})
	testGenesis = protocol.Hash{2}
)

func TestNoStatementYieldsTheSignatureOfABallot(t *testing.T) {
	ballot := protocol.Ballot{Version: 1, Height: 5, Type: protocol.VotePrevote, BlockHash: protocol.Hash{3}}
	digest, value := ballot.ComputeDigest(testGenesis), slices.Concat(testGenesis[:], codec.Encode(ballot))
	require.Equal(t, digest, Statement{protocol.DomainVote, value}.ComputeDigest())
	for domain := range math.MaxUint8 + 1 {
		signature, _ := Sign(testKey, Statement{protocol.Domain(domain), value})
		require.False(t, testKey.PublicKey().Verify(digest, signature), "domain %d", domain)
	}
	require.Error(t, CheckHandshake(digest[:]))
}

func TestOnlyMaintenanceAndGovernanceTransactionsAreSigned(t *testing.T) {
	body := protocol.NewBody(testGenesis, 1, 2, protocol.Signal{}, testKey.PublicKey())
	transaction, err := SignTransaction(testKey, body)
	require.NoError(t, err)
	require.Equal(t, body.ComputeID(), transaction.ID())

	body.Format.Kind = protocol.KindApprove
	class, err := NewTransactionStatement(body).Classify()
	require.NoError(t, err)
	require.Equal(t, Class{Genesis: testGenesis, IsGovernance: true}, class)

	for _, body.Format.Kind = range []protocol.Kind{protocol.KindTransfer, protocol.KindMint, protocol.KindBurn, protocol.KindDelegatedGovernance} {
		_, err = SignTransaction(testKey, body)
		require.ErrorContains(t, err, "signs no transaction of kind")
	}
}

func TestCheckHandshakeRequiresATranscriptHash(t *testing.T) {
	prefix := strings.Repeat(" ", 64) + "TLS 1.3, client CertificateVerify\x00"
	require.NoError(t, CheckHandshake([]byte(prefix+strings.Repeat("x", 32))))
	require.Error(t, CheckHandshake([]byte(prefix+strings.Repeat("x", 33))))
}
