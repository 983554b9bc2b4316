package protocol_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func deriveKey(index int) *protocol.PrivateKey { return protocol.NewKeyFromSeed([32]byte{byte(index)}) }

func newValidatorSet(t testing.TB, count int) *protocol.ValidatorSet {
	t.Helper()
	validators := make([]protocol.Validator, count)
	for index := range validators {
		validators[index] = protocol.Validator{PublicKey: deriveKey(index).PublicKey(), Power: 1, Operator: "bank"}
	}
	set, err := protocol.NewValidatorSet(validators)
	require.NoError(t, err)
	return set
}

func flipBit(data []byte, offset int) []byte {
	altered := slices.Clone(data)
	altered[offset] ^= 1 << (offset % 8)
	return altered
}

func TestEveryByteOfReceiptIsAuthenticated(t *testing.T) {
	for _, valid := range slices.DeleteFunc(loadVectors(t, "receipts"), func(v vector) bool { return !v.IsValid }) {
		validators := mustDecode(t, valid.Validators, protocol.ReadValidatorSet)
		for offset := range valid.Encoded {
			require.False(t, isValidReceipt(valid, validators, flipBit(valid.Encoded, offset)), "%s, offset %d", valid.Name, offset)
		}
	}
}

func TestEveryByteOfTransactionIsAuthenticatedAndOnlyBodyAffectsID(t *testing.T) {
	for _, valid := range loadVectors(t, "transactions") {
		bodySize := len(valid.Encoded) - len(valid.Seeds)*protocol.SignatureSize
		for offset := range valid.Encoded {
			if altered, err := protocol.DecodeTransaction(flipBit(valid.Encoded, offset)); err == nil {
				require.False(t, altered.VerifySignatures(), "%s, offset %d", valid.Name, offset)
				require.Equal(t, offset >= bodySize, altered.ID() == valid.ID)
			}
		}
	}
}

func TestSignRequiresKeysOfSigners(t *testing.T) {
	body := protocol.NewBody(protocol.Hash{}, 1, 1, protocol.Approve{}, deriveKey(0).PublicKey())
	for _, keys := range [][]*protocol.PrivateKey{nil, {deriveKey(1)}, {deriveKey(0), deriveKey(0)}} {
		_, err := body.Sign(keys...)
		require.ErrorContains(t, err, "signer")
	}
}

func TestBuildCertificateAcceptsOnlyDistinctVerifiedVotesForOneBallot(t *testing.T) {
	genesis, validators := protocol.Hash{9}, newValidatorSet(t, 4)
	signVote := func(index int, blockHash protocol.Hash, set *protocol.ValidatorSet) protocol.VerifiedVote {
		ballot := protocol.Ballot{Version: 1, Height: 1, Type: protocol.VotePrecommit, BlockHash: blockHash}
		vote := protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(index), Signature: deriveKey(index).Sign(ballot.ComputeDigest(genesis))}
		_, err := vote.Verify(protocol.Hash{}, set)
		require.ErrorContains(t, err, "invalid signature")
		verified, err := vote.Verify(genesis, set)
		require.NoError(t, err)
		return verified
	}
	blockHash := protocol.Hash{1}
	quorum := []protocol.VerifiedVote{signVote(2, blockHash, validators), signVote(0, blockHash, validators), signVote(1, blockHash, validators)}
	certificate, err := protocol.BuildCertificate(validators, quorum)
	require.NoError(t, err)
	_, err = certificate.Certificate().Verify(genesis, validators)
	require.NoError(t, err)
	vote, _ := certificate.Certificate().FindVote(2)
	require.Equal(t, quorum[0].Vote(), vote)

	for name, votes := range map[string][]protocol.VerifiedVote{
		"no vote":         nil,
		"no quorum":       quorum[:2],
		"repeated signer": {quorum[0], quorum[1], quorum[1]},
		"zero value":      {quorum[0], quorum[1], quorum[2], {}},
		"another block":   {quorum[0], quorum[1], quorum[2], signVote(3, protocol.Hash{2}, validators)},
		"another set":     {quorum[0], quorum[1], quorum[2], signVote(3, blockHash, newValidatorSet(t, 5))},
	} {
		_, err := protocol.BuildCertificate(validators, votes)
		require.ErrorIs(t, err, protocol.ErrInvalidCertificate, name)
	}
}

func TestPowerThresholdsAreStrict(t *testing.T) {
	validators := newValidatorSet(t, 150)
	require.False(t, validators.IsQuorum(100))
	require.True(t, validators.IsQuorum(101))
	require.False(t, validators.ExceedsOneThird(50))
	require.True(t, validators.ExceedsOneThird(51))
}

func TestNewValidatorSetRejectsInvalidMembers(t *testing.T) {
	valid := newValidatorSet(t, 1).At(0)
	for expected, validators := range map[string][]protocol.Validator{
		"count is 0":             nil,
		"count is 1025":          make([]protocol.Validator, protocol.MaxValidators+1),
		"share public key":       {valid, valid},
		"power is 0":             {{PublicKey: valid.PublicKey, Operator: "bank"}},
		"power is 1099511627777": {{PublicKey: valid.PublicKey, Power: protocol.MaxValidatorPower + 1, Operator: "bank"}},
		"operator":               {{PublicKey: valid.PublicKey, Power: 1, Operator: "bank\n"}},
		"prime order":            {{PublicKey: protocol.PublicKey{1}, Power: 1, Operator: "bank"}},
	} {
		_, err := protocol.NewValidatorSet(validators)
		require.ErrorContains(t, err, expected)
	}
}

func newCheckpoint(t testing.TB) protocol.Checkpoint {
	certificate := loadVectors(t, "certificates")[0]
	return mustDecode(t, slices.Concat(certificate.Encoded, certificate.Validators), protocol.ReadCheckpoint)
}

func TestCheckpointRoundTripsThroughJSONAndRequiresItsSet(t *testing.T) {
	expected := newCheckpoint(t)
	data, err := json.Marshal(expected)
	require.NoError(t, err)
	var actual protocol.Checkpoint
	require.NoError(t, json.Unmarshal(data, &actual))
	require.Equal(t, expected, actual)

	actual.NextValidators = newValidatorSet(t, 1)
	_, err = codec.Decode(codec.Encode(actual), protocol.ReadCheckpoint)
	require.ErrorContains(t, err, "lacks validator set")
}

func TestMerklePathProvesOnlyItsIndex(t *testing.T) {
	require.Zero(t, protocol.NewMerkleTree(nil).Root())
	var leaves []protocol.Hash
	for count := 1; count <= 33; count++ {
		leaves = append(leaves, protocol.Hash{byte(count)})
		tree := protocol.NewMerkleTree(leaves)
		for index, leaf := range leaves {
			for claimedIndex := -1; claimedIndex <= count; claimedIndex++ {
				require.Equal(t, claimedIndex == index, protocol.VerifyMerklePath(tree.Root(), leaf, claimedIndex, count, tree.BuildPath(index)))
			}
		}
	}
}
