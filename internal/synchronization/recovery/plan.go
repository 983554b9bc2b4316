package recovery

import "time"

const (
	// unusableOfferTimeout is how long a node with an alternative tries offers that yield no snapshot.
	unusableOfferTimeout = time.Minute
	// rebuildDelay lets nodes that may run on their damaged states first try to repair each other, and
	// the sources of an interrupted download return. Both are cheaper than a rebuild.
	rebuildDelay = 30 * time.Second
	// minDamagedResumeDelay and up to as much again precede a start on a damaged state.
	minDamagedResumeDelay = 10 * time.Second
)

// Action is the next step of a node that has requested a snapshot.
type Action uint8

// The actions.
const (
	// AwaitSnapshot selects one of the offers, or queries the peers again.
	AwaitSnapshot Action = iota
	// VerifyState reads the whole local state.
	VerifyState
	// StartRebuild executes the block log into a second state, in the background.
	StartRebuild
	// Resume ends the request. The node replays its blocks on the rebuilt state, or else on its own.
	Resume
)

// Offers summarizes one query of the peers.
type Offers struct {
	// Elapsed is the time since the node began to look for a snapshot, or lost its sources.
	Elapsed time.Duration
	// Count peers offer a state.
	Count int
	// AwaitsPeers means that further peers may still answer.
	AwaitsPeers bool
	// AreValidatorsRecovering means that peers have refused, and that no block can commit before one of the validators has a state again.
	AreValidatorsRecovering bool
}

// Progress is the state of a step that can fail and be repeated.
type Progress uint8

// The states of a step.
const (
	// Due means that the step can start.
	Due Progress = iota
	// Unavailable means that it has just failed, or lacks its input.
	Unavailable
	Running
	Succeeded
)

// Local holds the facts about the node itself.
type Local struct {
	Condition Condition
	// HasManifest means that the state store opens. HasFailedToStart means that a start needs a damaged part of it.
	HasManifest, HasFailedToStart bool
	Verification, Rebuild         Progress
	// DownloadedSize is the size in bytes of an Overwritten state, and otherwise zero.
	DownloadedSize int64
	// Jitter is from 0 to 1, and differs between nodes. It lets one of them resume first, whose offer then keeps the others waiting.
	Jitter float64
}

// Plan returns the next action. It prefers a snapshot, then the local state, and then a rebuild.
func Plan(local Local, offers Offers) Action {
	hasUsableOffer := offers.Count > 0 && offers.Elapsed <= unusableOfferTimeout
	if offers.AwaitsPeers || hasUsableOffer || local.Condition == Detached {
		return AwaitSnapshot
	}
	isSuspect := local.Condition == Suspect
	isUnusable := isSuspect && (!local.HasManifest || local.HasFailedToStart)
	switch {
	// The peers may be in a repair too, and waiting for this node's state.
	case local.Condition == Intact, local.Rebuild == Succeeded, isSuspect && local.Verification == Succeeded:
		return Resume
	case isSuspect && local.Verification == Due:
		return VerifyState
	case local.Rebuild == Due && (isUnusable || offers.Elapsed > computeRebuildDelay(local)):
		return StartRebuild
	case isSuspect && shouldResumeDamaged(local, offers):
		return Resume
	}
	return AwaitSnapshot
}

// computeRebuildDelay adds the time that downloading local.DownloadedSize again would take. The rebuilt state replaces
// the partial download, and a new node rebuilds within seconds, so a short outage would otherwise discard hours of progress.
func computeRebuildDelay(local Local) time.Duration {
	return rebuildDelay + time.Duration(float64(local.DownloadedSize)/snapshotBytesPerSecond*float64(time.Second))
}

// shouldResumeDamaged reports whether to start on a state that does not verify. Nodes with different
// damage hold the whole state together, but only a running node offers its part.
func shouldResumeDamaged(local Local, offers Offers) bool {
	// The start would fail again, and end the rebuild.
	if !local.HasManifest || local.HasFailedToStart && local.Rebuild == Running {
		return false
	}
	delay := time.Duration((1 + local.Jitter) * float64(minDamagedResumeDelay))
	return offers.Count == 0 && offers.AreValidatorsRecovering && offers.Elapsed > delay
}
