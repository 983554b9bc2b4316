package conformance

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// No other part uses these accounts.
const migratingPayer, recordPayer, recordPayee, jointAccount, fundedCosigner, firstTrader, secondTrader = 23, 24, 25, 26, 27, 28, 29

const succeeded = protocol.ResultSucceeded

// removePaymentPolicy gives the chain the state of a network that began below version 6.
func (c *Chain) removePaymentPolicy(t *testing.T) {
	key := protocol.ComputeSystemKey(protocol.KeyPaymentPolicy)
	c.State = c.State.ApplyWrites([]trie.Entry{{Key: key}})
	c.Vectors.GenesisState = slices.DeleteFunc(c.Vectors.GenesisState, func(entry rules.EntryVector) bool { return entry.Key == key })
	c.Header.StateRoot = c.State.ComputeRoot()
	c.Vectors.GenesisHeader = codec.Encode(c.Header)
	system, err := rules.LoadSystem(c.Header.ComputeHash(), c.State)
	require.NoError(t, err)
	c.System = system
}

func newIDTransfer(id string, amount uint64) record.Payment {
	return record.Payment{Operation: newTransfer(recordPayee, 0, amount), Details: record.Details{ID: id}}
}

func newDatedTransfer(id string, createdMs uint64) record.Payment {
	transfer := newIDTransfer(id, 1)
	transfer.CreatedMs = createdMs
	return transfer
}

func newEarlierTransfer(key protocol.IdempotencyKey) keyed.Transfer {
	return keyed.Transfer{Transfer: newTransfer(recordPayee, 0, 1), Details: keyed.Details{Key: key}}
}

func deriveRelease4Key(id string) protocol.IdempotencyKey {
	return payment.DeriveRelease4Key(id, newTransfer(recordPayee, 0, 1), "")
}

func newIDCancel(id string) record.Cancel { return record.Cancel{Details: record.Details{ID: id}} }

func listSeries(ids ...string) []protocol.Series { return record.NewMigrations(0, ids)[0].PaidSeries }

func (s *scenario) readRecord(accountIndex int, id string) record.Record {
	values, err := s.State.GetMany([]protocol.Hash{record.ComputeStateKey(DeriveAddress(accountIndex), record.DeriveKey(id).Series)})
	require.NoError(s.t, err)
	stored, err := record.Decode(values[0])
	require.NoError(s.t, err)
	return stored
}

func setTime(timeMs uint64) func(*rules.Input) {
	return func(input *rules.Input) { input.TimeMs = timeMs }
}

func runMigration(s *scenario) {
	payer := DeriveAccountKey(migratingPayer)
	s.addTransaction(succeeded, newEarlierTransfer(deriveRelease4Key("by-4")), payer)
	s.addTransaction(succeeded, newEarlierTransfer(deriveRelease4Key("listed")), payer)
	s.addTransaction(succeeded, keyed.Cancel{Key: deriveRelease4Key("canceled-by-4")}, payer)
	s.addTransaction(succeeded, newEarlierTransfer(record.DeriveKey("by-5")), payer)
	s.addTransaction(succeeded, keyed.Cancel{Key: deriveRelease4Key("by-5")}, payer)
	s.addTransaction(succeeded, keyed.Cancel{Key: record.DeriveKey("canceled-by-5")}, payer)
	s.addTransaction(succeeded, keyed.Cancel{Key: record.DeriveKey("by-4")}, payer)
	s.addTransaction(protocol.ResultNotMigrated, newIDTransfer("listed", 2), payer)
	s.addTransaction(protocol.ResultNotMigrated, newIDCancel("new"), payer)
	s.addTransaction(protocol.ResultKeyConsumed, newIDTransfer("BY-5", 2), payer)
	s.addTransaction(protocol.ResultUnauthorized, delegateOperation(migratingPayer, record.Migrate{}), DeriveAccountKey(recordPayee))
	s.addTransaction(succeeded, record.Migrate{IsPartial: true, PaidSeries: listSeries("listed", "canceled-by-5")}, payer)
	s.addTransaction(protocol.ResultNotMigrated, newIDTransfer("new", 1), payer)
	s.addTransaction(succeeded, newEarlierTransfer(newKey(1, 7)), payer)
	s.commitBlock("an open ID needs the migration of its account, which a partial one is not")

	s.addTransaction(succeeded, record.Migrate{Asset: math.MaxUint32, PaidSeries: listSeries("also-listed")}, payer)
	for _, id := range []string{"by-4", "by-5", "listed", "Also-Listed"} {
		s.addTransaction(protocol.ResultKeyConsumed, newIDTransfer(id, 1), payer)
	}
	s.addTransaction(protocol.ResultKeyConsumed, newIDTransfer("listed", 2), payer)
	s.addTransaction(protocol.ResultKeyConsumed, newIDCancel("listed"), payer)
	s.addTransaction(protocol.ResultKeyCanceled, newIDTransfer("canceled-by-4", 1), payer)
	s.addTransaction(protocol.ResultKeyCanceled, newIDTransfer("canceled-by-5", 1), payer)
	s.addTransaction(succeeded, newIDCancel("canceled-by-5"), payer)
	s.addTransaction(succeeded, newIDTransfer("new", 1), payer)
	s.addTransaction(succeeded, newIDCancel("canceled"), payer)
	s.commitBlock("after the migration, earlier keys and listed IDs stay closed, and a cancel hides no payment")
	require.Zero(s.t, s.readRecord(migratingPayer, "canceled-by-5"))

	transfer := newTransfer(recordPayee, 0, 1)
	for _, operation := range []protocol.Operation{
		newEarlierTransfer(deriveRelease4Key("new")), newEarlierTransfer(record.DeriveKey("open")), newEarlierTransfer(newKey(1, 8)),
		keyed.Mint{Mint: protocol.Mint(transfer), Details: keyed.Details{Key: newKey(1, 8)}},
		keyed.Burn{Burn: protocol.Burn{Amount: transfer.Amount}, Details: keyed.Details{Key: newKey(1, 8)}},
		keyed.Cancel{Key: newKey(1, 8)}, keyed.Cancel{Key: record.DeriveKey("canceled")},
		delegateOperation(migratingPayer, newEarlierTransfer(newKey(1, 8))),
	} {
		s.addTransaction(protocol.ResultMigrated, operation, payer)
	}
	exchange := keyed.Settlement{Settlement: newExchange(recordPayee, migratingPayer), Details: keyed.Details{Key: newKey(1, 8)}}
	s.addTransaction(protocol.ResultMigrated, exchange, DeriveAccountKey(recordPayee), payer)
	s.addTransaction(protocol.ResultKeyConsumed, newEarlierTransfer(record.DeriveKey("new")), payer)
	s.addTransaction(protocol.ResultKeyConsumed, keyed.Cancel{Key: record.DeriveKey("new")}, payer)
	s.addTransaction(protocol.ResultKeyConsumed, newEarlierTransfer(newKey(1, 7)), payer)
	s.addTransaction(protocol.ResultKeyCanceled, newEarlierTransfer(record.DeriveKey("canceled")), payer)
	exchange.Details = keyed.Details{Reference: "R"}
	s.addTransaction(succeeded, exchange, DeriveAccountKey(recordPayee), payer)
	s.addTransaction(succeeded, transfer, payer)
	s.addTransaction(succeeded, record.Migrate{}, payer)
	s.commitBlock("the keyed formats of version 4 fail for a migrated account, and the others remain")
	s.requireBalance(migratingPayer, 0, OpeningBalance-6+2)
}

func runPaymentRecords(s *scenario) {
	payer := DeriveAccountKey(recordPayer)
	original := newIDTransfer("E1234abcDEF", 10)
	original.Reference, original.MessageDigest = "R", protocol.Hash{1}
	s.addTransaction(succeeded, record.Migrate{}, payer)
	s.addTransaction(protocol.ResultInsufficientFunds, newIDTransfer(original.ID, 5000), payer)
	s.addTransaction(succeeded, original, payer)
	s.addTransaction(protocol.ResultAlreadyPaid, original, payer)
	s.addTransaction(succeeded, original, DeriveAccountKey(migratingPayer))
	s.commitBlock("an ID pays once per account, and stays open after a failure")
	contents, err := payment.DecodeOperation(original, DeriveAddress(recordPayer))
	require.NoError(s.t, err)
	require.Equal(s.t, record.Record{Status: record.StatusPaid, Height: s.Header.Height, Digest: contents.ComputeDigest()}, s.readRecord(recordPayer, original.ID))

	for _, change := range []func(*record.Payment){
		func(p *record.Payment) { p.ID = "E1234ABCdef" },
		func(p *record.Payment) { p.Reference = "" },
		func(p *record.Payment) { p.MessageDigest = protocol.Hash{2} },
		func(p *record.Payment) { p.Operation = newTransfer(recordPayee, 0, 5000) },
		func(p *record.Payment) { p.Operation = newTransfer(recordPayee, 1, 10) },
		func(p *record.Payment) { p.Operation = newTransfer(recordPayer, 0, 10) },
		func(p *record.Payment) { p.Operation = protocol.Mint(newTransfer(recordPayee, 0, 10)) },
	} {
		changed := original
		change(&changed)
		s.addTransaction(protocol.ResultPaymentConflict, changed, payer)
	}
	original.CreatedMs, original.IsAccountExplicit = 1, true
	s.addTransaction(protocol.ResultAlreadyPaid, original, payer)
	s.addTransaction(protocol.ResultKeyConsumed, newIDCancel("e1234abcdef"), payer)
	s.addTransaction(protocol.ResultKeyConsumed, record.Payment{Operation: original.Operation, Details: record.Details{Key: record.DeriveKey(original.ID)}}, payer)
	s.commitBlock("the digest covers the spelling and all contents but the creation time")

	s.addTransaction(protocol.ResultUnauthorized, delegateOperation(recordPayer, newIDCancel("dropped")), DeriveAccountKey(recordPayee))
	s.addTransaction(succeeded, newIDCancel("dropped"), payer)
	s.addTransaction(protocol.ResultKeyCanceled, newIDTransfer("Dropped", 1), payer)
	s.addTransaction(succeeded, newIDTransfer("0"+strings.Repeat(" ~", 69)+"!", 1), payer)
	s.commitBlock("a cancel closes an ID")
	s.addTransaction(succeeded, newIDCancel("dropped"), payer)
	s.commitBlock("a repeated cancel writes nothing")
	require.Equal(s.t, record.Record{Status: record.StatusCanceled, Height: s.Header.Height - 1}, s.readRecord(recordPayer, "dropped"))
	s.requireBalance(recordPayer, 0, OpeningBalance-11)
}

// runRecordedIssuance runs after the parts that use the keyed formats of version 4 for its issuer.
func runRecordedIssuance(s *scenario) {
	const asset, issuerIndex = AssetCount, 5
	issuer, supply := DeriveAccountKey(issuerIndex), s.readWords(protocol.ComputeSupplyKey(asset))
	mint := record.Payment{Operation: protocol.Mint(newTransfer(issuerIndex, asset, 4)), Details: record.Details{ID: "mint"}}
	burn := record.Payment{Operation: protocol.Burn{Asset: asset, Amount: protocol.NewAmount(4)}, Details: record.Details{ID: "burn"}}
	s.addTransaction(succeeded, record.Migrate{}, issuer)
	s.addTransaction(protocol.ResultUnauthorized, mint, DeriveAccountKey(recordPayer))
	for _, expected := range []protocol.ResultCode{succeeded, protocol.ResultAlreadyPaid} {
		s.addTransaction(expected, mint, issuer)
		s.addTransaction(expected, burn, issuer)
	}
	s.commitBlock("mints and burns with IDs")
	require.Equal(s.t, supply, s.readWords(protocol.ComputeSupplyKey(asset)))
}

func runRecordedSettlements(s *scenario) {
	low, high := firstTrader, secondTrader
	if record.FindOwner([]protocol.Address{DeriveAddress(low), DeriveAddress(high)}) != DeriveAddress(low) {
		low, high = high, low
	}
	lowKey, highKey, exchange, reversed := DeriveAccountKey(low), DeriveAccountKey(high), newExchange(high, low), newExchange(high, low)
	slices.Reverse(reversed.Legs)
	addExchange := func(expected protocol.ResultCode, details record.Details) {
		s.addTransaction(expected, record.Payment{Operation: exchange, Details: details}, highKey, lowKey)
	}
	addReversed := func(expected protocol.ResultCode, details record.Details) {
		s.addTransaction(expected, record.Payment{Operation: reversed, Details: details}, lowKey, highKey)
	}
	addEarlier := func(expected protocol.ResultCode, key protocol.IdempotencyKey) {
		s.addTransaction(expected, keyed.Settlement{Settlement: exchange, Details: keyed.Details{Key: key}}, highKey, lowKey)
	}
	addReversed(succeeded, record.Details{Key: newKey(1, 1)})
	addExchange(protocol.ResultKeyConsumed, record.Details{Key: newKey(1, 1)})
	addEarlier(protocol.ResultKeyConsumed, newKey(1, 1))
	addEarlier(succeeded, newKey(1, 2))
	addReversed(protocol.ResultKeyConsumed, record.Details{Key: newKey(1, 2)})
	s.addTransaction(succeeded, record.Cancel{Details: record.Details{Key: newKey(1, 3)}}, highKey)
	addReversed(protocol.ResultKeyCanceled, record.Details{Key: newKey(1, 3)})
	s.addTransaction(protocol.ResultKeyConsumed, record.Cancel{Details: record.Details{Key: newKey(1, 1)}}, highKey)
	s.commitBlock("a numbered key needs no migration, and pays a settlement once in any order of legs and any format")
	s.requireKeyStatus(low, newKey(1, 1), keyed.StatusConsumed, s.Header.Height)
	require.Equal(s.t, []byte{0, 0, 0, 2}, s.Header.Extension[:4])

	addEarlier(succeeded, payment.DeriveRelease4Key("by-4", exchange, ""))
	s.addTransaction(succeeded, keyed.Cancel{Key: record.DeriveKey("swap")}, highKey)
	s.addTransaction(succeeded, keyed.Cancel{Key: record.DeriveKey("dropped")}, highKey)
	s.addTransaction(succeeded, record.Migrate{}, lowKey)
	addExchange(protocol.ResultNotMigrated, record.Details{ID: "swap"})
	s.addTransaction(succeeded, record.Migrate{PaidSeries: listSeries("listed")}, highKey)
	addExchange(protocol.ResultKeyConsumed, record.Details{ID: "by-4"})
	addReversed(protocol.ResultKeyConsumed, record.Details{ID: "listed"})
	addExchange(succeeded, record.Details{ID: "swap"})
	addReversed(protocol.ResultAlreadyPaid, record.Details{ID: "swap"})
	s.addTransaction(succeeded, delegateOperation(high, record.Payment{Operation: exchange, Details: record.Details{ID: "delegated"}}), lowKey, highKey)
	s.addTransaction(succeeded, newIDCancel("dropped"), lowKey)
	addExchange(protocol.ResultKeyCanceled, record.Details{ID: "dropped"})
	s.addTransaction(succeeded, newIDTransfer("own", 1), highKey)
	addExchange(succeeded, record.Details{ID: "own"})
	s.commitBlock("the ID of a settlement belongs to its lowest debited address, and needs the earlier keys and the migration of all")
	require.Equal(s.t, record.StatusPaid, s.readRecord(low, "swap").Status)
	require.Zero(s.t, s.readRecord(high, "swap"))
	require.Equal(s.t, []byte{0, 0, 0, 4}, s.Header.Extension[:4])
}

func runDelegateMarks(s *scenario) {
	original, cosigner, transfer := DeriveAccountKey(jointAccount), DeriveAccountKey(fundedCosigner), newIDTransfer("rent", 1)
	s.addTransaction(succeeded, record.Migrate{}, original)
	s.addTransaction(succeeded, record.Migrate{}, cosigner)
	s.addTransaction(succeeded, s.newSetSigners(1, original, cosigner), original)
	s.addTransaction(protocol.ResultInsufficientFunds, delegateOperation(jointAccount, newIDTransfer("rent", 5000)), cosigner)
	s.addTransaction(succeeded, newIDTransfer("own", 1), cosigner)
	s.addTransaction(succeeded, delegateOperation(jointAccount, transfer), cosigner, original, cosigner)
	s.addTransaction(protocol.ResultAccountRequired, transfer, cosigner)
	s.addTransaction(protocol.ResultAccountRequired, newIDCancel("rent"), cosigner)
	s.addTransaction(protocol.ResultAccountRequired, record.Payment{Operation: transfer.Operation, Details: record.Details{Key: newKey(1, 1)}}, cosigner)
	s.addTransaction(protocol.ResultAlreadyPaid, transfer, original)
	s.addTransaction(succeeded, delegateOperation(fundedCosigner, newIDTransfer("named", 1)), cosigner)
	transfer.ID, transfer.IsAccountExplicit = "explicit", true
	s.addTransaction(succeeded, transfer, cosigner)
	s.addTransaction(succeeded, transfer.Operation, cosigner)
	s.commitBlock("a key that has paid for another account must name its own")
	s.requireBalance(fundedCosigner, 0, OpeningBalance-4)

	for index, operation := range []protocol.Operation{newIDCancel("dropped"), record.Migrate{}} {
		witness := DeriveAccountKey(firstCosigner + 20 + index)
		s.addTransaction(succeeded, delegateOperation(jointAccount, operation), original, witness)
		s.addTransaction(protocol.ResultAccountRequired, newIDTransfer("rent", 1), witness)
	}
	s.commitBlock("a cancel and a migration mark their signers too")
}

func (s *scenario) addPrune(expected protocol.ResultCode, signer *protocol.PrivateKey, ids ...string) {
	var prune record.Prune
	for _, id := range ids {
		key := record.ComputeStateKey(DeriveAddress(recordPayer), record.DeriveKey(id).Series)
		prune.Records = append(prune.Records, record.Locator(key[:]))
	}
	slices.SortFunc(prune.Records, func(a, b record.Locator) int { return bytes.Compare(a[:], b[:]) })
	s.addTransaction(expected, prune, signer)
}

func runDatedRecords(s *scenario) {
	const retentionMs, shortRetentionMs = protocol.DefaultPaymentRetentionMs, protocol.MinPaymentRetentionMs
	payer, validator, startMs := DeriveAccountKey(recordPayer), DeriveValidatorKey(0), s.Header.TimeMs+1000
	oldMs := startMs - retentionMs + 1000
	s.addTransaction(protocol.ResultTooOld, newDatedTransfer("oldest", startMs-retentionMs-1), payer)
	s.addTransaction(succeeded, newDatedTransfer("oldest", startMs-retentionMs), payer)
	s.addTransaction(protocol.ResultTooNew, newDatedTransfer("newest", startMs+protocol.MaxCreationLeadMs+1), payer)
	s.addTransaction(protocol.ResultTooNew, newDatedTransfer("newest", math.MaxUint64), payer)
	s.addTransaction(succeeded, newDatedTransfer("newest", startMs+protocol.MaxCreationLeadMs), payer)
	s.addTransaction(succeeded, newDatedTransfer("old", oldMs), payer)
	s.addTransaction(succeeded, newDatedTransfer("kept", startMs), payer)
	s.addTransaction(succeeded, record.Cancel{Details: record.Details{ID: "dated-cancel", CreatedMs: startMs - retentionMs}}, payer)
	for _, createdMs := range []uint64{0, 1, startMs, math.MaxUint64} {
		s.addTransaction(protocol.ResultAlreadyPaid, newDatedTransfer("old", createdMs), payer)
	}
	s.addTransaction(protocol.ResultKeyConsumed, newIDCancel("old"), payer)
	s.commitBlock("both limits of the creation time; a dated record pays its ID once whatever time it carries", setTime(startMs))

	s.addPrune(protocol.ResultUnauthorized, payer, "old")
	s.addPrune(succeeded, validator, "oldest", "old", "kept", "dated-cancel", "E1234abcDEF", "absent")
	s.addTransaction(protocol.ResultTooOld, newDatedTransfer("oldest", startMs-retentionMs), payer)
	s.addTransaction(protocol.ResultTooOld, record.Cancel{Details: record.Details{ID: "oldest", CreatedMs: startMs - retentionMs}}, payer)
	s.addPrune(succeeded, validator, "oldest")
	s.commitBlock("a prune deletes only dated records after their retention, whose IDs are then too old", setTime(startMs+1000))
	require.Zero(s.t, s.readRecord(recordPayer, "oldest"))
	for _, id := range []string{"old", "kept", "dated-cancel", "E1234abcDEF"} {
		require.NotZero(s.t, s.readRecord(recordPayer, id), id)
	}

	conflicting := newDatedTransfer("old", oldMs)
	conflicting.Reference = "R"
	s.addTransaction(protocol.ResultPaymentConflict, conflicting, payer)
	s.addTransaction(succeeded, newIDTransfer("oldest", 2), payer)
	s.addTransaction(protocol.ResultTooOld, newDatedTransfer("oldest", startMs-retentionMs), payer)
	s.addTransaction(protocol.ResultTooOld, newDatedTransfer("dated-cancel", startMs-retentionMs), payer)
	s.addTransaction(protocol.ResultTooOld, record.Cancel{Details: record.Details{ID: "dated-cancel", CreatedMs: startMs - retentionMs}}, payer)
	s.commitBlock("a later record of its ID does not make a payment that is too old read as unpaid", setTime(startMs+1001))

	s.addPropose(protocol.ResultInvalidParameters, 0, protocol.SetPaymentRetention{RetentionMs: protocol.MinPaymentRetentionMs - 1})
	s.addPropose(protocol.ResultInvalidParameters, 0, protocol.SetPaymentRetention{RetentionMs: protocol.MaxPaymentRetentionMs + 1})
	s.addApprovedProposal(protocol.SetPaymentRetention{RetentionMs: protocol.MaxPaymentRetentionMs})
	s.addPrune(succeeded, validator, "old")
	s.addTransaction(protocol.ResultTooOld, newDatedTransfer("old", oldMs), payer)
	s.commitBlock("a longer retention does not lower the watermark", setTime(startMs+1002))
	require.Zero(s.t, s.readRecord(recordPayer, "old"))

	s.addApprovedProposal(protocol.SetPaymentRetention{RetentionMs: shortRetentionMs})
	s.addTransaction(succeeded, newDatedTransfer("short", startMs), payer)
	s.addTransaction(succeeded, newDatedTransfer("extended", startMs+1), payer)
	s.commitBlock("a shorter retention applies to later records")
	s.addApprovedProposal(protocol.SetPaymentRetention{RetentionMs: retentionMs})
	s.commitBlock("", setTime(startMs+shortRetentionMs+1))
	s.addPrune(succeeded, validator, "kept", "short", "extended")
	s.addTransaction(protocol.ResultAlreadyPaid, newDatedTransfer("kept", startMs), payer)
	s.addTransaction(protocol.ResultTooOld, newDatedTransfer("short", startMs), payer)
	s.addTransaction(protocol.ResultAlreadyPaid, newDatedTransfer("extended", startMs+1), payer)
	s.commitBlock("a record outlasts both its own retention and the watermark")
}

// rawOperation is a payload that no encoder of the product writes.
type rawOperation struct {
	format  protocol.Format
	payload []byte
}

func (o rawOperation) Format() protocol.Format  { return o.format }
func (o rawOperation) EncodeTo(w *codec.Writer) { w.Fixed(o.payload) }

func runInvalidRecordOperations(s *scenario) {
	payer, other, valid := DeriveAccountKey(recordPayer), DeriveAccountKey(recordPayee), newIDTransfer("a", 1)
	for _, id := range []string{"", "-a", "a ", "a  b", "a\x7f", "ä", strings.Repeat("a", record.MaxIDLength+1)} {
		s.requireMalformed("invalid ID", newIDTransfer(id, 1), payer)
	}
	for _, details := range []record.Details{
		{ID: "a", Key: newKey(1, 1)}, {Key: newKey(0, 1)}, {Key: newKey(1, 1), CreatedMs: 1}, {ID: "a", Reference: "\xff"}, {ID: "a", Reference: strings.Repeat("r", 141)},
	} {
		s.requireMalformed("invalid details", record.Payment{Operation: valid.Operation, Details: details}, payer)
	}
	for _, details := range []string{"\x41\x01a", "\x05\x01a\x00", "\x09\x01a" + strings.Repeat("\x00", 32), "\x11\x01a" + strings.Repeat("\x00", 8)} {
		s.requireMalformed("undefined flag or empty field", rawOperation{valid.Format(), append(codec.Encode(valid.Operation), details...)}, payer)
	}
	exchange := newExchange(recordPayer, recordPayee)
	s.requireMalformed("settlement with an explicit account", record.Payment{Operation: exchange, Details: record.Details{ID: "a", IsAccountExplicit: true}}, payer, other)
	s.requireMalformed("settlement with signers in another order", record.Payment{Operation: exchange, Details: valid.Details}, other, payer)
	s.requireMalformed("settlement delegated by a later payer", delegateOperation(recordPayee, record.Payment{Operation: exchange, Details: valid.Details}), payer, other)
	s.requireMalformed("cancel with a reference", record.Cancel{Details: record.Details{ID: "a", Reference: "R"}}, payer)
	for _, operation := range []protocol.Operation{valid, newIDCancel("a"), record.Migrate{}, record.Prune{Records: []record.Locator{{1}}}} {
		s.requireMalformed("two signers", operation, payer, other)
	}
	longest := make([]protocol.Series, record.MaxListSize+1)
	for index := range longest {
		longest[index] = protocol.Series{1, byte(index >> 8), byte(index)}
	}
	for _, list := range [][]protocol.Series{nil, {{}}, {{1}, {1}}, {{2}, {1}}, longest} {
		s.requireMalformed("invalid list of series", record.Migrate{IsPartial: true, PaidSeries: list}, payer)
	}
	s.requireMalformed("empty prune", record.Prune{}, DeriveValidatorKey(0))
	s.requireMalformed("delegated prune", delegateOperation(recordPayer, record.Prune{Records: []record.Locator{{1}}}), payer)
	earlier, later := delegateOperation(recordPayer, valid.Operation), delegateOperation(recordPayer, valid)
	s.requireMalformed("format version 6 delegates version 1", rawOperation{later.Format(), codec.Encode(earlier)}, payer)
	s.requireMalformed("format version 4 delegates version 6", rawOperation{earlier.Format(), codec.Encode(later)}, payer)
	retention := protocol.Propose{Actions: []protocol.Action{protocol.SetPaymentRetention{RetentionMs: protocol.MinPaymentRetentionMs}}}
	s.requireMalformed("retention in format version 4", rawOperation{protocol.Format{Version: 4, Kind: protocol.KindPropose}, codec.Encode(retention)}, DeriveValidatorKey(0))
}

func TestNetworkThatBeganAtVersion6HasOnlyRecords(t *testing.T) {
	chain, err := NewChain(release.NewRegistry(), record.Version, []uint64{1}, 40)
	require.NoError(t, err)
	s, payer := &scenario{Chain: chain, t: t}, DeriveAccountKey(recordPayer)
	s.addTransaction(succeeded, newIDTransfer("rent", 1), payer)
	s.addTransaction(protocol.ResultKeyConsumed, newEarlierTransfer(record.DeriveKey("rent")), payer)
	s.addTransaction(protocol.ResultMigrated, newEarlierTransfer(deriveRelease4Key("rent")), payer)
	s.addTransaction(protocol.ResultMigrated, keyed.Cancel{Key: newKey(1, 1)}, payer)
	s.commitBlock("")
	s.requireBalance(recordPayer, 0, OpeningBalance-1)
}

func TestDatedPaymentOnlyNarrowsTheTimeOfAnEarlyExecution(t *testing.T) {
	chain, err := NewChain(release.NewRegistry(), record.Version, []uint64{1}, 40)
	require.NoError(t, err)
	timeMs := chain.Header.TimeMs + 1000
	prefix, err := chain.Registry.BeginBlock(chain.System, chain.Header, timeMs)
	require.NoError(t, err)
	prefix, _, err = prefix.Extend(rules.UseReader(chain.State), protocol.Transactions{
		chain.SignOperation(newDatedTransfer("old", timeMs+200-protocol.DefaultPaymentRetentionMs), DeriveAccountKey(recordPayer)),
		chain.SignOperation(newDatedTransfer("new", timeMs-300+protocol.MaxCreationLeadMs), DeriveAccountKey(recordPayer)),
	})
	require.NoError(t, err)
	for blockTimeMs, expected := range map[uint64]bool{timeMs - 301: false, timeMs - 300: true, timeMs + 200: true, timeMs + 201: false} {
		require.Equal(t, expected, prefix.IsValidAt(blockTimeMs), blockTimeMs)
	}
}
