package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// The genesis set certifies two blocks at height 2, and only one of the two chains replaces that set afterwards.
func TestForkStopsTheSideThatHasReplacedItsSigners(t *testing.T) {
	const forkHeight = 2
	replacedSide, genesisCommittee, _ := newHistory(t, 1)
	replacedSide.TrustedHeight = headHeight
	ownHeader, err := replacedSide.Log.ReadHeader(forkHeight)
	require.NoError(t, err)
	forked := ownHeader.Header
	forked.TimeMs++
	otherHeader := *genesisCommittee.CertifyHeader(replacedSide.Genesis.Header.ComputeHash(), forked)

	unchangedSide := replacedSide
	unchangedSide.Log, unchangedSide.Validators = singleHeaderLog{otherHeader}, genesisCommittee.Set
	_, err = unchangedSide.CompareHeader(ownHeader)
	require.ErrorAs(t, err, new(*ConflictError))

	_, err = replacedSide.CompareHeader(otherHeader)
	knownissue.ExpectFailure(t, "a retired quorum has certified another block", func(t require.TestingT) {
		require.ErrorAs(t, err, new(*ConflictError))
	})
}

// singleHeaderLog is a chain without transitions.
type singleHeaderLog struct{ header protocol.CertifiedHeader }

func (l singleHeaderLog) ReadHeader(uint64) (protocol.CertifiedHeader, error) { return l.header, nil }

func (singleHeaderLog) ReadTransitions(uint64, int) ([]protocol.Checkpoint, error) { return nil, nil }
