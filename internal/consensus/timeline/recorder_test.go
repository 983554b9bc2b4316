package timeline

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/effect"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

const ms = time.Millisecond

// fixture is the recorder of validator 0. Its first height is 11, which begins at 1 s.
type fixture struct {
	*Recorder
	testing.TB
	validators *protocol.ValidatorSet
	height     uint64
}

func newValidatorSet(t testing.TB, count int) *protocol.ValidatorSet {
	members := make([]protocol.Validator, count)
	for index := range members {
		members[index] = protocol.Validator{PublicKey: protocol.GenerateKey().PublicKey(), Power: 1, Operator: fmt.Sprintf("operator-%d", index)}
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return validators
}

func newFixture(t testing.TB, validatorCount int) *fixture {
	validators := newValidatorSet(t, validatorCount)
	return &fixture{NewRecorder(validators.At(0).PublicKey, time.Second, time.Time{}, Head{10, validators, validators}), t, validators, 11}
}

func (f *fixture) newBallot(round uint32, voteType protocol.VoteType) protocol.Ballot {
	return protocol.Ballot{Height: f.height, Round: round, Type: voteType, BlockHash: protocol.Hash{1}}
}

func (f *fixture) addVotes(now time.Duration, round uint32, voteType protocol.VoteType, indexes ...int) {
	for _, index := range indexes {
		f.RecordVote(now, f.validators.At(index).PublicKey, protocol.Vote{Ballot: f.newBallot(round, voteType), ValidatorIndex: uint16(index)})
	}
}

func (f *fixture) commitBlock(now time.Duration, round uint32, proposerIndex uint16) {
	block := &protocol.CertifiedHeader{
		Header: protocol.Header{ProposerIndex: proposerIndex}, Certificate: protocol.Certificate{Ballot: f.newBallot(round, protocol.VotePrecommit)},
	}
	f.RecordCommit(now, time.Time{}, block, Head{f.height, f.validators, f.validators})
	f.height++
}

// formatRounds returns one line for each round of height 11.
func (f *fixture) formatRounds(now time.Duration) (lines []string) {
	response, err := f.DescribeHeight(now, 11)
	require.NoError(f, err)
	for _, round := range response.GetRounds() {
		line := fmt.Sprintf("%d %s by %d after %v:", round.GetRound(), round.GetOutcome(), round.GetProposer(), round.GetSkippedProposers())
		for _, stage := range round.GetStages() {
			line += fmt.Sprintf(" %s@%g+%g", stage.GetName(), stage.GetAtMs(), stage.GetDurationMs())
		}
		line += fmt.Sprintf("; late %v", round.GetLateVoters())
		for _, vote := range round.GetLateVotes() {
			line += fmt.Sprintf(" %d:%s:%t:%g", vote.GetValidator(), vote.GetType(), vote.GetIsMissing(), vote.GetDelayMs())
		}
		lines = append(lines, line)
	}
	return lines
}

func TestFailedRoundAndLateVotesOutlastSealing(t *testing.T) {
	f := newFixture(t, 10)
	f.RecordSchedule(1001*ms, 11, 0, 1500*ms, 7)
	f.RecordSchedule(1200*ms, 11, 0, 1500*ms, 9) // Before the cutoff, a change skips nobody.
	f.RecordSchedule(1800*ms, 11, 0, 1500*ms, 8)
	f.addVotes(2500*ms, 0, protocol.VoteTimeout, 0, 1, 2, 3, 4, 5, 6)
	f.addVotes(2510*ms, 1, protocol.VoteTimeout, 7)
	f.EnterRound(2520*ms, 11, 1)
	f.RecordSchedule(2530*ms, 11, 1, 2600*ms, 2)
	proposal := Proposal{Vote: protocol.Vote{Ballot: f.newBallot(1, protocol.VoteProposal), ValidatorIndex: 2}, ReceivedAt: 2650 * ms}
	f.RecordProposal(2651*ms, proposal)
	proposal.HasPayload = true
	f.RecordProposal(2660*ms, proposal)
	proposal.IsExecuted = true
	f.RecordProposal(2680*ms, proposal)
	f.addVotes(2685*ms, 1, protocol.VotePrevote, 0, 1, 2, 3, 4, 5, 6)
	f.RecordCertificate(2700*ms, f.newBallot(1, protocol.VotePrevote))
	f.addVotes(2705*ms, 1, protocol.VotePrecommit, 0, 1, 2, 3, 4, 5, 6)
	f.RecordReceipts(2750*ms, f.newBallot(1, protocol.VotePrecommit))
	f.RecordWork(effect.StageBlockSync, 9*ms)
	f.RecordWork(effect.StageCommit, time.Second)
	f.commitBlock(2760*ms, 1, 2)
	f.height--
	f.addVotes(2790*ms, 1, protocol.VotePrevote, 7) // It is on time, and needs no precommit.
	f.addVotes(3000*ms, 1, protocol.VotePrevote, 8, 0)
	f.height++

	expected := []string{
		"0 failed by 8 after [9]: started@0+0 cutoff@500+500 timeout@1500+1000 ended@1520+20; late [8 9] 8:timeout:true:0 9:timeout:true:0",
		"1 committed by 2 after []: started@1520+0 cutoff@1600+80 proposal@1650+50 payload@1660+10 executed@1680+20 prevote@1685+5 " +
			"prevote_certificate@1700+15 precommit@1705+5 commit_certificate@1750+45 receipts@1750+0 committed@1760+10; late [8 9] 9:prevote:true:0 8:prevote:false:300",
	}
	require.Equal(t, expected, f.formatRounds(3100*ms))
	f.commitBlock(9*time.Second, 0, 1)
	require.Equal(t, 1, f.sealedCount)
	require.Equal(t, expected, f.formatRounds(10*time.Second))
	response, err := f.DescribeHeight(10*time.Second, 11)
	require.NoError(t, err)
	require.Len(t, response.GetWork(), 1)
	require.Equal(t, "block_fsync 9", fmt.Sprint(response.GetWork()[0].GetName(), " ", response.GetWork()[0].GetDurationMs()))
	require.Equal(t, "operator-9", response.GetValidators()[2].GetOperator())
}

func TestStalledHeightNamesTheMissingVotes(t *testing.T) {
	f := newFixture(t, 4)
	f.RecordSchedule(1001*ms, 11, 0, 1500*ms, 1)
	require.Equal(t, []string{"0 in_progress by 1 after []: started@0+0; late []"}, f.formatRounds(1400*ms))
	f.addVotes(1600*ms, 0, protocol.VotePrevote, 0, 1)
	require.Contains(t, f.formatRounds(1650 * ms)[0], "late []")
	require.Contains(t, f.formatRounds(9000 * ms)[0], "late [2 3] 2:prevote:true")
}

func TestDownloadedHeightAccusesNobody(t *testing.T) {
	f := newFixture(t, 4)
	f.RecordSchedule(1001*ms, 11, 0, 1500*ms, 1)
	f.commitBlock(1020*ms, 2, 3)
	require.Equal(t, []string{
		"0 failed by 1 after []: started@0+0 ended@20+20; late []",
		"2 committed by 3 after []: commit_certificate@20+0 receipts@20+0 committed@20+0; late []",
	}, f.formatRounds(time.Minute))
}

func TestVoteCountsOnlyForItsSigner(t *testing.T) {
	f := newFixture(t, 4)
	f.addVotes(1100*ms, 0, protocol.VotePrevote, 0, 1, 2)
	for _, index := range []uint16{3, 4, 60000} {
		f.RecordVote(1100*ms, f.validators.At(1).PublicKey, protocol.Vote{Ballot: f.newBallot(0, protocol.VotePrevote), ValidatorIndex: index})
	}
	for round := range uint32(100) {
		f.addVotes(1100*ms, round, protocol.VotePrevote, 1)
	}
	require.Equal(t, []string{"0 in_progress by -1 after []: started@0+0 prevote@100+100; late [3] 3:prevote:true:0"}, f.formatRounds(time.Minute))
}

func TestHeightsOutsideTheRangeAreNamed(t *testing.T) {
	f := newFixture(t, 4)
	f.commitBlock(2*time.Second, 0, 0)
	_, err := f.DescribeHeight(time.Minute, 10)
	require.ErrorContains(t, err, "no timeline of height 10, only of heights 11 to 12")
	_, err = f.DescribeHeight(time.Minute, 13)
	require.EqualError(t, err, "height 13 has not begun: this node is deciding height 12")
	f.height = 500
	f.commitBlock(3*time.Second, 0, 0)
	_, err = f.DescribeHeight(time.Minute, 12)
	require.ErrorContains(t, err, "only of heights 501 to 501")
}

func TestLongOutageKeepsTheFirstAndLastRounds(t *testing.T) {
	f := newFixture(t, 4)
	for round := range uint32(1000) {
		f.EnterRound(time.Duration(round+2)*time.Second, 11, round)
	}
	response, err := f.DescribeHeight(time.Hour, 11)
	require.NoError(t, err)
	var numbers []uint32
	for _, round := range response.GetRounds() {
		numbers = append(numbers, round.GetRound())
	}
	require.Equal(t, []uint32{0, 1, 2, 3, 4, 5, 994, 995, 996, 997, 998, 999}, numbers)
}

// runHeight records a height that ends at now, and in which voterCount validators vote.
func (f *fixture) runHeight(now time.Duration, voterCount int) {
	for _, voteType := range []protocol.VoteType{protocol.VotePrevote, protocol.VotePrecommit} {
		for index := range voterCount {
			f.addVotes(now, 0, voteType, index)
			f.EnterRound(now, f.height, 0)
			f.RecordCertificate(now, f.newBallot(0, protocol.VotePrevote))
		}
	}
	f.commitBlock(now, 0, 0)
}

func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestMemoryIsBounded(t *testing.T) {
	for _, test := range []struct{ validatorCount, voterCount, heightCount, minHeldCount int }{
		{4, 4, 60_000, 20_000}, {protocol.MaxValidators, 667, 4000, 2000},
	} {
		f := newFixture(t, test.validatorCount)
		initialSize := measureHeap()
		for index := range test.heightCount {
			f.runHeight(time.Second+time.Duration(index)*100*ms, test.voterCount)
		}
		size := measureHeap() - initialSize
		t.Logf("%d of %d validators vote: %d heights in %d bytes", test.voterCount, test.validatorCount, len(f.heights), size)
		require.Less(t, size, maxSealedSize+1<<20)
		require.Greater(t, len(f.heights), test.minHeldCount)
		require.Less(t, len(f.heights), test.heightCount)
	}
}

// The recorder runs on the event loop, so no order of events may make it panic.
func TestArbitraryEventsGiveConsistentTimelines(t *testing.T) {
	f, random := newFixture(t, 4), rand.New(rand.NewPCG(1, 2))
	sets := []*protocol.ValidatorSet{f.validators, newValidatorSet(t, 7)}
	next := f.validators
	for now := time.Second; now < 1000*time.Second; now += 5 * ms {
		ballot := protocol.Ballot{Height: f.height + random.Uint64N(5) - 3, Round: random.Uint32N(20), Type: protocol.VoteType(random.IntN(6))}
		switch index := random.IntN(4); random.IntN(30) {
		case 0:
			block := &protocol.CertifiedHeader{Certificate: protocol.Certificate{Ballot: ballot}}
			f.validators, next = next, sets[random.IntN(2)]
			f.RecordCommit(now, time.Time{}, block, Head{f.height, f.validators, next})
			f.height++
		case 1:
			f.EnterRound(now, ballot.Height, ballot.Round)
		case 2:
			f.RecordCertificate(now, ballot)
		case 3:
			f.RecordSchedule(now, ballot.Height, ballot.Round, now-ms, index-1)
		case 4:
			f.RecordProposal(now, Proposal{Vote: protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(index)}, ReceivedAt: now})
		case 5:
			response, _ := f.DescribeHeight(now, ballot.Height)
			requireConsistent(t, response)
		default:
			index = random.IntN(7)
			f.RecordVote(now, sets[index/4].At(index).PublicKey, protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(index)})
		}
	}
}

func requireConsistent(t *testing.T, response *nerovav1.GetTimelineResponse) {
	require.LessOrEqual(t, len(response.GetRounds()), maxRoundCount)
	for _, round := range response.GetRounds() {
		require.IsIncreasing(t, round.GetLateVoters())
		for _, stage := range round.GetStages() {
			require.GreaterOrEqual(t, stage.GetDurationMs(), 0.0)
		}
	}
}

// BenchmarkHeight includes the clock readings and the calls that the replica makes for each vote.
func BenchmarkHeight(b *testing.B) {
	for _, validatorCount := range []int{4, 150, protocol.MaxValidators} {
		b.Run(fmt.Sprint(validatorCount), func(b *testing.B) {
			f, origin := newFixture(b, validatorCount), time.Now()
			b.ReportAllocs()
			for b.Loop() {
				var now time.Duration
				for range 4 * validatorCount {
					now = time.Since(origin)
				}
				f.runHeight(time.Second+now, validatorCount)
			}
		})
	}
}
