package devnet

import (
	"context"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/protocol"
)

const (
	firstVoteInterval = 50 * time.Millisecond
	firstVoteTimeout  = 2 * time.Minute
)

// Restart describes a start of a validator during the trace. Durations run from
// the launch of the process, and are 0 if it did not get that far.
type Restart struct {
	AtMs      int64 `json:"at_ms"`
	WasKilled bool  `json:"was_killed"`
	// VotingAfterMs ends when the node has caught up and reports that it votes.
	VotingAfterMs int64 `json:"voting_after_ms"`
	// FirstVoteAfterMs ends when it has also signed a precommit.
	FirstVoteAfterMs int64 `json:"first_vote_after_ms"`
	// FirstVoteCPUMs and FirstVoteMemoryBytes are what the process had used by then.
	FirstVoteCPUMs       int64  `json:"first_vote_cpu_ms"`
	FirstVoteMemoryBytes uint64 `json:"first_vote_memory_bytes"`
	// CommitAfterMs ends at its first commit after VotingAfterMs.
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

// readLastPrecommit returns the zero ballot if the signing record has none, or is being written.
func (v *validator) readLastPrecommit() protocol.Ballot {
	if record, err := signer.ReadRecord(vfs.OS, config.SignerDirectory(v.getSignerHome())); err == nil && record.Lock != nil {
		return record.Lock.Ballot
	}
	return protocol.Ballot{}
}

// watchFirstVote polls until watched is current and has signed a precommit after previous, or has ended.
func (v *validator) watchFirstVote(watched *process.Process, previous protocol.Ballot) {
	ctx, cancel := context.WithTimeout(context.Background(), firstVoteTimeout)
	defer cancel()
	periodic.RunTask(ctx, firstVoteInterval, func() {
		precommit := v.readLastPrecommit()
		hasVoted := precommit != previous && precommit != protocol.Ballot{}
		if hasVoted {
			v.pollStatus(ctx)
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if last := &v.restarts[len(v.restarts)-1]; v.process != watched {
			cancel()
		} else if hasVoted && last.VotingAfterMs > 0 {
			usage, _ := watched.ReadUsage() // It is zero where the system reports none.
			last.FirstVoteAfterMs = time.Since(last.launchTime).Milliseconds()
			last.FirstVoteCPUMs, last.FirstVoteMemoryBytes = int64(usage.CPUSeconds*1000), usage.PeakMemoryBytes
			cancel()
		}
	})
}

func (m *restartMeter) listRestarts(startTime time.Time) (restarts []Restart) {
	for _, restart := range *m {
		if restart.AtMs = restart.launchTime.Sub(startTime).Milliseconds(); restart.AtMs >= 0 {
			restarts = append(restarts, restart)
		}
	}
	return restarts
}
