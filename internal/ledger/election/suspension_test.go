package election_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var suspensionRules = election.SuspensionRules{ReportWindow: 8, MaxOpenReports: 2, StartDelay: 3, BaseTurns: 2, GrowthFactor: 4, MaxLevel: 2}

// reportedNetwork has ten validators of equal power.
type reportedNetwork struct {
	validators *protocol.ValidatorSet
	record     *election.Record
}

func newReportedNetwork(t *testing.T) *reportedNetwork {
	t.Helper()
	members := make([]protocol.Validator, 10)
	for index := range members {
		members[index] = protocol.Validator{PublicKey: protocol.NewKeyFromSeed(protocol.Hash{byte(index)}).PublicKey(), Power: 1, Operator: string(rune('a' + index/2))}
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return &reportedNetwork{validators: validators}
}

// addReports executes at height the reports of the first reporterCount validators.
func (n *reportedNetwork) addReports(height, turnHeight uint64, proposerIndex, reporterCount int) {
	tally := suspensionRules.NewTally(n.record, n.validators, election.Moment{Height: height})
	for index := range reporterCount {
		tally.AddReport(election.Report{
			ProposerReport: protocol.ProposerReport{Height: turnHeight, Proposer: n.validators.At(proposerIndex).PublicKey}, Reporter: n.validators.At(index).PublicKey,
		})
	}
	n.record = tally.BuildRecord()
}

func (n *reportedNetwork) listSuspended(height uint64) []int {
	return n.record.ListSuspended(n.validators, height)
}

func TestOnlyAMajorityForOneTurnSuspends(t *testing.T) {
	n := newReportedNetwork(t)
	for turnHeight := range uint64(20) {
		n.addReports(10, turnHeight, 9, 5)
		n.addReports(10, turnHeight, 9, 5)
	}
	n.addReports(10, 1, 9, 10)
	n.addReports(10, 11, 9, 10)
	require.Empty(t, n.record.Suspensions)
	require.Len(t, n.record.Reports, 5*suspensionRules.MaxOpenReports)

	previous, expectedBytes := n.record, codec.Encode(n.record)
	n.addReports(10, 10, 9, 6)
	for height, expected := range map[uint64][]int{12: nil, 13: {9}, 32: {9}, 33: nil} {
		require.Equal(t, expected, n.listSuspended(height), height)
	}
	require.Equal(t, expectedBytes, codec.Encode(previous), "the tally modified its record")
}

func TestOneReporterChangesTheRecordOncePerHeight(t *testing.T) {
	n, changeCount := newReportedNetwork(t), uint64(0)
	for index := range 1000 {
		previous := n.record
		if n.addReports(20, uint64(index%21), index%10, 1); n.record != previous {
			changeCount++
		}
	}
	require.Equal(t, suspensionRules.ReportWindow+1, changeCount)
}

func TestSuspensionsGrowAndAreForgotten(t *testing.T) {
	n, height := newReportedNetwork(t), uint64(1)
	for _, step := range []struct{ expectedDuration, pause uint64 }{{20, 79}, {80, 0}, {320, 0}, {320, 320}, {20, 80}, {20, 0}} {
		n.addReports(height, height, 0, 10)
		latest := n.record.Suspensions[len(n.record.Suspensions)-1]
		require.Equal(t, step.expectedDuration, latest.EndHeight-latest.StartHeight)
		require.LessOrEqual(t, len(n.record.Suspensions), 2)
		require.Empty(t, n.record.Reports)
		height = latest.EndHeight + step.pause
	}
}

func TestAtMostOneThirdIsSuspendedAndKnownRankingsDoNotChange(t *testing.T) {
	n := newReportedNetwork(t)
	for height := uint64(1); height < 100; height++ {
		expected := [][]int{n.listSuspended(height + 1), n.listSuspended(height + 2)}
		n.addReports(height, height, int(height*height%10), 6)
		require.Equal(t, expected, [][]int{n.listSuspended(height + 1), n.listSuspended(height + 2)})
		require.Len(t, n.listSuspended(height+3), int(min(height, 3)))
	}
	n.addReports(100, 100, 2, 1)
	decoded, err := codec.Decode(codec.Encode(n.record), election.ReadRecord)
	require.NoError(t, err)
	require.Equal(t, n.record, decoded)
}

func TestSuspendedValidatorsRankLastInTheirUsualOrder(t *testing.T) {
	n := newReportedNetwork(t)
	usual := slices.Collect(election.Schedule{}.NewRanking(n.validators, 5, 0).All)
	actual := slices.Collect(election.Schedule{}.NewRanking(n.validators, 5, 0, usual[2], usual[0]).All)
	require.Equal(t, slices.Concat(usual[1:2], usual[3:], usual[:1], usual[2:3]), actual)
}
