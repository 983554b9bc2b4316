package readiness

import (
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// maxNamedOperators bounds each list in the reason of a slip.
const maxNamedOperators = 10

// RecordCommit returns and remembers the result of FindSlip. An activation makes it forget the earlier slips.
func (s *Signaler) RecordCommit(parent, head *chain.Head, current, next *peers.View) *nodeinfo.Slip {
	slip := FindSlip(parent, head, current, next, s.slip)
	if slip != nil || s.slip != nil && s.slip.Version <= head.System.Version {
		s.slip = slip
	}
	return slip
}

// GetSlip returns the last postponement of the next version, or nil.
func (s *Signaler) GetSlip() *nodeinfo.Slip { return s.slip }

// FindSlip returns why head, the committed child of parent, did not confirm the upgrade that was due, or
// nil if there was none or it did. current is the set of head. previous is the last result that was not nil.
func FindSlip(parent, head *chain.Head, current, next *peers.View, previous *nodeinfo.Slip) *nodeinfo.Slip {
	due, isDue := parent.System.FindDueUpgrade(head.Header.Height)
	if !isDue || head.Header.NextVersion != head.Header.Version {
		return nil
	}
	slip := &nodeinfo.Slip{Version: due.Version, Height: head.Header.Height, Count: 1}
	if previous != nil && previous.Version == due.Version {
		slip.Count += previous.Count
	}
	slip.Cause, slip.Reason = explainSlip(parent, head, due, current, next)
	return slip
}

// explainSlip names missing power first, because only that needs an operator.
func explainSlip(parent, head *chain.Head, due protocol.VersionDigest, current, next *peers.View) (nodeinfo.SlipCause, string) {
	// A follower has sessions with only a few validators.
	isLiveAndReady := newLivenessTest(parent, current)
	for _, set := range [...]*peers.View{current, next} {
		if current.IsValidator() && !meetsThreshold(parent, set, isLiveAndReady) {
			return nodeinfo.SlipMissingPower, describeMissingPower(parent, due, set, isLiveAndReady)
		}
	}
	if head.Certificate.Round > 0 {
		return nodeinfo.SlipFailedRound, "round 0 failed, and a later round confirms no upgrade"
	}
	index := int(head.Header.ProposerIndex)
	if index >= current.Len() {
		return nodeinfo.SlipFailedRound, "the block has no proposer"
	}
	proposer := current.Validators().At(index)
	if parent.System.ClassifySignal(proposer.PublicKey, due) != rules.SignalReady || current.At(index).IsConnected() && !IsReady(parent, current.At(index)) {
		return nodeinfo.SlipProposerNotReady, fmt.Sprintf("its proposer, validator %d of %s, is not ready for version %d", index, proposer.Operator, due.Version)
	}
	return nodeinfo.SlipProposerDeclined, fmt.Sprintf("its proposer, validator %d of %s, saw too little power online and ready", index, proposer.Operator)
}

func describeMissingPower(parent *chain.Head, due protocol.VersionDigest, set *peers.View, isLiveAndReady func(*peers.Peer) bool) string {
	var offline, unready, silent []string
	var power uint64
	for index, validator := range set.Validators().Validators() {
		switch peer := set.At(index); {
		case isLiveAndReady(peer):
			power += validator.Power
		case !peer.IsConnected():
			offline = append(offline, validator.Operator)
		case !IsReady(parent, peer):
			unready = append(unready, validator.Operator)
		default:
			silent = append(silent, validator.Operator)
		}
	}
	parameters := parent.System.Parameters
	return fmt.Sprintf("power %d of %d was online and ready, and %d/%d is required", power, set.Validators().TotalPower(), parameters.ReadinessNumerator, parameters.ReadinessDenominator) +
		formatOperators("offline", offline) + formatOperators(fmt.Sprintf("without version %d", due.Version), unready) + formatOperators("not voting", silent)
}

func formatOperators(label string, operators []string) string {
	operators = slices.Compact(slices.Sorted(slices.Values(operators)))
	if len(operators) == 0 {
		return ""
	}
	if len(operators) > maxNamedOperators {
		operators = append(operators[:maxNamedOperators], fmt.Sprintf("and %d more", len(operators)-maxNamedOperators))
	}
	return fmt.Sprintf("; %s: %s", label, strings.Join(operators, ", "))
}
