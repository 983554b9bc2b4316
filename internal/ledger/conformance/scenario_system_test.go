package conformance

import (
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

func derivePublicKey(validatorIndex int) protocol.PublicKey {
	return DeriveValidatorKey(validatorIndex).PublicKey()
}

func newAddValidator(key protocol.PublicKey, power uint64) protocol.Action {
	return protocol.AddValidator{Validator: protocol.Validator{PublicKey: key, Power: power, Operator: "added"}}
}

func newAddAsset(code string) protocol.Action {
	return protocol.AddAsset{Asset: protocol.Asset{Code: code, Issuer: DeriveAddress(5)}}
}

func (s *scenario) addPropose(expected protocol.ResultCode, validatorIndex int, actions ...protocol.Action) protocol.Hash {
	return protocol.ComputeProposalID(s.addTransaction(expected, protocol.Propose{Actions: actions}, DeriveValidatorKey(validatorIndex)))
}

func (s *scenario) addApprove(expected protocol.ResultCode, validatorIndex int, id protocol.Hash) {
	s.addTransaction(expected, protocol.Approve{ProposalID: id}, DeriveValidatorKey(validatorIndex))
}

func (s *scenario) addWithdraw(expected protocol.ResultCode, validatorIndex int, id protocol.Hash) {
	s.addTransaction(expected, protocol.Withdraw{ProposalID: id}, DeriveValidatorKey(validatorIndex))
}

func (s *scenario) addSignal(expected protocol.ResultCode, validatorIndex int, counter uint64, versions ...protocol.VersionDigest) {
	s.addTransaction(expected, protocol.Signal{Counter: counter, Versions: versions}, DeriveValidatorKey(validatorIndex))
}

func runInvalidProposals(s *scenario) {
	var removeAll []protocol.Action
	for _, validator := range s.System.Validators.Validators() {
		removeAll = append(removeAll, protocol.RemoveValidator{PublicKey: validator.PublicKey})
	}
	before, twoThirds := s.System, s.System.Parameters
	twoThirds.ReadinessNumerator = 4
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, removeAll...)
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, newAddValidator(derivePublicKey(1), 1))
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, newAddValidator(protocol.PublicKey{1}, 1))
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, protocol.RemoveValidator{PublicKey: derivePublicKey(9)})
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, protocol.SetPower{PublicKey: derivePublicKey(1)})
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, protocol.SetPower{PublicKey: derivePublicKey(9), Power: 1})
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, protocol.RotateKey{OldKey: derivePublicKey(1), NewKey: derivePublicKey(2)})
	s.addPropose(protocol.ResultInvalidAsset, 0, newAddAsset("ASSET0"))
	s.addPropose(protocol.ResultInvalidAsset, 0, newAddAsset("eur"), protocol.SetParameters{Parameters: twoThirds})
	s.addPropose(protocol.ResultInvalidParameters, 0, protocol.SetParameters{Parameters: twoThirds})
	s.addPropose(protocol.ResultUnauthorized, 9, newAddAsset("EUR"))
	s.commitBlock("invalid proposals: empty set, duplicate, small-order and unknown keys, zero power, assets, threshold, signer")
	require.Same(s.t, before, s.System)
}

func runProposalLifecycle(s *scenario) {
	enacted := s.addPropose(protocol.ResultSucceeded, 0, newAddAsset("EUR"))
	conflicting := s.addPropose(protocol.ResultSucceeded, 0, newAddAsset("CHF"), newAddAsset("EUR"))
	withdrawn := s.addPropose(protocol.ResultSucceeded, 0, newAddAsset("USD"))
	expiring := s.addPropose(protocol.ResultSucceeded, 0, newAddAsset("JPY"))
	s.addPropose(protocol.ResultTooManyProposals, 0, newAddAsset("GBP"))
	s.addApprove(protocol.ResultSucceeded, 2, enacted)
	s.addWithdraw(protocol.ResultSucceeded, 2, enacted)
	s.addApprove(protocol.ResultSucceeded, 1, enacted)
	s.addApprove(protocol.ResultSucceeded, 1, enacted)
	s.addApprove(protocol.ResultSucceeded, 1, conflicting)
	s.commitBlock("exactly two thirds, a repeated approval and a withdrawn approval do not enact")
	require.Len(s.t, s.System.Assets, AssetCount)

	s.addApprove(protocol.ResultSucceeded, 3, enacted)
	s.addTransaction(protocol.ResultSucceeded, protocol.Mint(newTransfer(6, AssetCount, 8)), DeriveAccountKey(5))
	s.addApprove(protocol.ResultUnknownProposal, 4, enacted)
	s.addApprove(protocol.ResultInvalidAsset, 3, conflicting)
	s.addWithdraw(protocol.ResultSucceeded, 0, withdrawn)
	s.addWithdraw(protocol.ResultUnknownProposal, 0, withdrawn)
	s.commitBlock("enactment, a proposal that has become invalid, withdrawal by the proposer")
	require.Len(s.t, s.System.Assets, AssetCount+1)

	s.commitBlock("a proposal is open at its expiry", func(input *rules.Input) { input.TimeMs = s.System.Proposals[0].ExpiryMs })
	require.Len(s.t, s.System.Proposals, 1)
	s.addApprove(protocol.ResultUnknownProposal, 1, expiring)
	s.commitBlock("a proposal is closed after its expiry")
	require.Empty(s.t, s.readWords(protocol.ComputeProposalKey(expiring)))
}

// runValidatorChanges leaves validators 0, 1, 5, 4 and 6 with powers 5, 3, 1, 1 and 2.
func runValidatorChanges(s *scenario) {
	before, parameters := s.System.Validators.Hash(), s.System.Parameters
	parameters.BlockIntervalMs = 400
	s.addSignal(protocol.ResultSucceeded, 2, 1)
	s.addPropose(protocol.ResultSucceeded, 3, newAddAsset("USD"))
	remaining := s.addPropose(protocol.ResultSucceeded, 4, newAddAsset("USD"))
	s.addApprove(protocol.ResultSucceeded, 2, remaining)
	change := s.addPropose(protocol.ResultSucceeded, 0,
		protocol.RotateKey{OldKey: derivePublicKey(2), NewKey: derivePublicKey(5)},
		protocol.RemoveValidator{PublicKey: derivePublicKey(3)},
		protocol.SetPower{PublicKey: derivePublicKey(4), Power: 1},
		newAddValidator(derivePublicKey(6), 2),
		protocol.SetParameters{Parameters: parameters})
	s.addApprove(protocol.ResultSucceeded, 1, change)
	s.commitBlock("a proposal with every validator action")

	s.addApprove(protocol.ResultSucceeded, 4, change)
	s.addSignal(protocol.ResultUnauthorized, 2, 2)
	s.addSignal(protocol.ResultSucceeded, 5, 0)
	s.commitBlock("height h changes the set and discards what departed keys signed")
	after := s.System.NextValidators.Hash()
	require.Equal(s.t, parameters, s.System.Parameters)
	require.Equal(s.t, derivePublicKey(5), s.System.NextValidators.At(2).PublicKey)
	require.Empty(s.t, s.readWords(protocol.ComputeSignalKey(derivePublicKey(2))))
	require.Len(s.t, s.System.Proposals, 1)
	require.Equal(s.t, uint64(1), s.System.Proposals[0].ApprovedPower)

	s.requireValidatorHashes(before, before)
	s.commitBlock("height h+1 names the new set")
	s.requireValidatorHashes(before, after)
	s.commitBlock("height h+2 is certified by the new set")
	s.requireValidatorHashes(after, after)
}

func (s *scenario) requireValidatorHashes(expected, expectedNext protocol.Hash) {
	s.t.Helper()
	require.Equal(s.t, expected, s.Header.ValidatorsHash)
	require.Equal(s.t, expectedNext, s.Header.NextValidatorsHash)
}

func runSingleValidatorQuorum(s *scenario) {
	before := s.System.NextValidators.Hash()
	open := s.addPropose(protocol.ResultSucceeded, 0, newAddAsset("SEK"))
	increase := s.addPropose(protocol.ResultSucceeded, 0, protocol.SetPower{PublicKey: derivePublicKey(0), Power: protocol.MaxValidatorPower})
	s.addApprove(protocol.ResultSucceeded, 1, increase)
	s.addApprove(protocol.ResultSucceeded, 6, increase)
	s.addApprove(protocol.ResultSucceeded, 0, open)
	s.addApprove(protocol.ResultUnknownProposal, 0, open)
	s.addPropose(protocol.ResultSucceeded, 0, protocol.SetPower{PublicKey: derivePublicKey(0), Power: 5})
	s.commitBlock("a validator with a quorum of power enacts by a repeated approval, and by proposing")
	require.Equal(s.t, before, s.System.NextValidators.Hash())
}

func signalExactlyFiveSixths(s *scenario, target, following protocol.VersionDigest) {
	for _, validatorIndex := range []int{0, 1, 5} {
		s.addSignal(protocol.ResultSucceeded, validatorIndex, 1, target, following)
	}
	s.addSignal(protocol.ResultSucceeded, 6, 1, protocol.VersionDigest{Version: target.Version}, following)
	s.commitBlock("another digest does not count, and versions are not skipped")
	require.Zero(s.t, s.System.Schedule)

	s.addSignal(protocol.ResultSucceeded, 4, 1, target)
	s.commitBlock("exactly five sixths schedules")
}

// runActivation comes last, because its confirming block ends the version.
func runActivation(s *scenario) {
	target := protocol.VersionDigest{Version: s.System.Version + 1, Digest: protocol.Hash{1}}
	following := protocol.VersionDigest{Version: s.System.Version + 2, Digest: protocol.Hash{2}}
	confirmUpgrade := func(input *rules.Input) { input.NextVersion = target.Version }
	signalExactlyFiveSixths(s, target, following)
	require.Equal(s.t, rules.Schedule{Target: target, Height: s.Header.Height + ActivationDelay}, s.System.Schedule)
	s.requireInvalidBlock("early confirmation", confirmUpgrade)

	s.addSignal(protocol.ResultSucceeded, 4, 2)
	s.addSignal(protocol.ResultStaleSignal, 4, 2, target)
	s.commitBlock("a withdrawal cancels")
	require.Zero(s.t, s.System.Schedule)

	s.addSignal(protocol.ResultSucceeded, 4, 3, target)
	s.commitBlock("the delay restarts")
	s.addSignal(protocol.ResultSucceeded, 4, 4, target)
	s.commitBlock("a repeated signal keeps the schedule")
	s.commitBlock("a due block that does not confirm postpones")
	require.Equal(s.t, s.Header.Height+20, s.System.Schedule.Height)
	s.requireInvalidBlock("late confirmation", confirmUpgrade)
	for range 19 {
		s.commitBlock("")
	}

	s.requireInvalidBlock("confirmation of another version", func(input *rules.Input) { input.NextVersion = following.Version })
	s.addSignal(protocol.ResultSucceeded, 4, 5)
	s.commitBlock("confirmation despite a withdrawal in the same block schedules the following version", confirmUpgrade)
	require.Equal(s.t, target, protocol.VersionDigest{Version: s.System.Version, Digest: s.System.RulesDigest})
	require.Equal(s.t, rules.Schedule{Target: following, Height: s.Header.Height + ActivationDelay}, s.System.Schedule)
}
