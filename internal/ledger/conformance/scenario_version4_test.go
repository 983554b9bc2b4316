package conformance

import (
	"math"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// The earlier parts leave the opening balances of these accounts unchanged.
const keyedPayer, keyedPayee, otherKeyedPayer = 36, 37, 38

func newKey(series byte, index uint64) protocol.IdempotencyKey {
	return protocol.IdempotencyKey{Series: protocol.Series{15: series}, Index: index}
}

func (s *scenario) addKeyedTransfer(expected protocol.ResultCode, accountIndex int, key protocol.IdempotencyKey, amount uint64) {
	s.addTransaction(expected, keyed.Transfer{Transfer: newTransfer(keyedPayee, 0, amount), Details: keyed.Details{Key: key}}, DeriveAccountKey(accountIndex))
}

func (s *scenario) requireKeyStatus(accountIndex int, key protocol.IdempotencyKey, expected keyed.Status, expectedHeight uint64) {
	s.t.Helper()
	values, err := s.State.GetMany([]protocol.Hash{keyed.ComputeStateKey(DeriveAddress(accountIndex), key)})
	require.NoError(s.t, err)
	keyRange, err := keyed.DecodeKeyRange(values[0])
	require.NoError(s.t, err)
	require.Equal(s.t, expected, keyRange.GetStatus(key.Index))
	require.Equal(s.t, expectedHeight, keyRange.LastWriteHeight)
}

func runIdempotencyKeys(s *scenario) {
	s.addKeyedTransfer(protocol.ResultSucceeded, keyedPayer, newKey(1, 0), 1)
	s.addKeyedTransfer(protocol.ResultKeyConsumed, keyedPayer, newKey(1, 0), 1)
	s.addKeyedTransfer(protocol.ResultKeyConsumed, keyedPayer, newKey(1, 0), 5000)
	s.addKeyedTransfer(protocol.ResultSucceeded, otherKeyedPayer, newKey(1, 0), 2)
	s.addKeyedTransfer(protocol.ResultInsufficientFunds, keyedPayer, newKey(2, 0), 5000)
	s.commitBlock("a key pays once per account, is checked before the funds, and stays open after a failure")
	s.requireBalance(keyedPayee, 0, OpeningBalance+3)
	s.requireKeyStatus(keyedPayer, newKey(1, 0), keyed.StatusConsumed, s.Header.Height)
	s.requireKeyStatus(keyedPayer, newKey(1, 1), keyed.StatusOpen, s.Header.Height)
	s.requireKeyStatus(keyedPayer, newKey(2, 0), keyed.StatusOpen, 0)

	s.addKeyedTransfer(protocol.ResultKeyConsumed, keyedPayer, newKey(1, 0), 1)
	s.addKeyedTransfer(protocol.ResultSucceeded, keyedPayer, newKey(2, 0), 1)
	for _, index := range []uint64{3, 4, keyed.RangeSize - 1, keyed.RangeSize, math.MaxUint64} {
		s.addKeyedTransfer(protocol.ResultSucceeded, keyedPayer, newKey(1, index), 1)
	}
	s.commitBlock("a key stays consumed in later blocks; indexes at the ends of a byte, a range and a series")
	s.requireBalance(keyedPayee, 0, OpeningBalance+9)
	s.requireKeyStatus(keyedPayer, newKey(1, 0), keyed.StatusConsumed, s.Header.Height)
	s.requireKeyStatus(otherKeyedPayer, newKey(1, 0), keyed.StatusConsumed, s.Header.Height-1)
}

func runCancellation(s *scenario) {
	signer, canceled := DeriveAccountKey(keyedPayer), newKey(1, 1)
	s.addTransaction(protocol.ResultSucceeded, keyed.Cancel{Key: canceled, Asset: 1}, signer)
	s.addKeyedTransfer(protocol.ResultKeyCanceled, keyedPayer, canceled, 1)
	s.addKeyedTransfer(protocol.ResultSucceeded, otherKeyedPayer, canceled, 1)
	s.addTransaction(protocol.ResultKeyConsumed, keyed.Cancel{Key: newKey(1, 0)}, signer)
	s.addTransaction(protocol.ResultSucceeded, keyed.Cancel{Key: newKey(3, 0), Asset: math.MaxUint32}, signer)
	s.commitBlock("a cancel closes an open key of its signer only, whatever asset it names")

	s.addTransaction(protocol.ResultSucceeded, keyed.Cancel{Key: canceled}, signer)
	s.commitBlock("a repeated cancel succeeds and writes nothing")
	s.requireKeyStatus(keyedPayer, canceled, keyed.StatusCanceled, s.Header.Height-1)
	s.requireKeyStatus(keyedPayer, newKey(1, 0), keyed.StatusConsumed, s.Header.Height-1)
}

func runKeyedIssuanceAndSettlements(s *scenario) {
	const addedAsset, addedAssetIssuer = AssetCount, 5
	issuer, longest := DeriveAccountKey(addedAssetIssuer), strings.Repeat("r", reference.MaxSize)
	mint, burn := protocol.Mint(newTransfer(addedAssetIssuer, addedAsset, 10)), protocol.Burn{Asset: addedAsset, Amount: protocol.NewAmount(3)}
	both := keyed.Details{Key: newKey(4, 0), Reference: longest}
	s.addTransaction(protocol.ResultUnauthorized, keyed.Mint{Mint: mint, Details: both}, DeriveAccountKey(keyedPayer))
	s.addTransaction(protocol.ResultSucceeded, keyed.Mint{Mint: mint, Details: both}, issuer)
	s.addTransaction(protocol.ResultKeyConsumed, keyed.Burn{Burn: burn, Details: both}, issuer)
	s.addTransaction(protocol.ResultSucceeded, keyed.Burn{Burn: burn, Details: keyed.Details{Key: newKey(4, 1)}}, issuer)
	for range 2 {
		s.addTransaction(protocol.ResultSucceeded, keyed.Burn{Burn: burn, Details: keyed.Details{Reference: "R"}}, issuer)
	}
	s.commitBlock("keys of an account are shared by all formats, and a reference alone does not deduplicate")
	s.requireBalance(addedAssetIssuer, addedAsset, 1)

	swap := settlement.Settlement{Legs: []settlement.Leg{
		{From: DeriveAddress(keyedPayer), To: DeriveAddress(keyedPayee), Asset: 0, Amount: protocol.NewAmount(5)},
		{From: DeriveAddress(keyedPayee), To: DeriveAddress(keyedPayer), Asset: 1, Amount: protocol.NewAmount(4)},
	}}
	for _, expected := range []protocol.ResultCode{protocol.ResultSucceeded, protocol.ResultKeyConsumed} {
		s.addTransaction(expected, keyed.Settlement{Settlement: swap, Details: both}, DeriveAccountKey(keyedPayer), DeriveAccountKey(keyedPayee))
	}
	s.commitBlock("the key of a settlement belongs to the first debited account, and the header counts the settlement")
	s.requireBalance(keyedPayer, 1, OpeningBalance+4)
	s.requireKeyStatus(keyedPayer, both.Key, keyed.StatusConsumed, s.Header.Height)
	s.requireKeyStatus(keyedPayee, both.Key, keyed.StatusOpen, 0)
	require.Equal(s.t, []byte{0, 0, 0, 1}, s.Header.Extension[:4])
}

func runInvalidKeyedPayments(s *scenario) {
	signer, transfer := DeriveAccountKey(keyedPayer), newTransfer(keyedPayee, 0, 1)
	valid := keyed.Transfer{Transfer: transfer, Details: keyed.Details{Key: newKey(5, 0)}}
	s.requireMalformed("version 4 transfer without a key", keyed.Transfer{Transfer: transfer, Details: keyed.Details{Reference: "R"}}, signer)
	s.requireMalformed("version 4 mint without a key or a reference", keyed.Mint{Mint: protocol.Mint(transfer)}, signer)
	s.requireMalformed("zero series", keyed.Transfer{Transfer: transfer, Details: keyed.Details{Key: newKey(0, 1)}}, signer)
	s.requireMalformed("cancel of a zero series", keyed.Cancel{}, signer)
	s.requireMalformed("keyed transfer with two signers", valid, signer, DeriveAccountKey(keyedPayee))
	tooLong := valid
	tooLong.Reference = strings.Repeat("r", reference.MaxSize+1)
	s.requireMalformed("keyed transfer with a long reference", tooLong, signer)

	const flagsOffset = protocol.HashSize + 4 + protocol.AmountSize
	body := s.NewBody(valid, signer)
	body.Payload[flagsOffset] = 5
	s.requireRefusal("unknown payment flag", protocol.RefusalMalformed, body, signer)
	body.Payload[flagsOffset] = 3
	body.Payload = append(body.Payload, 0, 0, 0, 0)
	s.requireRefusal("empty reference after a key", protocol.RefusalMalformed, body, signer)
}

// addQuorumApprovals enacts a proposal of validator 0 in the set that runValidatorChanges leaves.
func (s *scenario) addQuorumApprovals(id protocol.Hash) {
	s.addApprove(protocol.ResultSucceeded, 1, id)
	s.addApprove(protocol.ResultSucceeded, 6, id)
}

func newUpdate(changes protocol.Parameters) protocol.Action {
	return protocol.UpdateParameters{Parameters: changes}
}

func runParameterUpdates(s *scenario) {
	expected, whole := s.System.Parameters, s.System.Parameters
	expected.NetworkName, expected.BlockIntervalMs, whole.ProposalLifetimeMs = "renamed", 500, 60_000
	rename := s.addPropose(protocol.ResultSucceeded, 0, newUpdate(protocol.Parameters{NetworkName: expected.NetworkName}))
	retime := s.addPropose(protocol.ResultSucceeded, 0, newUpdate(protocol.Parameters{BlockIntervalMs: expected.BlockIntervalMs}))
	outdated := s.addPropose(protocol.ResultSucceeded, 0, protocol.SetParameters{Parameters: whole})
	s.addPropose(protocol.ResultInvalidParameters, 0, newUpdate(protocol.Parameters{BlockIntervalMs: 10_001}))
	s.addPropose(protocol.ResultInvalidParameters, 0, newUpdate(protocol.Parameters{ReadinessNumerator: 6}))
	s.addQuorumApprovals(rename)
	s.addQuorumApprovals(retime)
	s.addApprove(protocol.ResultUnknownProposal, 1, outdated)
	s.commitBlock("an update changes only what it names, and closes proposals that replace all parameters")
	require.Equal(s.t, expected, s.System.Parameters)

	signer := DeriveValidatorKey(0)
	body := s.NewBody(protocol.Propose{Actions: []protocol.Action{newUpdate(expected)}}, signer)
	body.Format.Version = 1
	s.requireRefusal("version 4 action in a version 1 proposal", protocol.RefusalMalformed, body, signer)
	body = s.NewBody(protocol.Propose{Actions: []protocol.Action{newAddAsset("NOK")}}, signer)
	body.Format.Version = 4
	s.requireRefusal("version 4 proposal without a version 4 action", protocol.RefusalMalformed, body, signer)
}

// runRescheduling uses a temporary validator, so that the others' signal counters stay unused.
func runRescheduling(s *scenario) {
	const temporary = 7
	target := protocol.VersionDigest{Version: s.System.Version + 1, Digest: protocol.Hash{3}}
	s.addQuorumApprovals(s.addPropose(protocol.ResultSucceeded, 0,
		newAddValidator(derivePublicKey(temporary), 100), newUpdate(protocol.Parameters{ActivationDelay: 1000})))
	s.addSignal(protocol.ResultSucceeded, temporary, 1, target)
	s.commitBlock("an upgrade is scheduled far ahead")
	scheduledHeight := s.Header.Height + 1000

	s.addPropose(protocol.ResultSucceeded, temporary, newUpdate(protocol.Parameters{ActivationDelay: 1000, BlockIntervalMs: 400}))
	s.commitBlock("an unchanged activation delay keeps the schedule")
	require.Equal(s.t, scheduledHeight, s.System.Schedule.Height)

	s.addPropose(protocol.ResultSucceeded, temporary, newUpdate(protocol.Parameters{ActivationDelay: ActivationDelay}))
	s.commitBlock("a changed activation delay reschedules")
	require.Equal(s.t, s.Header.Height+ActivationDelay, s.System.Schedule.Height)

	s.addPropose(protocol.ResultSucceeded, temporary, protocol.RemoveValidator{PublicKey: derivePublicKey(temporary)})
	s.commitBlock("the ready validator leaves")
	require.Zero(s.t, s.System.Schedule)
}

func runAssetTable(s *scenario) {
	expected := slices.Concat(s.System.Assets, []protocol.Asset{{Code: "NOK", Issuer: DeriveAddress(5)}})
	s.addQuorumApprovals(s.addPropose(protocol.ResultSucceeded, 0, newAddAsset("NOK")))
	for _, name := range []string{"the header commits to an asset that its block adds", "the next header repeats the asset table"} {
		s.commitBlock(name)
		table, hasTable := s.Header.FindAssetTable()
		require.True(s.t, hasTable)
		require.Equal(s.t, protocol.NewAssetTable(expected), table)
	}
}
