package sim

import (
	"slices"
	"strings"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var (
	unsharedVotes    = behavior{name: "withhold_shared_bundle", replace: withholdBundles(wire.BundleShare)}
	undeliveredVotes = behavior{name: "withhold_delivered_bundle", replace: withholdBundles(wire.BundleDeliver)}
	censoredBundles  = behavior{name: "censor_bundle", replace: censorBundle}
	forgedBundles    = behavior{name: "forge_bundle", replace: forgeBundle}
	bundledConflicts = behavior{name: "submit_conflicting_votes", replace: submitConflictingVotes}
)

var collectorBehaviors = []behavior{unsharedVotes, undeliveredVotes, censoredBundles, forgedBundles, bundledConflicts}

// withheldOwnBundles fails the sender's own turns, which collectorBehaviors alone must never do.
var withheldOwnBundles = behavior{name: "withhold_own_bundle", replace: withholdOwnBundle}

func (o Options) getVoteMode() peers.VoteMode {
	switch {
	case o.ForcesCollectors:
		return peers.VoteModeAll
	case o.RelaysFirstRound:
		return peers.VoteModeFirstRound
	}
	return peers.VoteModeAutomatic
}

// addCollectors gives a random schedule a release with collectors, and sometimes faulty ones.
func (p *plan) addCollectors(r random) {
	if p.targetVersion < release.Number {
		p.genesisVersion, p.targetVersion, p.minRelease = release.Number-1, release.Number, drawElement(r, p.minRelease, release.Number)
	}
	if len(p.behaviors) > 0 || p.defect == defectNowhere && r.drawBool(30) {
		p.behaviors = append(p.behaviors, drawSubset(r, slices.Concat(collectorBehaviors, []behavior{withheldOwnBundles}), 30)...)
	}
}

// findRelayedBundle returns message if its sender acts as a collector. A proposer's own
// proposal intents and its announced prevote do not count, because without them its turn fails whatever the collectors do.
func findRelayedBundle(p *process, message wire.Message) (bundle wire.Bundle, isRelayed bool) {
	bundle, _ = message.(wire.Bundle)
	if votes := slices.Collect(bundle.AllVotes); p.simulation.options.ForcesCollectors && bundle.Stage == wire.BundleShare && len(votes) == 1 && votes[0].Type == protocol.VotePrevote {
		if index, _ := p.simulation.ledger.getValidators(bundle.Height).FindIndex(p.host.key.PublicKey()); index == int(votes[0].ValidatorIndex) {
			return bundle, false
		}
	}
	isProposalIntent := bundle.Stage == wire.BundleShare && len(bundle.Notices) == 1 && bundle.Notices[0].Statement.Type == wire.NoticeProposalIntent
	return bundle, bundle.Stage >= wire.BundleShare && !isProposalIntent
}

func withholdBundles(stage wire.BundleStage) func(*process, wire.Message, []protocol.PublicKey) bool {
	return func(p *process, message wire.Message, _ []protocol.PublicKey) bool {
		bundle, isRelayed := findRelayedBundle(p, message)
		return isRelayed && bundle.Stage == stage
	}
}

// withholdOwnBundle drops the sender's submitted statements and its proposal intents.
func withholdOwnBundle(p *process, message wire.Message, _ []protocol.PublicKey) bool {
	_, isBundle := message.(wire.Bundle)
	_, isRelayed := findRelayedBundle(p, message)
	return isBundle && !isRelayed
}

// censorBundle passes on only the statements of every other validator, and no certificate.
func censorBundle(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	bundle, isRelayed := findRelayedBundle(p, message)
	if !isRelayed {
		return false
	}
	bundle.Votes, bundle.Notices, bundle.Certificate = removeOddSigners(bundle.Votes), removeOddSigners(bundle.Notices), nil
	p.simulation.sendMessage(p, bundle, recipients)
	return true
}

func removeOddSigners[T codec.Encoder](groups []wire.Signed[T]) (remaining []wire.Signed[T]) {
	for _, group := range groups {
		group.Signatures = slices.DeleteFunc(slices.Clone(group.Signatures), func(entry protocol.CertificateSignature) bool { return entry.ValidatorIndex%2 == 1 })
		if len(group.Signatures) > 0 {
			remaining = append(remaining, group)
		}
	}
	return remaining
}

// forgeBundle claims that every validator has precommitted another block, has complained, or has acknowledged everyone.
// A subscriber also sends its true bundle.
func forgeBundle(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s := p.simulation
	bundle, isRelayed := findRelayedBundle(p, message)
	if len(bundle.Votes) == 0 {
		return false
	}
	ballot := bundle.Votes[0].Statement
	ballot.Type, ballot.BlockHash = protocol.VotePrecommit, protocol.Hash{1}
	signature, signatures := p.forgeVote(ballot).Signature, make([]protocol.CertificateSignature, len(s.hosts))
	for index := range signatures {
		signatures[index] = protocol.CertificateSignature{ValidatorIndex: uint16(index), Signature: signature}
	}
	if p.getAttackStream().drawBool(50) {
		bundle.Votes = []wire.Signed[protocol.Ballot]{{Statement: ballot, Signatures: signatures}}
	} else {
		notice := drawElement(p.getAttackStream(),
			wire.Notice{Type: wire.NoticeComplaint, Sequence: 1000, Height: bundle.Height, Round: ballot.Round},
			wire.Notice{Type: wire.NoticeAcknowledgement, Sequence: 1000, Acknowledged: strings.Repeat("\xff", len(s.hosts)/8+1)})
		bundle.Notices = []wire.Signed[wire.Notice]{{Statement: notice, Signatures: signatures}}
	}
	s.sendMessage(p, bundle, recipients)
	return isRelayed
}

// submitConflictingVotes gives each collector a vote for a different block.
func submitConflictingVotes(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	bundle, isBundle := message.(wire.Bundle)
	vote, hasVote := extractVote(message)
	if !isBundle || bundle.Stage != wire.BundleSubscribe || !hasVote || vote.Type == protocol.VoteTimeout {
		return false
	}
	for _, recipient := range recipients {
		p.simulation.sendMessage(p, bundle, []protocol.PublicKey{recipient})
		vote.BlockHash[0]++
		entry := protocol.CertificateSignature{ValidatorIndex: vote.ValidatorIndex, Signature: p.forgeVote(vote.Ballot).Signature}
		bundle.Votes = []wire.Signed[protocol.Ballot]{{Statement: vote.Ballot, Signatures: []protocol.CertificateSignature{entry}}}
	}
	return true
}
