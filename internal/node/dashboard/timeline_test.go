package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/timeline"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// timelineHeight is the only height of which a fakeNode holds a timeline.
const timelineHeight = 8

func (n *fakeNode) GetTimeline(height uint64) (*nerovav1.GetTimelineResponse, error) {
	if height != timelineHeight {
		return nil, &timeline.NotHeldError{Height: height, First: timelineHeight, Current: lastHeight + 1}
	}
	failed := &nerovav1.TimelineRound{Outcome: timeline.OutcomeFailed, Proposer: 0, SkippedProposers: []uint32{1}, Stages: []*nerovav1.TimelineStage{
		{Name: timeline.NameStarted}, {Name: timeline.NameCutoff, AtMs: 700, DurationMs: 700}, {Name: timeline.NameEnded, AtMs: 1900, DurationMs: 1200},
	}}
	decided := &nerovav1.TimelineRound{Round: 1, Outcome: timeline.OutcomeCommitted, Proposer: -1, Stages: []*nerovav1.TimelineStage{
		{Name: timeline.NameStarted, AtMs: 1900}, {Name: timeline.NameCommitted, AtMs: 2100.25, DurationMs: 200.25},
	}}
	response := &nerovav1.GetTimelineResponse{Height: height, IsCommitted: true, Rounds: []*nerovav1.TimelineRound{failed, decided}}
	for index := range uint32(49) {
		response.Validators = append(response.Validators, &nerovav1.TimelineValidator{Index: index, Operator: []string{markup, longOperator}[index%2]})
		decided.LateVotes = append(decided.LateVotes, &nerovav1.LateVote{Validator: index, Type: "prevote", IsMissing: index == 0, DelayMs: 150})
	}
	return response, nil
}

func TestBlockPageShowsTheTimelineOrWhyItHasNone(t *testing.T) {
	_, _, page := openSearchPage(t)
	page.SubmitText("#query", "7")
	page.WaitForText("#search-result", "No timeline: this node holds no timeline of height 7, only of heights 8 to")
	page.SubmitText("#query", "8")
	for _, expected := range []string{
		"Round 0 failed", "Skipped proposers\nvalidator 1 (" + longOperator, "Round 1 committed", "2,100.3 ms",
		"validator 0 (" + markup + "): no prevote", "prevote 150.0 ms late", "lists all 49 late voters",
	} {
		page.WaitForText("#search-result", expected)
	}
	require.Zero(t, page.CountElements("#search-result img"))
	for _, width := range []int{1440, 800, 320} {
		page.SetWidth(width)
		page.CheckLayout("timeline-fake")
	}
}
