package election

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// addReportAsSpecified follows the steps of the specification on the stored lists.
func addReportAsSpecified(rules SuspensionRules, record *Record, validators *protocol.ValidatorSet, height uint64, report Report) *Record {
	latest, _ := record.findLatest(report.Proposer)
	if getPower(validators, report.Proposer) == 0 || !rules.isInWindow(report, Moment{Height: height}) || report.Height < latest.StartHeight ||
		slices.ContainsFunc(record.Reports, func(open Report) bool { return open.Reporter == report.Reporter && open.Height >= report.Height }) {
		return record
	}
	next, ownCount, power := &Record{Suspensions: record.Suspensions}, 0, uint64(0)
	for _, open := range slices.Backward(append(slices.Clone(record.Reports), report)) {
		if !rules.isInWindow(open, Moment{Height: height}) || getPower(validators, open.Reporter) == 0 {
			continue
		}
		if open.Reporter == report.Reporter {
			if ownCount++; ownCount > rules.MaxOpenReports {
				continue
			}
		}
		if next.Reports = slices.Insert(next.Reports, 0, open); open.ProposerReport == report.ProposerReport {
			power += getPower(validators, open.Reporter)
		}
	}
	if 2*power > validators.TotalPower() {
		next.Reports = slices.DeleteFunc(next.Reports, func(open Report) bool { return open.Proposer == report.Proposer })
		rules.suspendProposer(next, validators, Moment{Height: height}, report.Proposer)
	}
	return next
}

func newWeightedValidators(t testing.TB, count int) *protocol.ValidatorSet {
	members := make([]protocol.Validator, count)
	for index := range members {
		key := protocol.NewKeyFromSeed(protocol.Hash{byte(index), byte(index >> 8)}).PublicKey()
		members[index] = protocol.Validator{PublicKey: key, Power: uint64(1 + index%3), Operator: fmt.Sprint("operator-", index)}
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return validators
}

func TestTallyMatchesTheSpecifiedSteps(t *testing.T) {
	rules := SuspensionRules{ReportWindow: 4, MaxOpenReports: 2, StartDelay: 3, BaseTurns: 1, GrowthFactor: 2, MaxLevel: 2}
	random, members := rand.New(rand.NewPCG(1, 2)), newWeightedValidators(t, 5).Validators()
	record, suspendingBlockCount := &Record{}, 0
	for height := uint64(10); height < 5000; height++ {
		// One member is outside the set of each block.
		random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
		validators, err := protocol.NewValidatorSet(slices.Clone(members[1:]))
		require.NoError(t, err)
		tally, expected := rules.NewTally(record, validators, Moment{Height: height}), record
		for range random.IntN(20) {
			turn := protocol.ProposerReport{Height: height + 1 - random.Uint64N(7), Proposer: members[random.IntN(3)].PublicKey}
			report := Report{ProposerReport: turn, Reporter: validators.At(random.IntN(validators.Len())).PublicKey}
			tally.AddReport(report)
			expected = addReportAsSpecified(rules, expected, validators, height, report)
		}
		actual := tally.BuildRecord()
		require.Equal(t, codec.Encode(expected), codec.Encode(actual))
		require.Equal(t, expected == record, actual == record)
		if !slices.Equal(actual.Suspensions, record.Suspensions) {
			suspendingBlockCount++
		}
		record = actual
	}
	require.Greater(t, suspendingBlockCount, 100)
}

// tallyLargestBlock has a third of validators report every height of the window: 21,645 reports among 1,000.
func tallyLargestBlock(validators *protocol.ValidatorSet) *Record {
	const height = 100
	rules := SuspensionRules{ReportWindow: 64, MaxOpenReports: 4}
	tally := rules.NewTally(nil, validators, Moment{Height: height})
	for turnHeight := height - rules.ReportWindow; turnHeight <= height; turnHeight++ {
		for index := range validators.Len() / 3 {
			turn := protocol.ProposerReport{Height: turnHeight, Proposer: validators.At(0).PublicKey}
			tally.AddReport(Report{ProposerReport: turn, Reporter: validators.At(index).PublicKey})
		}
	}
	return tally.BuildRecord()
}

func TestAReportDoesNotCopyTheRecord(t *testing.T) {
	validators := newWeightedValidators(t, 1000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Len(t, tallyLargestBlock(validators).Reports, 4*333)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4<<20), "one copy for each report is 2 GB")
}

func BenchmarkTally(b *testing.B) {
	validators := newWeightedValidators(b, 1000)
	for b.Loop() {
		tallyLargestBlock(validators)
	}
}
