package devnet

import (
	"time"

	"nerova.example/ledger/internal/nodeinfo"
)

// Restart describes a start of a validator during the trace. Durations run from
// the launch of the process, and are 0 if it did not get that far.
type Restart struct {
	AtMs      int64 `json:"at_ms"`
	WasKilled bool  `json:"was_killed"`
	// VotingAfterMs ends when the node has caught up and reports that it votes.
	VotingAfterMs int64 `json:"voting_after_ms"`
	// CommitAfterMs ends at its next commit, and so bounds the time to its first vote.
	CommitAfterMs int64 `json:"commit_after_ms"`

	launchTime   time.Time
	votingHeight uint64
}

// restartMeter has an element for each process of one validator.
type restartMeter []Restart

func (m *restartMeter) recordLaunch(launchTime time.Time, wasKilled bool) {
	*m = append(*m, Restart{launchTime: launchTime, WasKilled: wasKilled})
}

func (m *restartMeter) recordStatus(status nodeStatus) {
	last := &(*m)[len(*m)-1]
	switch elapsedMs := max(1, time.Since(last.launchTime).Milliseconds()); {
	case status.mode != nodeinfo.ModeVoting || !status.isCurrent:
	case last.VotingAfterMs == 0:
		last.VotingAfterMs, last.votingHeight = elapsedMs, status.height
	case last.CommitAfterMs == 0 && status.height > last.votingHeight:
		last.CommitAfterMs = elapsedMs
	}
}

func (m *restartMeter) listRestarts(startTime time.Time) (restarts []Restart) {
	for _, restart := range *m {
		if restart.AtMs = restart.launchTime.Sub(startTime).Milliseconds(); restart.AtMs >= 0 {
			restarts = append(restarts, restart)
		}
	}
	return restarts
}
