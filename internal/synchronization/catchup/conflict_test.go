package catchup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

const transitionHeight, headHeight = 3, 5

type prunedLog struct {
	*apitest.Node
	earliestHeight uint64
}

func (l prunedLog) ReadHeader(height uint64) (protocol.CertifiedHeader, error) {
	if height < l.earliestHeight {
		return protocol.CertifiedHeader{}, blocklog.ErrPruned
	} else if height > headHeight {
		return protocol.CertifiedHeader{}, blocklog.ErrNotCommitted
	}
	return l.Node.ReadHeader(height)
}

// newHistory returns a chain in which current replaces retired after transitionHeight.
func newHistory(t *testing.T, earliestHeight uint64) (history LocalHistory, retired, current apitest.Committee) {
	network, current := apitest.NewNetwork(t, 4), apitest.NewCommittee(t, 4)
	for _, options := range [headHeight]apitest.BlockOptions{transitionHeight - 1: {NextCommittee: &current}} {
		network.CommitBlock(options)
	}
	node := network.AddNode()
	return LocalHistory{Genesis: node.GetGenesis(), Log: prunedLog{node, earliestHeight}, Validators: current.Set}, network.GenesisCommittee, current
}

func TestCompareHeader(t *testing.T) {
	history, retired, current := newHistory(t, 1)
	for name, testCase := range map[string]struct {
		signers                  apitest.Committee
		height, trustedHeight    uint64
		isTransition, isConflict bool
	}{
		"current set, trusted block":               {signers: current, height: 4, trustedHeight: 5, isConflict: true},
		"retired set, replayed block":              {signers: retired, height: 2, trustedHeight: 1, isConflict: true},
		"retired set, trusted block":               {signers: retired, height: 2, trustedHeight: 2},
		"retired set after its retirement":         {signers: retired, height: 4},
		"later transition than the replayed one":   {signers: retired, height: 4, isTransition: true, isConflict: true},
		"later transition than the trusted one":    {signers: retired, height: 4, trustedHeight: 3, isTransition: true},
		"set that the history has never contained": {signers: apitest.NewCommittee(t, 4), height: 4, isTransition: true},
	} {
		t.Run(name, func(t *testing.T) {
			history.TrustedHeight = testCase.trustedHeight
			local, err := history.Log.ReadHeader(testCase.height)
			require.NoError(t, err)
			isEqual, err := history.CompareHeader(local)
			require.NoError(t, err)
			require.True(t, isEqual)

			header := local.Header
			header.TimeMs++
			if header.ValidatorsHash, header.NextValidatorsHash = testCase.signers.Set.Hash(), testCase.signers.Set.Hash(); testCase.isTransition {
				header.NextValidatorsHash = protocol.Hash{1}
			}
			_, err = history.CompareHeader(*testCase.signers.CertifyHeader(history.Genesis.Header.ComputeHash(), header))
			require.Error(t, err)
			_, isConflict := errors.AsType[*ConflictError](err)
			require.Equal(t, testCase.isConflict, isConflict, "%v", err)
		})
	}
}

func TestHeightThatIsNotHeldIsNotCompared(t *testing.T) {
	history, _, _ := newHistory(t, headHeight)
	for _, height := range []uint64{0, 2, 4, headHeight + 1} {
		isEqual, err := history.CompareHeader(protocol.CertifiedHeader{Header: protocol.Header{Height: height}})
		require.NoError(t, err)
		require.False(t, isEqual)
	}
}

func TestAnswerRequest(t *testing.T) {
	history, _, _ := newHistory(t, 2)
	for request, expected := range map[wire.HeaderRequest][]uint64{
		{Height: 1}: {transitionHeight}, {Height: 2}: {2}, {Height: 5}: {transitionHeight},
		{AfterHeight: 3, Height: 5}: {5}, {AfterHeight: 3, Height: 6}: nil, {}: nil,
	} {
		reply, err := history.AnswerRequest(request)
		require.NoError(t, err)
		var actual []uint64
		for _, certified := range reply.Headers {
			actual = append(actual, certified.Header.Height)
		}
		require.Equal(t, expected, actual, "%+v", request)
	}
}
