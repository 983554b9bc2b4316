package nodeinfo

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

var testGenesis = protocol.Hash{1}

func encodeVotePair(t testing.TB, editSecond func(*protocol.Ballot)) []byte {
	key := protocol.NewKeyFromSeed([32]byte{1})
	signBallot := func(ballot protocol.Ballot) protocol.Vote {
		return protocol.Vote{Ballot: ballot, Signature: key.Sign(ballot.ComputeDigest(testGenesis))}
	}
	first := protocol.Ballot{Version: 1, Height: 5, Type: protocol.VotePrevote}
	second := first
	second.BlockHash[0]++
	editSecond(&second)
	line, err := json.Marshal(protocol.Evidence{PublicKey: key.PublicKey(), First: signBallot(first), Second: signBallot(second)})
	require.NoError(t, err)
	return append(line, '\n')
}

func TestEvidenceRequiresTwoSignedConflictingVotes(t *testing.T) {
	valid := encodeVotePair(t, func(*protocol.Ballot) {})
	pairs, err := parseEvidence(slices.Concat(valid, valid), testGenesis)
	require.NoError(t, err)
	require.Len(t, pairs, 2)

	_, err = parseEvidence(valid, protocol.Hash{2})
	require.ErrorContains(t, err, "is not signed by")
	for _, editSecond := range []func(*protocol.Ballot){
		func(ballot *protocol.Ballot) { ballot.Round++ },
		func(ballot *protocol.Ballot) { ballot.BlockHash = protocol.Hash{} },
	} {
		_, err = parseEvidence(slices.Concat(valid, encodeVotePair(t, editSecond)), testGenesis)
		require.Regexp(t, "^line 2: .* do not conflict", err)
	}
}

func FuzzReportFiles(f *testing.F) {
	f.Add(encodeVotePair(f, func(*protocol.Ballot) {}))
	seed, err := json.Marshal(Divergence{Transaction: &DivergentTransaction{Key: protocol.Hash{1}}, Sides: []DivergenceSide{{}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		pairs, _ := parseEvidence(content, testGenesis)
		for _, pair := range pairs {
			require.NotEqual(t, pair.First.BlockHash, pair.Second.BlockHash)
		}
		var expected, actual Divergence
		if json.Unmarshal(content, &expected) == nil {
			encoded, err := json.Marshal(expected)
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(encoded, &actual))
			require.Equal(t, expected, actual)
		}
	})
}
