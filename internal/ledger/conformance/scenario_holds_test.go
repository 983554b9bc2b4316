package conformance

import (
	"crypto/sha256"
	"math"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// No other part uses these accounts. They have no opening balance.
const holdPayer, holdPayee, holdResolver, holdOutsider = 70, 71, 72, 73

const holdDurationMs = 10_000

var holdPreimage = []byte("the preimage of a hash lock")

func (s *scenario) newReserve(id string, amount uint64) hold.Reserve {
	return hold.Reserve{
		Terms:   hold.Terms{DeadlineMs: s.Header.TimeMs + holdDurationMs, DurationMs: holdDurationMs, Payee: DeriveAddress(holdPayee), Amount: protocol.NewAmount(amount)},
		Details: record.Details{ID: id},
	}
}

// addReserve expects a success.
func (s *scenario) addReserve(operation hold.Reserve) hold.Hold {
	s.addTransaction(succeeded, operation, DeriveAccountKey(holdPayer))
	return operation.BuildHold(DeriveAddress(holdPayer))
}

func newSettle(held hold.Hold, amount uint64) hold.Settle {
	settle := hold.Settle{Hold: held, Amount: protocol.NewAmount(amount)}
	if held.HasHashLock() {
		settle.Preimage = holdPreimage
	}
	return settle
}

func (s *scenario) requireHoldBalances(available, held, payee uint64) {
	s.t.Helper()
	s.requireBalance(holdPayer, 0, available)
	s.requireBalance(holdPayee, 0, payee)
	require.Equal(s.t, []protocol.Amount{protocol.NewAmount(held)}, s.readWords(protocol.FindHeldKey(protocol.ComputeBalanceKey(DeriveAddress(holdPayer), 0))))
}

// addOutcomes tries every outcome of held, and a repetition of its reservation.
func (s *scenario) addOutcomes(expected protocol.ResultCode, held hold.Hold) {
	s.addTransaction(expected, newSettle(held, 1), DeriveAccountKey(holdPayee))
	s.addTransaction(expected, hold.Reject{Hold: held}, DeriveAccountKey(holdPayee))
	s.addTransaction(expected, hold.Expire{Hold: held}, DeriveAccountKey(holdOutsider))
	s.addTransaction(expected, hold.Reserve{Terms: held.Terms, Details: held.BuildDetails()}, DeriveAccountKey(holdPayer))
}

func runHolds(s *scenario) {
	payer, payee, outsider := DeriveAccountKey(holdPayer), DeriveAccountKey(holdPayee), DeriveAccountKey(holdOutsider)
	// Later parts need the supply of the genesis, so runDatedHolds burns these funds.
	for _, accountIndex := range []int{holdPayer, holdPayee} {
		s.addTransaction(succeeded, protocol.Mint(newTransfer(accountIndex, 0, OpeningBalance)), DeriveAccountKey(0))
	}
	s.addTransaction(protocol.ResultNotMigrated, s.newReserve("whole", 100), payer)
	s.addTransaction(succeeded, record.Migrate{}, payer)
	s.addTransaction(succeeded, newIDCancel("canceled"), payer)
	s.addTransaction(protocol.ResultKeyCanceled, s.newReserve("canceled", 1), payer)
	s.addTransaction(protocol.ResultInsufficientFunds, s.newReserve("whole", OpeningBalance+1), payer)
	described := s.newReserve("Part", 200)
	described.Reference, described.MessageDigest = "R", protocol.Hash{1}
	whole, part, rejected, expired := s.addReserve(s.newReserve("whole", 100)), s.addReserve(described), s.addReserve(s.newReserve("rejected", 300)), s.addReserve(s.newReserve("expired", 400))
	s.addTransaction(protocol.ResultInsufficientFunds, newTransfer(holdPayee, 0, 1), payer)
	s.commitBlock("reserved funds cannot be spent")
	s.requireHoldBalances(0, 1000, OpeningBalance)

	s.addTransaction(protocol.ResultHoldReserved, s.newReserve("whole", 100), payer)
	longer := s.newReserve("whole", 100)
	longer.DurationMs++
	for _, operation := range []protocol.Operation{longer, s.newReserve("WHOLE", 100), s.newReserve("whole", 99), record.Payment{Operation: newTransfer(holdPayee, 0, 100), Details: longer.Details}} {
		s.addTransaction(protocol.ResultPaymentConflict, operation, payer)
	}
	s.addTransaction(protocol.ResultKeyConsumed, newIDCancel("whole"), payer)
	s.addTransaction(protocol.ResultKeyConsumed, newEarlierTransfer(record.DeriveKey("whole")), payer)
	s.addTransaction(protocol.ResultHoldNotDue, hold.Expire{Hold: whole}, payer)
	s.addTransaction(protocol.ResultUnauthorized, delegateOperation(holdPayee, hold.Reject{Hold: whole}), payer)
	for _, change := range []func(*hold.Hold){
		func(h *hold.Hold) { h.ID = "absent" }, func(h *hold.Hold) { h.ID = "canceled" }, func(h *hold.Hold) { h.ID = "Whole" }, func(h *hold.Hold) { h.Asset = 1 },
		func(h *hold.Hold) { h.Amount = protocol.NewAmount(1000) }, func(h *hold.Hold) { h.DeadlineMs++ }, func(h *hold.Hold) { h.Reference = "R" },
	} {
		other := whole
		change(&other)
		s.addTransaction(protocol.ResultUnknownHold, newSettle(other, 1), payee)
	}
	s.commitBlock("a repetition ignores the deadline; the payer cannot withdraw a hold; a resolution must state it exactly")

	s.addTransaction(succeeded, newSettle(whole, 100), payee)
	s.addTransaction(succeeded, newSettle(part, 50), payee)
	s.addTransaction(succeeded, hold.Reject{Hold: rejected, Reason: "AC04"}, payee)
	s.addTransaction(protocol.ResultHoldNotDue, hold.Expire{Hold: expired}, outsider)
	s.addOutcomes(protocol.ResultHoldSettled, part)
	s.commitBlock("a hold ends once, up to and including its deadline", setTime(whole.DeadlineMs))
	s.requireHoldBalances(450, 400, OpeningBalance+150)
	require.Equal(s.t, protocol.NewAmount(150), s.readBalance(holdPayer, 0)[1])
	require.Equal(s.t, protocol.NewAmount(50), s.readRecord(holdPayer, "part").SettledAmount)
	require.Equal(s.t, "AC04", s.readRecord(holdPayer, "rejected").Reason)

	s.addTransaction(protocol.ResultHoldExpired, newSettle(expired, 400), payee)
	s.addTransaction(protocol.ResultHoldExpired, hold.Reject{Hold: expired}, payee)
	s.addTransaction(protocol.ResultHoldExpired, s.newReserve("expired", 400), payer)
	s.addTransaction(succeeded, hold.Expire{Hold: expired}, outsider)
	s.addOutcomes(protocol.ResultHoldExpired, expired)
	s.addOutcomes(protocol.ResultHoldSettled, whole)
	s.addOutcomes(protocol.ResultHoldRejected, rejected)
	s.commitBlock("the block time decides, even before the expiry executes", setTime(whole.DeadlineMs+1))
	s.requireHoldBalances(850, 0, OpeningBalance+150)
	entry := hold.DeadlineEntry{DeadlineMs: expired.DeadlineMs, Payer: expired.Payer, Series: record.DeriveKey("expired").Series}
	require.Empty(s.t, s.readWords(entry.ComputeKey()))

	timeMs, limits := s.Header.TimeMs+1000, s.newReserve("limits", 1)
	for _, limits.DeadlineMs = range []uint64{timeMs - 1, timeMs + holdDurationMs + hold.MaxDeadlineLeadMs + 1} {
		s.addTransaction(protocol.ResultInvalidDeadline, limits, payer)
	}
	limits.DeadlineMs--
	s.addTransaction(succeeded, hold.Reject{Hold: s.addReserve(limits)}, payee)
	limits.ID, limits.DeadlineMs, limits.Asset = "earliest", timeMs, AssetCount
	s.addTransaction(protocol.ResultUnknownAsset, limits, payer)
	limits.Asset = 0
	s.addTransaction(succeeded, hold.Reject{Hold: s.addReserve(limits)}, payee)
	s.commitBlock("both limits of a deadline", setTime(timeMs))
}

func runHoldAuthority(s *scenario) {
	payer, payee, resolver, outsider := DeriveAccountKey(holdPayer), DeriveAccountKey(holdPayee), DeriveAccountKey(holdResolver), DeriveAccountKey(holdOutsider)
	reserve := func(id string, resolverAddress protocol.Address, lock protocol.Hash) hold.Hold {
		operation := s.newReserve(id, 10)
		operation.Resolver, operation.HashLock = resolverAddress, lock
		return s.addReserve(operation)
	}
	lock, resolverAddress := protocol.Hash(sha256.Sum256(holdPreimage)), DeriveAddress(holdResolver)
	resolved, locked := reserve("resolved", resolverAddress, protocol.Hash{}), reserve("locked", resolverAddress, lock)
	s.addTransaction(succeeded, hold.Reject{Hold: reserve("by-resolver", resolverAddress, protocol.Hash{})}, resolver)
	s.addTransaction(succeeded, hold.Reject{Hold: reserve("by-payee", resolverAddress, protocol.Hash{})}, payee)
	s.addTransaction(succeeded, hold.Reject{Hold: reserve("locked-rejected", protocol.Address{}, lock)}, payee)
	s.addTransaction(succeeded, newSettle(reserve("locked-part", protocol.Address{}, lock), 4), payee)
	s.addTransaction(succeeded, s.newSetSigners(1, outsider), resolver)
	s.commitBlock("resolvers and hash locks")

	s.requireMalformed("the payee settles in place of the resolver", newSettle(resolved, 10), payee)
	s.requireMalformed("the payer rejects", hold.Reject{Hold: resolved}, payer)
	s.requireMalformed("amount above the hold", newSettle(resolved, 11), resolver)
	s.requireMalformed("settlement of 0", newSettle(resolved, 0), resolver)
	s.requireMalformed("preimage without a hash lock", hold.Settle{Hold: resolved, Amount: resolved.Amount, Preimage: holdPreimage}, resolver)
	s.requireMalformed("missing preimage", hold.Settle{Hold: locked, Amount: locked.Amount}, payee)
	s.requireMalformed("wrong preimage", hold.Settle{Hold: locked, Amount: locked.Amount, Preimage: holdPreimage[1:]}, payee)
	s.requireMalformed("the payer settles a part with the preimage", newSettle(locked, 1), payer)
	s.requireMalformed("the resolver settles a part with the preimage", newSettle(locked, 1), resolver)
	s.requireMalformed("the resolver rejects a hash lock", hold.Reject{Hold: locked}, resolver)
	s.requireMalformed("reason that is not UTF-8", hold.Reject{Hold: locked, Reason: "\xff"}, payee)
	s.requireMalformed("delegated expiry", delegateOperation(holdPayee, hold.Expire{Hold: locked}), payee)
	s.requireMalformed("expiry with two signers", hold.Expire{Hold: locked}, payee, payer)
	for _, invalid := range []struct {
		name   string
		change func(*hold.Reserve)
	}{
		{"duration below 1 s", func(o *hold.Reserve) { o.DurationMs = hold.MinDurationMs - 1 }},
		{"duration above 30 days", func(o *hold.Reserve) { o.DurationMs = hold.MaxDurationMs + 1 }},
		{"deadline above 48 bits", func(o *hold.Reserve) { o.DeadlineMs = math.MaxUint64 }},
		{"the payer is the payee", func(o *hold.Reserve) { o.Payee, o.Resolver = DeriveAddress(holdPayer), resolverAddress }},
		{"the payer is the resolver", func(o *hold.Reserve) { o.Resolver = DeriveAddress(holdPayer) }},
		{"the resolver repeats the payee", func(o *hold.Reserve) { o.Resolver = o.Payee }},
		{"hold with a numbered key", func(o *hold.Reserve) { o.Details = record.Details{Key: newKey(1, 1)} }},
	} {
		operation := s.newReserve("invalid", 1)
		invalid.change(&operation)
		s.requireMalformed(invalid.name, operation, payer)
	}

	s.addTransaction(protocol.ResultUnauthorized, newSettle(resolved, 10), resolver)
	s.addTransaction(succeeded, delegateOperation(holdResolver, newSettle(resolved, 10)), outsider)
	s.addTransaction(succeeded, newSettle(locked, 10), outsider)
	s.commitBlock("the signers at the resolution decide, and anyone with the preimage settles the whole amount")
	s.requireHoldBalances(826, 0, OpeningBalance+174)
}

func runRestrictedHolds(s *scenario) {
	payer, payee, issuer := DeriveAccountKey(holdPayer), DeriveAccountKey(holdPayee), DeriveAccountKey(0)
	settled, rejected, expired := s.addReserve(s.newReserve("unfrozen", 1)), s.addReserve(s.newReserve("frozen", 2)), s.addReserve(s.newReserve("paused", 3))
	s.addTransaction(succeeded, account.Freeze{Holder: settled.Payer, IsFrozen: true}, issuer)
	s.addTransaction(protocol.ResultFrozen, s.newReserve("new", 1), payer)
	s.addTransaction(protocol.ResultFrozen, newSettle(settled, 1), payee)
	burn := account.BurnFrozen{AuthorizeBurn: protocol.AuthorizeBurn{Holder: settled.Payer, Amount: protocol.NewAmount(821)}}
	burn.ProposalID = s.addApprovedProposal(burn.AuthorizeBurn)
	s.addTransaction(protocol.ResultInsufficientFunds, burn, issuer)
	s.addTransaction(succeeded, hold.Reject{Hold: rejected}, payee)
	s.addTransaction(succeeded, burn, issuer)
	s.addTransaction(protocol.ResultFrozen, newTransfer(holdPayee, 0, 1), payer)
	s.addTransaction(succeeded, account.Freeze{Holder: settled.Payer}, issuer)
	s.addTransaction(succeeded, account.Pause{IsPaused: true}, issuer)
	s.addTransaction(protocol.ResultPaused, s.newReserve("new", 1), payer)
	s.addTransaction(protocol.ResultPaused, newSettle(settled, 1), payee)
	s.addTransaction(succeeded, account.Pause{}, issuer)
	s.addTransaction(succeeded, newSettle(settled, 1), payee)
	s.commitBlock("a freeze or a pause blocks reserving and settling; a burn spares held funds; released funds stay frozen")

	s.addTransaction(succeeded, account.Freeze{Holder: settled.Payer, IsFrozen: true}, issuer)
	s.addTransaction(succeeded, account.Pause{IsPaused: true}, issuer)
	s.addTransaction(succeeded, hold.Expire{Hold: expired}, payer)
	s.addTransaction(succeeded, account.Pause{}, issuer)
	s.addTransaction(protocol.ResultFrozen, newTransfer(holdPayee, 0, 1), payer)
	s.addTransaction(succeeded, account.Freeze{Holder: settled.Payer}, issuer)
	s.addTransaction(succeeded, protocol.Mint(newTransfer(holdPayer, 0, 821)), issuer)
	s.commitBlock("an expiry ignores restrictions", setTime(expired.DeadlineMs+1))
	s.requireHoldBalances(825, 0, OpeningBalance+175)
}

func newReturn(id, originalID string, amount, originalAmount uint64) hold.Return {
	return hold.Return{
		Transfer: newTransfer(holdPayer, 0, amount), Original: hold.Original{Amount: protocol.NewAmount(originalAmount), Label: hold.Label{ID: originalID}},
		Details: record.Details{ID: id},
	}
}

func runReturns(s *scenario) {
	payer, payee := DeriveAccountKey(holdPayer), DeriveAccountKey(holdPayee)
	s.addTransaction(succeeded, record.Payment{Operation: newTransfer(holdPayee, 0, 20), Details: record.Details{ID: "paid"}}, payer)
	s.addTransaction(protocol.ResultNotMigrated, newReturn("r1", "paid", 15, 20), payee)
	s.addTransaction(succeeded, record.Migrate{}, payee)
	s.addTransaction(succeeded, newReturn("r1", "paid", 15, 20), payee)
	s.addTransaction(protocol.ResultAlreadyPaid, newReturn("r1", "paid", 15, 20), payee)
	s.addTransaction(protocol.ResultPaymentConflict, newReturn("r1", "paid", 5, 20), payee)
	s.addTransaction(protocol.ResultReturnExceeded, newReturn("r2", "paid", 6, 20), payee)
	s.addTransaction(protocol.ResultUnknownOriginal, newReturn("r2", "paid", 6, 21), payee)
	s.addTransaction(protocol.ResultUnknownOriginal, newReturn("r2", "paid", 5, 20), DeriveAccountKey(recordPayer))
	s.addTransaction(succeeded, newReturn("r2", "paid", 5, 20), payee)
	s.addTransaction(protocol.ResultAlreadyPaid, record.Payment{Operation: newTransfer(holdPayee, 0, 20), Details: record.Details{ID: "paid"}}, payer)
	returnOfReturn := newReturn("r3", "r1", 15, 15)
	returnOfReturn.Transfer.To = DeriveAddress(holdPayee)
	s.addTransaction(protocol.ResultUnknownOriginal, returnOfReturn, payer)
	s.commitBlock("only the payee returns a transfer, once for each ID, and in total at most its amount")

	ofPart := newReturn("r3", "Part", 50, 50)
	s.addTransaction(protocol.ResultUnknownOriginal, ofPart, payee)
	ofPart.Original.Reference, ofPart.Original.MessageDigest, ofPart.Reason = "R", protocol.Hash{1}, "MD06"
	s.addTransaction(protocol.ResultUnknownOriginal, ofPart, DeriveAccountKey(recordPayer))
	s.addTransaction(succeeded, ofPart, payee)
	ofPart.ID = "r4"
	s.addTransaction(protocol.ResultReturnExceeded, ofPart, payee)
	ofPart.Original.Amount = protocol.NewAmount(200)
	otherAsset := newReturn("r4", "whole", 1, 100)
	otherAsset.Transfer.Asset = 1
	for _, operation := range []hold.Return{ofPart, otherAsset, newReturn("r4", "rejected", 1, 300), newReturn("r4", "expired", 1, 400), newReturn("r4", "canceled", 1, 1)} {
		s.addTransaction(protocol.ResultUnknownOriginal, operation, payee)
	}
	s.commitBlock("a hold can be returned up to its settled amount")
	s.requireHoldBalances(875, 0, OpeningBalance+125)
	s.requireMalformed("return above the original", newReturn("r4", "paid", 21, 20), payee)
	s.requireMalformed("return to oneself", newReturn("r4", "paid", 1, 20), payer)
}

func runDatedHolds(s *scenario) {
	payer, payee, retentionMs := DeriveAccountKey(holdPayer), DeriveAccountKey(holdPayee), s.System.PaymentPolicy.GetRetentionMs()
	dated, key := s.newReserve("dated", 10), record.ComputeStateKey(DeriveAddress(holdPayer), record.DeriveKey("dated").Series)
	dated.CreatedMs, dated.DurationMs, dated.DeadlineMs = s.Header.TimeMs, hold.MaxDurationMs, s.Header.TimeMs+hold.MaxDurationMs
	addPrune := func() {
		s.addTransaction(succeeded, record.Prune{Records: []record.Locator{record.Locator(key[:])}}, DeriveValidatorKey(0))
	}
	held := s.addReserve(dated)
	s.commitBlock("a dated hold of 30 days")
	s.commitBlock("the retention of its creation time ends", setTime(s.Header.TimeMs+retentionMs+1))

	addPrune()
	s.addTransaction(protocol.ResultHoldReserved, dated, payer)
	s.addTransaction(succeeded, newSettle(held, 10), payee)
	addPrune()
	s.commitBlock("a reserved hold outlives the watermark")
	s.commitBlock("the retention of its settlement nearly ends", setTime(s.Header.TimeMs+retentionMs-1000))

	addPrune()
	s.addTransaction(succeeded, newReturn("dated-1", "dated", 4, 10), payee)
	s.commitBlock("the record lasts a retention after the hold ends")
	s.commitBlock("the retention of its settlement ends", setTime(s.Header.TimeMs+protocol.MaxValidityMs))

	addPrune()
	s.addTransaction(protocol.ResultUnknownOriginal, newReturn("dated-2", "dated", 4, 10), payee)
	s.addTransaction(protocol.ResultAlreadyPaid, newReturn("dated-1", "dated", 4, 10), payee)
	s.addTransaction(protocol.ResultUnknownHold, newSettle(held, 10), payee)
	s.addTransaction(protocol.ResultTooOld, dated, payer)
	undated := dated
	undated.CreatedMs = 0
	s.addTransaction(succeeded, hold.Reject{Hold: s.addReserve(undated)}, payee)
	s.addTransaction(protocol.ResultTooOld, dated, payer)
	s.commitBlock("returns end with the record, and a later hold does not make a pruned one read as rejected")

	for _, accountIndex := range []int{holdPayer, holdPayee} {
		amount := s.readBalance(accountIndex, 0)[0]
		s.addTransaction(succeeded, protocol.Transfer{To: DeriveAddress(0), Amount: amount}, DeriveAccountKey(accountIndex))
		s.addTransaction(succeeded, protocol.Burn{Amount: amount}, DeriveAccountKey(0))
	}
	s.commitBlock("no funds remain held")
}
