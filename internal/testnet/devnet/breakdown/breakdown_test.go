package breakdown

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/timeline"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

var startTime = time.UnixMilli(1_800_000_000_000)

// parseSample takes rounds such as "started@0 cutoff@700", of which the last commits.
func parseSample(t *testing.T, height uint64, startMs float64, rounds ...string) Sample {
	response := &nerovav1.GetTimelineResponse{
		Height: height, StartedAtMs: float64(startTime.UnixMilli()) + startMs,
		Work: []*nerovav1.TimelineWork{{Name: "signatures", DurationMs: 250}, {Name: "vote_fsync", DurationMs: 20}},
	}
	for number, text := range rounds {
		round := &nerovav1.TimelineRound{Round: uint32(number)}
		for _, field := range strings.Fields(text) {
			name, timeText, _ := strings.Cut(field, "@")
			atMs, err := strconv.ParseFloat(timeText, 64)
			require.NoError(t, err)
			round.Stages = append(round.Stages, &nerovav1.TimelineStage{Name: name, AtMs: atMs})
		}
		response.Rounds = append(response.Rounds, round)
	}
	response.Rounds[len(rounds)-1].Outcome = timeline.OutcomeCommitted
	return NewSample(response, startTime)
}

const usualRound = "started@0 cutoff@700 proposal@800 payload@810 executed@840 prevote@850 " +
	"prevote_certificate@900 precommit@910 commit_certificate@980 committed@1000"

func TestPhaseSeparatesTheUsualPathFromTheStragglers(t *testing.T) {
	var validators []*Validator
	for index := range 20 {
		validator := &Validator{Index: index}
		for height := range uint64(4) {
			round := usualRound
			switch {
			case index == 3: // Its execution ends after the others' certificates.
				round = "started@0 cutoff@700 proposal@800 payload@810 prevote_certificate@900 commit_certificate@980 executed@1100 prevote@1110 committed@1130"
			case index == 4 && height == 0:
				round = "started@0 cutoff@700 commit_certificate@1500 committed@1600"
			case index == 5 && height > 0:
				round = strings.Replace(usualRound, "committed@1000", "committed@1050", 1)
			}
			validator.Samples = append(validator.Samples, parseSample(t, height+1, 2000*float64(height), round))
		}
		validators = append(validators, validator)
	}
	validators = append(validators, &Validator{Index: 20}) // It runs a release without timelines.
	heights := GroupByHeight(validators)
	require.Nil(t, DescribePhase(heights, 8000, 9000))
	require.Equal(t, 1, DescribePhase(heights, 700, 2700).HeightCount)

	phase := DescribePhase(heights, 0, 8000)
	require.Equal(t, []int{20, 20, 4}, []int{phase.ValidatorCount, phase.MinValidatorCount, phase.HeightCount})
	require.Equal(t, Stage{"executed", 140, 140, 400}, phase.Stages[2])
	require.Equal(t, Stage{"committed", 300, 300, 430}, phase.Stages[len(phase.Stages)-1])
	require.Equal(t, map[Activity]float64{
		WaitForCutoff: 0.7, WaitForProposal: 0.1, Transfer: 0.01, Computing: 0.03, Disk: 0.04, WaitForPrevotes: 0.05, WaitForPrecommits: 0.07,
	}, phase.Shares)
	require.Equal(t, []float64{0.25, 0.02}, []float64{phase.ComputeShare, phase.SyncShare})
	require.Equal(t, map[Activity]float64{Computing: 0.5, Disk: 0.375, Download: 0.125}, phase.LastCauses)
	require.Equal(t, []Straggler{{3, 1, 130, Computing}, {5, 0.75, 50, Disk}, {4, 0.25, 600, Download}}, phase.Stragglers)
}

func TestFailedRoundCountsFromItsCutoff(t *testing.T) {
	sample := parseSample(t, 9, 0, "started@0 cutoff@500 timeout@1400 ended@1450", "started@1450 cutoff@1500 proposal@1900 executed@1900 committed@2000")
	phase := DescribePhase(GroupByHeight([]*Validator{{Samples: []Sample{sample}}}), 0, 1000)
	require.Equal(t, map[Activity]float64{WaitForCutoff: 0.25, FailedRounds: 0.5, WaitForProposal: 0.2, Disk: 0.05}, phase.Shares)
	require.Equal(t, []float64{9, 1500}, []float64{float64(phase.SlowestHeight), phase.SlowestMs})
	require.Empty(t, phase.Stragglers)
}

func TestLongRunSamplesABoundedNumberOfHeights(t *testing.T) {
	for _, expectedCount := range []int64{80, 1000, 4800, 1_000_000} {
		var count int64
		for height := range uint64(expectedCount) {
			if IsSampled(height+1234, expectedCount) {
				count++
			}
		}
		require.InDelta(t, min(expectedCount, maxSampledHeights), count, 5)
	}
}

func TestLimitIsThreeHopsAndThreeSyncs(t *testing.T) {
	members := make([]protocol.Validator, 4)
	var validators []*Validator
	for index := range members {
		members[index] = protocol.Validator{PublicKey: protocol.GenerateKey().PublicKey(), Power: 1, Operator: "operator"}
		validators = append(validators, &Validator{Index: index, SyncMs: 2, RoundTripsMs: []float32{100, 100, 100, 100}})
	}
	set, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	validators[0].RoundTripsMs = nil // The other ends have measured its links.
	limit := ComputeLimit(set, validators, 1000)
	require.Equal(t, Stage{"committed", 156, 156, 156}, limit.Stages[len(limit.Stages)-1])
	// Three of four requests need a hop to the proposer.
	require.InDelta(t, 500+154+37.5, limit.RequestP50Ms, 1)
	require.InDelta(t, 1000+154+50-10/0.75, limit.RequestP99Ms, 1)
	require.Nil(t, ComputeLimit(set, validators[:2], 1000), "two validators are no quorum")
}
