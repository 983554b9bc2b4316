package nodeinfo

import (
	"time"

	"nerova.example/ledger/protocol"
)

// AttendanceWindow is the time that an Attendance covers at least, once the node has seen votes for that long.
const AttendanceWindow = 5 * time.Minute

// Attendance counts the recent heights at which this node saw votes, by what arrived from one validator in the deciding round.
type Attendance struct {
	OnTimeCount, LateCount, MissedCount uint32
	// LastVoteAt is on the process's clock, and 0 if it has seen no vote of the validator.
	LastVoteAt time.Duration
}

// CountHeights returns the sum of the counts.
func (a Attendance) CountHeights() uint32 { return a.OnTimeCount + a.LateCount + a.MissedCount }

// ComputeShares returns the fractions of the heights with a vote, and with a late one. Without a height, both are 0.
func (a Attendance) ComputeShares() (voted, late float64) {
	heightCount := float64(max(a.CountHeights(), 1))
	return float64(a.OnTimeCount+a.LateCount) / heightCount, float64(a.LateCount) / heightCount
}

// IsLate reports whether most of the validator's votes were late. Missed heights do not count, so an earlier outage makes nobody late.
func (a Attendance) IsLate() bool { return a.LateCount > a.OnTimeCount }

// SlipCause classifies why a due block did not confirm an upgrade.
type SlipCause string

// The values of SlipCause.
const (
	// SlipMissingPower means that less than the readiness threshold was online, voting and running the version.
	SlipMissingPower SlipCause = "missing_power"
	SlipFailedRound  SlipCause = "failed_round"
	// SlipProposerNotReady means that the proposer does not run the version.
	SlipProposerNotReady SlipCause = "proposer_not_ready"
	// SlipProposerDeclined means that a ready proposer did not confirm, for a cause that this node did not observe.
	SlipProposerDeclined SlipCause = "proposer_declined"
)

// Slip is the latest postponement of Version that this process has seen.
type Slip struct {
	Version protocol.Version `json:"version"`
	Height  uint64           `json:"height"`
	// Count includes the earlier postponements of Version.
	Count  int       `json:"count"`
	Cause  SlipCause `json:"cause"`
	Reason string    `json:"reason"`
}
