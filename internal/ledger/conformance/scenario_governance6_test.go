package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// The genesis of runConversion counts heights at this interval.
const convertedIntervalMs = 400

// This validator of that genesis has a quorum, has scheduled version 7, and leaves in the second block.
const convertedValidator = 10

var convertedProposalID = protocol.Hash{6}

// prependVersion5 makes the genesis the block that confirms version 6, with every kind of value that counts heights.
// Validator 7 does not exist, so its suspensions and reports affect no later part.
func (c *Chain) prependVersion5(t *testing.T) {
	system, outsider := *c.System, derivePublicKey(7)
	system.Parameters.BlockIntervalMs, system.Parameters.ActivationDelay = convertedIntervalMs, 4
	ready := protocol.Validator{PublicKey: derivePublicKey(convertedValidator), Power: 100, Operator: "ready"}
	validators, err := protocol.NewValidatorSet(append(system.Validators.Validators(), ready))
	require.NoError(t, err)
	system.Validators, system.NextValidators = validators, validators
	system.Schedule = rules.Schedule{Target: protocol.VersionDigest{Version: 7}, Height: 1000}
	system.Signals = map[protocol.PublicKey]*protocol.Signal{ready.PublicKey: {Counter: 1, Versions: []protocol.VersionDigest{system.Schedule.Target}}}
	longest := system.Parameters
	longest.BlockIntervalMs, longest.ActivationDelay = 1001, 1<<32
	system.Proposals = []*protocol.Proposal{{
		ID: convertedProposalID, Proposer: derivePublicKey(2), ExpiryMs: c.Header.TimeMs + 60_000, Approvals: []protocol.PublicKey{derivePublicKey(2)}, ApprovedPower: 1,
		Actions: []protocol.Action{newUpdate(protocol.Parameters{ActivationDelay: 30}), newUpdate(protocol.Parameters{BlockIntervalMs: 5000})},
	}, {
		ID: protocol.Hash{7}, Proposer: derivePublicKey(1), ExpiryMs: c.Header.TimeMs + 60_000, Approvals: []protocol.PublicKey{derivePublicKey(1)}, ApprovedPower: 3,
		Actions: []protocol.Action{newUpdate(protocol.Parameters{ActivationDelay: 1000}), protocol.SetParameters{Parameters: longest}},
	}}
	system.Proposers = &election.Record{
		Suspensions: []election.Suspension{{Proposer: outsider, EndHeight: 4}, {Proposer: outsider, Level: 1, StartHeight: 2, EndHeight: 5}, {Proposer: outsider}},
		Reports:     []election.Report{{ProposerReport: protocol.ProposerReport{Proposer: outsider}, Reporter: outsider}},
	}
	c.State, c.Vectors.GenesisState = c.State.ApplyWrites(system.ListEntries()), nil
	for _, entry := range c.State {
		c.Vectors.GenesisState = append(c.Vectors.GenesisState, rules.EntryVector{Key: entry.Key, Value: entry.Value})
	}
	c.Header.Version, c.Header.StateRoot = 5, c.State.ComputeRoot()
	c.Header.ValidatorsHash, c.Header.NextValidatorsHash = validators.Hash(), validators.Hash()
	c.Vectors.GenesisHeader = codec.Encode(c.Header)
	c.System, err = rules.LoadSystem(c.Header.ComputeHash(), c.State)
	require.NoError(t, err)
}

func runConversion(s *scenario) {
	genesisMs := s.Header.TimeMs
	s.commitBlock("the first block converts heights to block time")
	require.EqualValues(s.t, ActivationDelay, s.System.Parameters.ActivationDelay)
	require.Equal(s.t, newUpdate(protocol.Parameters{ActivationDelay: 150}), s.System.Proposals[0].Actions[0])
	require.Equal(s.t, newUpdate(protocol.Parameters{ActivationDelay: 1001}), s.System.Proposals[1].Actions[0])
	require.EqualValues(s.t, uint64(1<<32), s.System.Proposals[1].Actions[1].(protocol.SetParameters).ActivationDelay)
	require.Equal(s.t, rules.Schedule{Target: protocol.VersionDigest{Version: 7}, TimeMs: genesisMs + 1000*convertedIntervalMs}, s.System.Schedule)
	record := s.System.Proposers
	require.Equal(s.t, genesisMs, record.Suspensions[2].EndMs)
	require.Equal(s.t, []uint64{4, genesisMs + 4*convertedIntervalMs}, []uint64{record.Suspensions[0].EndHeight, record.Suspensions[0].EndMs})
	require.Equal(s.t, []uint64{election.OpenEnd, genesisMs + 5*convertedIntervalMs}, []uint64{record.Suspensions[1].EndHeight, record.Suspensions[1].EndMs})
	require.Equal(s.t, genesisMs+63*convertedIntervalMs, record.Reports[0].ExpiryMs)

	s.addPropose(succeeded, convertedValidator, protocol.RemoveValidator{PublicKey: derivePublicKey(convertedValidator)})
	s.enactAtGenesisPowers(newUpdate(protocol.Parameters{BlockIntervalMs: 1000}))
	s.commitBlock("a new interval keeps the activation delay", setTime(genesisMs+5*convertedIntervalMs))
	require.EqualValues(s.t, ActivationDelay, s.System.Parameters.ActivationDelay)
	require.Equal(s.t, s.Header.Height+3, s.System.Proposers.Suspensions[1].EndHeight)
	s.commitBlock("the converted proposal expires", setTime(genesisMs+60_001))
	s.requireOutcome(convertedProposalID, protocol.ProposalExpired, succeeded)
}

// enactAtGenesisPowers needs validators 0, 1 and 4 to be a quorum of which each is needed.
func (s *scenario) enactAtGenesisPowers(actions ...protocol.Action) protocol.Hash {
	id := s.addPropose(succeeded, 0, actions...)
	s.addApprove(succeeded, 1, id)
	s.addApprove(succeeded, 4, id)
	return id
}

func (s *scenario) requireOutcome(id protocol.Hash, outcome protocol.ProposalOutcome, code protocol.ResultCode) {
	s.t.Helper()
	for _, closed := range s.System.ClosedProposals {
		if closed.ID == id {
			require.Equal(s.t, protocol.ClosedProposal{ID: id, Proposer: closed.Proposer, Height: s.Header.Height, Outcome: outcome, Code: code}, closed)
			return
		}
	}
	s.t.Fatalf("proposal %s is not among the closed ones", id)
}

func newSetRegion(validatorIndex int, region string) protocol.Action {
	return protocol.SetRegion{PublicKey: derivePublicKey(validatorIndex), Region: region}
}

func newPreference(regions ...string) protocol.Action {
	return protocol.SetPreferredRegions{Regions: regions}
}

// runRegions leaves the validators as it finds them.
func runRegions(s *scenario) {
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, newSetRegion(9, "east"))
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, newSetRegion(0, "East"))
	s.addPropose(protocol.ResultInvalidParameters, 0, newSetRegion(0, "east"), newPreference("west"))
	s.addPropose(protocol.ResultInvalidParameters, 0, newSetRegion(0, "east"), newPreference("east", "east"))
	s.addPropose(protocol.ResultInvalidParameters, 0, newSetRegion(0, "east"), newPreference(""))
	s.commitBlock("invalid regions: unknown key, name; preference without a validator, repeated, empty")
	s.requireMalformed("nine preferred regions", protocol.Propose{Actions: []protocol.Action{newPreference(make([]string, 9)...)}}, DeriveValidatorKey(0))

	requireRegions := func(name string, expected protocol.Regions) {
		before := s.System.GetMembership()
		s.commitBlock(name)
		next := s.System.GetNextMembership()
		require.Equal(s.t, before, s.System.GetMembership())
		require.Equal(s.t, election.Membership{Validators: s.System.NextValidators, Regions: expected, ChangeCount: before.ChangeCount + 1}, next)
		s.commitBlock("the regions take effect with the set")
		require.Equal(s.t, []election.Membership{next, next}, []election.Membership{s.System.GetMembership(), s.System.GetNextMembership()})
	}
	s.enactAtGenesisPowers(newPreference("north", "east"), newSetRegion(0, "east"), newSetRegion(2, "west"),
		newAddValidator(derivePublicKey(7), 1), newAddValidator(derivePublicKey(8), 1), newSetRegion(7, "north"), newSetRegion(8, "south"))
	requireRegions("regions of present and joining validators",
		protocol.Regions{Names: []string{"east", "", "west", "", "", "north", "south"}, Preferred: []string{"north", "east"}})

	s.enactAtGenesisPowers(protocol.RemoveValidator{PublicKey: derivePublicKey(7)}, protocol.RotateKey{OldKey: derivePublicKey(8), NewKey: derivePublicKey(7)})
	requireRegions("a rotation keeps the region, and a preferred region may lose its last validator",
		protocol.Regions{Names: []string{"east", "", "west", "", "", "south"}, Preferred: []string{"north", "east"}})

	s.enactAtGenesisPowers(protocol.RemoveValidator{PublicKey: derivePublicKey(7)}, newSetRegion(0, ""), newSetRegion(2, ""), newPreference())
	requireRegions("no region remains", protocol.Regions{})
}

// runClosedProposals leaves the validators and the parameters as it finds them.
func runClosedProposals(s *scenario) {
	name, whole := s.System.Parameters.NetworkName, s.System.Parameters
	whole.NetworkName = "whole"
	joined := s.enactAtGenesisPowers(newAddValidator(derivePublicKey(7), 1))
	orphaned := s.addPropose(succeeded, 7, newAddAsset("DKK"))
	failing := s.addPropose(succeeded, 0, protocol.SetPower{PublicKey: derivePublicKey(7), Power: 2})
	outdated := s.addPropose(succeeded, 1, protocol.SetParameters{Parameters: whole})
	withdrawn := s.addPropose(succeeded, 1, newAddAsset("DKK"))
	s.addWithdraw(succeeded, 1, withdrawn)
	s.enactAtGenesisPowers(protocol.RemoveValidator{PublicKey: derivePublicKey(7)}, newUpdate(protocol.Parameters{NetworkName: "interim"}))
	s.addApprove(succeeded, 1, failing)
	s.addApprove(protocol.ResultInvalidValidatorSet, 4, failing)
	s.enactAtGenesisPowers(newUpdate(protocol.Parameters{NetworkName: name}))
	s.commitBlock("every way in which a transaction closes a proposal")
	s.requireOutcome(joined, protocol.ProposalEnacted, succeeded)
	s.requireOutcome(orphaned, protocol.ProposalProposerLeft, succeeded)
	s.requireOutcome(failing, protocol.ProposalFailed, protocol.ResultInvalidValidatorSet)
	s.requireOutcome(outdated, protocol.ProposalOutdated, succeeded)
	s.requireOutcome(withdrawn, protocol.ProposalWithdrawn, succeeded)

	earlier := s.System.ClosedProposals
	var ids []protocol.Hash
	for range protocol.MaxClosedProposalsPerProposer + 1 {
		ids = append(ids, s.addPropose(succeeded, 3, newAddAsset("DKK")))
		s.addWithdraw(succeeded, 3, ids[len(ids)-1])
	}
	s.commitBlock("a proposer displaces only its own closed proposals")
	require.Len(s.t, s.System.ClosedProposals, len(earlier)+protocol.MaxClosedProposalsPerProposer)
	require.Equal(s.t, earlier, s.System.ClosedProposals[:len(earlier)])
	require.Equal(s.t, ids[1], s.System.ClosedProposals[len(earlier)].ID)
}

func runTimedRescheduling(s *scenario) {
	const temporary = 7
	target := protocol.VersionDigest{Version: s.System.Version + 1, Digest: protocol.Hash{3}}
	s.addQuorumApprovals(s.addPropose(succeeded, 0, newAddValidator(derivePublicKey(temporary), 100), newUpdate(protocol.Parameters{ActivationDelay: 1000})))
	s.addSignal(succeeded, temporary, 1, target)
	s.commitBlock("an upgrade is scheduled far ahead")
	expected := rules.Schedule{Target: target, TimeMs: s.Header.TimeMs + 1_000_000}

	s.addPropose(succeeded, temporary, newUpdate(protocol.Parameters{ActivationDelay: 1000, BlockIntervalMs: 400}))
	s.commitBlock("an unchanged activation delay keeps the schedule")
	require.Equal(s.t, expected, s.System.Schedule)

	notBeforeMs := s.Header.TimeMs + 50_000
	s.addPropose(protocol.ResultInvalidParameters, temporary, protocol.SetActivationTime{Version: target.Version + 1, NotBeforeMs: notBeforeMs})
	s.addPropose(succeeded, temporary, newUpdate(protocol.Parameters{ActivationDelay: ActivationDelay}), protocol.SetActivationTime{Version: target.Version, NotBeforeMs: notBeforeMs})
	s.commitBlock("a changed activation delay reschedules")
	expected.TimeMs = s.Header.TimeMs + 1000*ActivationDelay
	s.commitBlock("the upgrade is not due before the time that governance set", setTime(notBeforeMs-1))
	require.Equal(s.t, expected, s.System.Schedule)
	s.requireInvalidBlock("confirmation before that time", func(input *rules.Input) { input.NextVersion = target.Version })
	s.commitBlock("that time is reached", setTime(notBeforeMs))
	require.Equal(s.t, s.Header.Height+1, s.System.Schedule.Height)

	s.addPropose(succeeded, temporary, protocol.SetActivationTime{Version: target.Version}, protocol.RemoveValidator{PublicKey: derivePublicKey(temporary)})
	s.commitBlock("the time is deleted, and the ready validator leaves")
	require.Zero(s.t, s.System.Schedule)
	require.Empty(s.t, s.readWords(protocol.ComputeSystemKey(protocol.KeyActivationTime)))
}

func runTimedProposerReports(s *scenario) {
	validators, before := s.System.NextValidators, s.System.Proposers
	report := protocol.ProposerReport{Height: s.Header.Height, Proposer: validators.At(validators.Len() - 1).PublicKey}
	s.addTransaction(protocol.ResultUnauthorized, report, DeriveAccountKey(0))
	s.addTransaction(succeeded, protocol.ProposerReport{Height: s.Header.Height + 2, Proposer: report.Proposer}, s.findValidatorKey(0))
	s.addTransaction(succeeded, protocol.ProposerReport{Height: report.Height}, s.findValidatorKey(0))
	s.commitBlock("reports by or about an outsider, and of a later height")
	require.Same(s.t, before, s.System.Proposers)

	// Validators 0 and 1 have over half of the power, and validators 1 and 2 do not.
	reportLate := func(name string, delayMs uint64, reporterIndex int) {
		report.Height = s.Header.Height
		startMs := s.Header.TimeMs
		s.addTransaction(succeeded, report, s.findValidatorKey(0))
		s.addTransaction(succeeded, report, s.findValidatorKey(0))
		s.commitBlock("a report and its repetition", setTime(startMs+delayMs))
		s.addTransaction(succeeded, report, s.findValidatorKey(reporterIndex))
		s.commitBlock(name)
	}
	reportLate("a second report after the window", 64_001, 1)
	require.Len(s.t, s.System.Proposers.Reports, 1)
	for level, expectedTurns := range []int{16, 64} {
		decidingParentMs := s.Header.TimeMs + 64_000
		reportLate("a second report at the end of the window", 64_000, 1)
		suspension := s.System.Proposers.Suspensions[level]
		require.Equal(s.t, election.Suspension{
			Proposer: report.Proposer, Level: uint8(level), StartHeight: s.Header.Height + 3,
			EndHeight: election.OpenEnd, EndMs: decidingParentMs + uint64(1000*expectedTurns*validators.Len()),
		}, suspension)
		s.addTransaction(succeeded, report, s.findValidatorKey(2))
		s.commitBlock("a report of a turn before the suspension")
		s.commitBlock("the suspension lasts", setTime(suspension.EndMs-1))
		require.Equal(s.t, suspension, s.System.Proposers.Suspensions[level])
		require.Empty(s.t, s.System.Proposers.Reports)
		s.commitBlock("the time of the suspension ends", setTime(suspension.EndMs))
		require.Equal(s.t, s.Header.Height+3, s.System.Proposers.Suspensions[level].EndHeight)
	}
}

func runTimedActivation(s *scenario) {
	target := protocol.VersionDigest{Version: s.System.Version + 1, Digest: protocol.Hash{1}}
	following := protocol.VersionDigest{Version: s.System.Version + 2, Digest: protocol.Hash{2}}
	confirmUpgrade := func(input *rules.Input) { input.NextVersion = target.Version }
	requireDueAfter := func(delayMs uint64) {
		expected := rules.Schedule{Target: target, TimeMs: s.Header.TimeMs + delayMs}
		require.Equal(s.t, expected, s.System.Schedule)
		s.addSignal(succeeded, 4, s.Header.Height, target)
		s.commitBlock("a repeated signal keeps the schedule", setTime(expected.TimeMs-1))
		require.Equal(s.t, expected, s.System.Schedule)
		s.requireInvalidBlock("early confirmation", confirmUpgrade)
		s.commitBlock("the scheduled time makes the next block due", setTime(expected.TimeMs))
		require.Equal(s.t, s.Header.Height+1, s.System.Schedule.Height)
	}
	signalExactlyFiveSixths(s, target, following)
	s.addSignal(succeeded, 4, 2)
	s.addSignal(protocol.ResultStaleSignal, 4, 2, target)
	s.commitBlock("a withdrawal cancels")
	require.Zero(s.t, s.System.Schedule)

	s.addSignal(succeeded, 4, 3, target)
	s.addQuorumApprovals(s.addPropose(succeeded, 0, protocol.SetActivationTime{Version: target.Version, NotBeforeMs: s.Header.TimeMs}))
	s.commitBlock("the delay restarts, and an earlier time from governance does not shorten it")
	requireDueAfter(1000 * ActivationDelay)
	s.commitBlock("a due block that does not confirm postpones")
	requireDueAfter(20_000)

	s.requireInvalidBlock("confirmation of another version", func(input *rules.Input) { input.NextVersion = following.Version })
	s.addSignal(succeeded, 4, s.Header.Height)
	s.commitBlock("confirmation despite a withdrawal in the same block schedules the following version", confirmUpgrade)
	require.Equal(s.t, target, protocol.VersionDigest{Version: s.System.Version, Digest: s.System.RulesDigest})
	require.Equal(s.t, rules.Schedule{Target: following, TimeMs: s.Header.TimeMs + 1000*ActivationDelay}, s.System.Schedule)
	require.Zero(s.t, s.System.NotBeforeMs)
}

// runLowSpaceSignals uses temporary validators, so that it leaves no signal. With them, a third of the power is 104.
func runLowSpaceSignals(s *scenario) {
	requirePause := func(name string, expected bool) {
		s.commitBlock(name)
		isPaused, isKnown := s.System.FindSpacePause()
		require.Equal(s.t, []bool{expected, true}, []bool{isPaused, isKnown}, name)
	}
	s.addQuorumApprovals(s.addPropose(succeeded, 0,
		newAddValidator(derivePublicKey(7), 104), newAddValidator(derivePublicKey(8), 1), newAddValidator(derivePublicKey(9), 195)))
	s.addTransaction(succeeded, protocol.Signal{Counter: 1, IsSpaceLow: true}, DeriveValidatorKey(7))
	requirePause("exactly a third of the power is low on space", false)
	s.addTransaction(succeeded, protocol.Signal{Counter: 1, IsSpaceLow: true}, DeriveValidatorKey(8))
	s.addTransaction(protocol.ResultStaleSignal, protocol.Signal{Counter: 1}, DeriveValidatorKey(8))
	requirePause("more than a third is low on space", true)
	s.addSignal(succeeded, 8, 2)
	requirePause("a signal of format version 1 clears the flag", false)

	key := DeriveValidatorKey(7)
	body := s.NewBody(protocol.Signal{Counter: 2}, key)
	body.Format.Version = 6
	s.requireRefusal("signal of format version 6 without the flag", protocol.RefusalMalformed, body, key)
	body.Payload = append(body.Payload, 0)
	s.requireRefusal("signal with the flag 0", protocol.RefusalMalformed, body, key)
	body = s.NewBody(protocol.Signal{Counter: 2, IsSpaceLow: true}, key)
	body.Format.Version = 1
	s.requireRefusal("signal of format version 1 with the flag", protocol.RefusalMalformed, body, key)

	s.addApprove(succeeded, 9, s.addPropose(succeeded, 7, protocol.RemoveValidator{PublicKey: derivePublicKey(7)},
		protocol.RemoveValidator{PublicKey: derivePublicKey(8)}, protocol.RemoveValidator{PublicKey: derivePublicKey(9)}))
	requirePause("the temporary validators leave", false)
}
