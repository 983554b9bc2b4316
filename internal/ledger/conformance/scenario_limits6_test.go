package conformance

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// runRegionLimits leaves the validators as it finds them.
func runRegionLimits(s *scenario) {
	longestName := strings.Repeat("r", 63)
	s.addPropose(protocol.ResultInvalidValidatorSet, 0, newSetRegion(0, longestName+"r"))
	var regions []string
	var actions []protocol.Action
	for index := range protocol.MaxPreferredRegions {
		regions = append(regions, fmt.Sprint("region-", index))
		if index >= s.System.NextValidators.Len() {
			actions = append(actions, newAddValidator(derivePublicKey(index), 1))
		}
		actions = append(actions, newSetRegion(index, regions[index]))
	}
	s.addWithdraw(succeeded, 0, s.addPropose(succeeded, 0, append(actions, newPreference(regions...))...))
	s.commitBlock("a region name of 64 bytes, and eight preferred regions")

	for _, change := range []protocol.Action{newSetRegion(0, longestName), newPreference(longestName), newPreference(), newSetRegion(0, "")} {
		before := s.System.Regions
		s.enactAtGenesisPowers(change)
		s.commitBlock("only a region or the preference changes")
		s.commitBlock("that counts as a change of the membership")
		require.Equal(s.t, before.ChangeCount+1, s.System.Regions.ChangeCount)
		require.NotEqual(s.t, before.Current, s.System.Regions.Current)
	}
}

func runRecordLimits(s *scenario) {
	payer := DeriveAccountKey(recordPayer)
	for _, id := range []string{"9", "z", "Z9"} {
		s.addTransaction(succeeded, newIDCancel(id), payer)
	}
	s.addTransaction(protocol.ResultKeyCanceled, newIDTransfer("z9", 1), payer)
	longest := record.Migrate{PaidSeries: make([]protocol.Series, record.MaxListSize)}
	for index := range longest.PaidSeries {
		longest.PaidSeries[index] = protocol.Series{2, byte(index)}
	}
	s.addTransaction(succeeded, longest, payer)
	s.commitBlock("the last digit and letters that may start an ID, and the longest list")
	for _, id := range []string{"/", ":", "@", "[", "`", "{", " a", "a\x1f"} {
		s.requireMalformed("ID with a character just outside the permitted ranges", newIDCancel(id), payer)
	}
	s.requireMalformed("invalid ID with a valid reference", record.Payment{Operation: newTransfer(recordPayee, 0, 1), Details: record.Details{ID: "-", Reference: "R"}}, payer)

	createdMs := s.Header.TimeMs + 1000 - s.System.PaymentPolicy.GetRetentionMs()
	s.addTransaction(succeeded, newDatedTransfer("boundary", createdMs), payer)
	conflicting := newDatedTransfer("boundary", createdMs+1)
	conflicting.Reference = "R"
	s.addTransaction(protocol.ResultPaymentConflict, conflicting, payer)
	s.addPrune(succeeded, DeriveValidatorKey(0), "boundary")
	s.commitBlock("a record lasts through the last millisecond of its retention", setTime(s.Header.TimeMs+1000))
	require.NotZero(s.t, s.readRecord(recordPayer, "boundary"))
	s.addPrune(succeeded, DeriveValidatorKey(0), "boundary")
	s.commitBlock("a prune deletes it one millisecond later", setTime(s.Header.TimeMs+1))
	require.Zero(s.t, s.readRecord(recordPayer, "boundary"))
}

// runHoldLimits leaves the amounts of the balances as it finds them.
func runHoldLimits(s *scenario) {
	const maxDeadlineMs = 1<<48 - 1
	payer, payee := DeriveAccountKey(holdPayer), DeriveAccountKey(holdPayee)
	shortest, locked, latest := s.newReserve("shortest", 1), s.newReserve("longest-preimage", 1), s.newReserve("latest", 1)
	shortest.DurationMs, latest.DeadlineMs = hold.MinDurationMs, maxDeadlineMs
	preimage, reason := bytes.Repeat([]byte{1}, hold.MaxPreimageSize), strings.Repeat("r", 140)
	locked.HashLock = sha256.Sum256(preimage)
	held := s.addReserve(shortest)
	s.addTransaction(succeeded, hold.Reject{Hold: held, Reason: reason}, payee)
	s.addTransaction(succeeded, hold.Settle{Hold: s.addReserve(locked), Amount: locked.Amount, Preimage: preimage}, payee)
	s.addTransaction(succeeded, newReturn("of-longest-preimage", locked.ID, 1, 1), payee)
	s.addTransaction(protocol.ResultInvalidDeadline, latest, payer)
	latest.DeadlineMs, latest.Payee = 1, protocol.Address{}
	s.addTransaction(protocol.ResultInvalidDeadline, latest, payer)
	s.commitBlock("the shortest duration, the longest reason and preimage, the limits of a well-formed deadline, and a payee of zero")

	for _, latest.DeadlineMs = range []uint64{0, maxDeadlineMs + 1} {
		s.requireMalformed("deadline outside its range", latest, payer)
	}
	s.requireMalformed("hold of 0", s.newReserve("invalid", 0), payer)
	s.requireMalformed("return of 0", newReturn("invalid", locked.ID, 0, 1), payee)
	s.requireMalformed("reason of 141 bytes", hold.Reject{Hold: held, Reason: reason + "r"}, payee)
	lockedByEmpty := held
	lockedByEmpty.HashLock = sha256.Sum256(nil)
	s.requireMalformed("empty preimage", hold.Settle{Hold: lockedByEmpty, Amount: held.Amount}, payee)

	// Terms without a resolver and a hash lock end with their options.
	label := codec.Encode(shortest.Details)
	terms := bytes.TrimSuffix(codec.Encode(shortest), label)
	for _, options := range [][]byte{{4}, append([]byte{1}, make([]byte, len(protocol.Address{}))...), append([]byte{2}, make([]byte, protocol.HashSize)...)} {
		s.requireMalformed("undefined option, or a resolver or hash lock of zero", rawOperation{shortest.Format(), slices.Concat(terms[:len(terms)-1], options, label)}, payer)
	}
	for _, details := range []record.Details{{ID: held.ID, CreatedMs: 1}, {ID: held.ID, IsAccountExplicit: true}} {
		s.requireMalformed("label with a creation time or an explicit account", rawOperation{hold.Expire{}.Format(), slices.Concat(held.Payer[:], terms, codec.Encode(details))}, payer)
	}
}

// runSuspensionLimits uses a temporary validator with exactly half of the power, and leaves the block interval as it finds it.
func runSuspensionLimits(s *scenario) {
	const half, intervalMs = 10, 2000
	proposer, previousIntervalMs := derivePublicKey(1), s.System.Parameters.BlockIntervalMs
	s.addQuorumApprovals(s.addPropose(succeeded, 0,
		newAddValidator(derivePublicKey(half), s.System.NextValidators.TotalPower()), newUpdate(protocol.Parameters{BlockIntervalMs: intervalMs})))
	s.commitBlock("a validator with half of the power joins")
	addReport := func(reporterIndex int, height uint64) {
		s.addTransaction(succeeded, protocol.ProposerReport{Height: height, Proposer: proposer}, DeriveValidatorKey(reporterIndex))
	}
	oldestHeight := s.Header.Height - 3
	for offset := range uint64(5) {
		addReport(half, oldestHeight+offset)
	}
	addReport(0, oldestHeight)
	s.commitBlock("half of the power does not suspend, and a fifth report displaces its reporter's first")
	require.Len(s.t, s.System.Proposers.Reports, 5)

	computeDurationMs := func(level uint8) uint64 {
		return 16 * uint64(s.System.NextValidators.Len()) * intervalMs << (2 * min(level, 3))
	}
	suspendProposer := func(name string, expectedLevel uint8) election.Suspension {
		height := s.Header.Height + 1
		expected := election.Suspension{
			Proposer: proposer, Level: expectedLevel, StartHeight: height + 3, EndHeight: election.OpenEnd, EndMs: s.Header.TimeMs + computeDurationMs(expectedLevel),
		}
		addReport(half, height)
		addReport(0, height)
		s.commitBlock(name)
		require.Equal(s.t, expected, s.System.Proposers.Suspensions[len(s.System.Proposers.Suspensions)-1], name)
		return expected
	}
	previous := suspendProposer("a block interval above 1 s lengthens a suspension", 0)
	for _, step := range []struct {
		name          string
		earlyMs       uint64
		isHeightEarly bool
		expectedLevel uint8
	}{
		{name: "a suspension still counts 1 ms before it is deleted for its age", earlyMs: 1, expectedLevel: 1},
		{name: "it counts at any time before its end height", isHeightEarly: true, expectedLevel: 2},
		{name: "the highest level", earlyMs: 1, expectedLevel: 3},
		{name: "the level rises no further", earlyMs: 1, expectedLevel: 3},
		{name: "a suspension that is deleted for its age resets the level"},
	} {
		s.commitBlock("the time of the suspension ends", setTime(previous.EndMs))
		if !step.isHeightEarly {
			s.commitBlock("")
		}
		s.commitBlock("", setTime(previous.EndMs+computeDurationMs(previous.Level+1)-step.earlyMs))
		previous = suspendProposer(step.name, step.expectedLevel)
	}
	s.addApprove(succeeded, 0, s.addPropose(succeeded, half,
		protocol.RemoveValidator{PublicKey: derivePublicKey(half)}, newUpdate(protocol.Parameters{BlockIntervalMs: previousIntervalMs})))
	s.commitBlock("the temporary validator leaves")
}

// The vectors omit this limit, which takes 65 validators and 2,050 transactions to reach.
func TestStateKeepsTheLast1024ClosedProposals(t *testing.T) {
	chain, err := NewChain(release.NewRegistry(), 6, slices.Repeat([]uint64{1}, 65), 1)
	require.NoError(t, err)
	s := &scenario{Chain: chain, t: t}
	var ids []protocol.Hash
	for index := range protocol.MaxClosedProposals + 1 {
		validatorIndex := index / protocol.MaxClosedProposalsPerProposer
		ids = append(ids, s.addPropose(succeeded, validatorIndex, newAddAsset("DKK")))
		s.addWithdraw(succeeded, validatorIndex, ids[index])
	}
	s.commitBlock("")
	require.Len(t, s.System.ClosedProposals, 1024)
	require.Equal(t, ids[1], s.System.ClosedProposals[0].ID)
}
