package model

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

const testRetentionMs = 10_000

var paymentIDs = []string{"a", "A", "b", "c", "d"}

// recordChain executes blocks under the rules of version 6 and in the model.
type recordChain struct {
	registry   *rules.Registry
	genesis    protocol.Hash
	state      rules.MemoryState
	parent     protocol.Header
	ledger     *Ledger
	governance *Governance
	nonce      uint64
	// createdTimesMs has the creation times so far, so that payments repeat them.
	createdTimesMs []uint64
}

// newRecordChain omits the payment policy if isUpgraded, as on a network that began below version 6.
func newRecordChain(t require.TestingT, isUpgraded bool) *recordChain {
	registry, issuer := release.NewRegistry(), keys[0].PublicKey().Address()
	document := genesis.New("test", 1_000_000, registry.Supported()[record.Version-1])
	document.PaymentRetentionMs = testRetentionMs
	document.AddValidator(keys[0].PublicKey(), 1, "operator", "")
	document.AddAsset(protocol.Asset{Code: "EUR", Issuer: issuer}, protocol.Amount{})
	var balances []genesis.Balance
	var entries []trie.Entry
	for _, key := range keys {
		balances = append(balances, genesis.Balance{Address: key.PublicKey().Address(), Amount: protocol.NewAmount(10)})
		entries = append(entries, genesis.NewBalanceEntry(key.PublicKey().Address(), 0, protocol.NewAmount(10)))
	}
	slices.SortFunc(entries, trie.CompareEntries)
	state, err := document.SealBalances(balances)
	require.NoError(t, err)
	ledger, err := NewLedger([]Asset{{issuer, protocol.NewAmount(30)}}, entryfile.IterateSlice(entries), nil)
	require.NoError(t, err)
	if isUpgraded {
		state = state.ApplyWrites([]trie.Entry{{Key: policyKey}})
	} else {
		ledger.SetGenesisPolicy(record.Version, testRetentionMs)
	}
	return &recordChain{
		registry: registry, genesis: document.Hash(), state: state, parent: document.Checkpoint().Header, ledger: ledger,
		governance: NewGovernance(ledger, document.Checkpoint().NextValidators.Validators(), document.Parameters), createdTimesMs: []uint64{0, 0},
	}
}

func (c *recordChain) buildTransaction(t require.TestingT, timeMs uint64, operation protocol.Operation, signers ...*protocol.PrivateKey) *protocol.Transaction {
	c.nonce++
	body := protocol.NewBody(c.genesis, timeMs, c.nonce, operation, protocol.ListPublicKeys(signers)...)
	transaction, err := body.AttachSignatures(make([]protocol.Signature, len(signers))...)
	require.NoError(t, err)
	return transaction
}

// executeBlock requires equal results and equal states, key ranges of every size included.
func (c *recordChain) executeBlock(t require.TestingT, timeMs uint64, transactions ...*protocol.Transaction) []protocol.Result {
	system, err := rules.LoadSystem(c.genesis, c.state)
	require.NoError(t, err)
	execution, err := c.registry.Execute(system, c.state, rules.Input{Parent: c.parent, TimeMs: timeMs, NextVersion: record.Version, Transactions: transactions})
	require.NoError(t, err)
	c.state, c.parent = c.state.ApplyWrites(execution.Writes), execution.Header
	for index, transaction := range transactions {
		if rules.IsSystemTransaction(transaction) {
			require.NoError(t, c.governance.ApplyResult(&c.parent, transaction, execution.Results[index].Code))
			continue
		}
		code, err := c.ledger.ExecuteTransaction(&c.parent, transaction)
		require.NoError(t, err)
		require.Equal(t, execution.Results[index].Code.String(), code.String(), "transaction %d of format %+v", index, transaction.Format())
	}
	var digest Digest
	for _, entry := range c.state {
		digest += ComputeEntryDigest(entry.Key, entry.Value)
	}
	require.Equal(t, digest, c.ledger.Digest())
	for stateKey, modeled := range c.ledger.keyRanges {
		values, err := c.state.GetMany([]protocol.Hash{stateKey})
		require.NoError(t, err)
		require.Equal(t, values[0], modeled.encode())
	}
	return execution.Results
}

// drawSmallPayment has few distinct values, so that contents repeat and most payments are funded.
func drawSmallPayment(t *rapid.T) (protocol.Operation, []*protocol.PrivateKey) {
	signers := rapid.Permutation(keys).Draw(t, "payers")
	transfer := protocol.Transfer{To: keys[1].PublicKey().Address(), Amount: protocol.NewAmount(rapid.SampledFrom([]uint64{1, 1, 1, 2, 100}).Draw(t, "amount"))}
	switch rapid.SampledFrom([]string{"transfer", "settlement", "transfer", "mint", "burn"}).Draw(t, "kind") {
	case "transfer":
		return transfer, signers[:1]
	case "mint":
		return protocol.Mint(transfer), signers[:1]
	case "burn":
		return protocol.Burn{Amount: transfer.Amount}, signers[:1]
	}
	signers = signers[:rapid.IntRange(1, len(keys)).Draw(t, "payerCount")]
	var operation settlement.Settlement
	for index := range max(2, len(signers)) {
		operation.Legs = append(operation.Legs, settlement.Leg{From: signers[index%len(signers)].PublicKey().Address(), To: transfer.To, Amount: transfer.Amount})
	}
	return operation, signers
}

func attachEarlierKey(plain protocol.Operation, details keyed.Details) protocol.Operation {
	switch plain := plain.(type) {
	case protocol.Transfer:
		return keyed.Transfer{Transfer: plain, Details: details}
	case protocol.Mint:
		return keyed.Mint{Mint: plain, Details: details}
	case protocol.Burn:
		return keyed.Burn{Burn: plain, Details: details}
	default:
		return keyed.Settlement{Settlement: plain.(settlement.Settlement), Details: details}
	}
}

// drawCreationTime prefers the boundaries of the accepted interval.
func (c *recordChain) drawCreationTime(t *rapid.T, timeMs uint64) uint64 {
	if rapid.Bool().Draw(t, "isRepeated") {
		return rapid.SampledFrom(c.createdTimesMs).Draw(t, "createdMs")
	}
	watermarkMs := max(2, c.ledger.policy.computeWatermark(timeMs))
	createdMs := rapid.SampledFrom([]uint64{timeMs, watermarkMs, watermarkMs - 1, timeMs + maxClockLeadMs, timeMs + maxClockLeadMs + 1, 1<<64 - 1}).Draw(t, "createdMs")
	c.createdTimesMs = append(c.createdTimesMs, createdMs)
	return createdMs
}

func (c *recordChain) drawAccountOperation(t *rapid.T, timeMs uint64) (protocol.Operation, []*protocol.PrivateKey) {
	plain, signers := drawSmallPayment(t)
	id, reference := rapid.SampledFrom(paymentIDs).Draw(t, "id"), rapid.SampledFrom([]string{"", "", "INV"}).Draw(t, "reference")
	key := rapid.SampledFrom([]protocol.IdempotencyKey{
		record.DeriveKey(id), record.DeriveRelease4Key(id, plain.Format().Kind, codec.Encode(plain), reference), {Series: record.DeriveKey(id).Series, Index: 1},
	}).Draw(t, "key")
	details := record.Details{Key: key, IsAccountExplicit: rapid.Bool().Draw(t, "isAccountExplicit")}
	if rapid.IntRange(0, 3).Draw(t, "identifier") < 3 {
		details.ID, details.Key, details.CreatedMs = id, protocol.IdempotencyKey{}, c.drawCreationTime(t, timeMs)
	}
	switch rapid.SampledFrom([]string{"payment", "earlier payment", "payment", "migrate", "payment", "cancel", "earlier cancel", "payment"}).Draw(t, "form") {
	case "earlier payment":
		return attachEarlierKey(plain, keyed.Details{Key: key, Reference: reference}), signers
	case "earlier cancel":
		return keyed.Cancel{Key: key}, signers[:1]
	case "cancel":
		return record.Cancel{Details: details}, signers[:1]
	case "migrate":
		migration := record.NewMigrations(0, rapid.SliceOfN(rapid.SampledFrom(paymentIDs), 0, 2).Draw(t, "paidIDs"))[0]
		migration.IsPartial = len(migration.PaidSeries) > 0 && rapid.Bool().Draw(t, "isPartial")
		return migration, signers[:1]
	}
	details.Reference, details.MessageDigest[0] = reference, rapid.SampledFrom([]byte{0, 0, 1}).Draw(t, "messageDigest")
	details.IsAccountExplicit = details.IsAccountExplicit && !isSettlement(plain)
	return record.Payment{Operation: plain, Details: details}, signers
}

// buildPrune lists the locator of every ID under every account.
func buildPrune() (prune record.Prune) {
	for _, key := range keys {
		for _, id := range paymentIDs[1:] {
			stateKey := record.ComputeStateKey(key.PublicKey().Address(), record.DeriveKey(id).Series)
			prune.Records = append(prune.Records, record.Locator(stateKey[:]))
		}
	}
	slices.SortFunc(prune.Records, func(a, b record.Locator) int { return bytes.Compare(a[:], b[:]) })
	return prune
}

func (c *recordChain) drawTransaction(t *rapid.T, timeMs uint64) *protocol.Transaction {
	switch rapid.IntRange(0, 11).Draw(t, "author") {
	case 9, 10:
		return c.buildTransaction(t, timeMs, buildPrune(), rapid.SampledFrom(keys[:2]).Draw(t, "pruner"))
	case 11:
		var proposal protocol.Propose
		for _, retentionMs := range rapid.SliceOfN(rapid.SampledFrom([]uint64{testRetentionMs, 3 * testRetentionMs, testRetentionMs - 1}), 1, 2).Draw(t, "retentions") {
			proposal.Actions = append(proposal.Actions, protocol.SetPaymentRetention{RetentionMs: retentionMs})
		}
		return c.buildTransaction(t, timeMs, proposal, keys[0])
	}
	operation, signers := c.drawAccountOperation(t, timeMs)
	if rapid.IntRange(0, 3).Draw(t, "accountForm") == 3 {
		operation, signers = drawAccountForm(t, operation, signers)
	} else if rapid.IntRange(0, 5).Draw(t, "delegation") == 5 {
		operation, signers = account.NewDelegated(signers[0].PublicKey().Address(), operation), keys
	}
	return c.buildTransaction(t, timeMs, operation, signers...)
}

func TestModelAgreesWithPaymentRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain := newRecordChain(t, rapid.Bool().Draw(t, "isUpgraded"))
		for range 12 {
			timeMs := chain.parent.TimeMs + rapid.SampledFrom([]uint64{1, testRetentionMs, testRetentionMs - 1, 2 * testRetentionMs, maxClockLeadMs, defaultRetentionMs}).Draw(t, "intervalMs")
			transactions := make([]*protocol.Transaction, 6)
			for index := range transactions {
				transactions[index] = chain.drawTransaction(t, timeMs)
			}
			chain.executeBlock(t, timeMs, transactions...)
		}
	})
}
