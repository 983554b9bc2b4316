package conformance

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// Accounts from firstEmptyAccount on have no opening balance.
const firstEmptyAccount = 100

// largeHolder receives largeAmount of asset 1, which brings its supply to the maximum.
const largeHolder = firstEmptyAccount + 2

var largeAmount, _ = protocol.MaxAmount().Sub(protocol.NewAmount(40 * OpeningBalance))

func newTransfer(recipientIndex int, asset protocol.AssetID, amount uint64) protocol.Transfer {
	return protocol.Transfer{To: DeriveAddress(recipientIndex), Asset: asset, Amount: protocol.NewAmount(amount)}
}

func runTransfers(s *scenario) {
	sender := DeriveAccountKey(2)
	s.addTransaction(protocol.ResultSucceeded, newTransfer(3, 0, 1), sender)
	s.addTransaction(protocol.ResultInsufficientFunds, newTransfer(3, 0, 1000), sender)
	s.addTransaction(protocol.ResultSucceeded, newTransfer(2, 0, 999), sender)
	s.addTransaction(protocol.ResultInsufficientFunds, newTransfer(2, 0, 1000), sender)
	s.addTransaction(protocol.ResultInsufficientFunds, protocol.Transfer{To: DeriveAddress(3), Amount: protocol.MaxAmount()}, sender)
	s.addTransaction(protocol.ResultUnknownAsset, newTransfer(2, AssetCount, 5000), sender)
	s.commitBlock("transfers: exact, overdrawn, to the sender, maximum amount, unknown asset")
	s.requireBalance(2, 0, 999)
	s.requireBalance(3, 0, 1001)

	s.addTransaction(protocol.ResultInsufficientFunds, newTransfer(firstEmptyAccount+1, 0, 9), DeriveAccountKey(firstEmptyAccount))
	s.addTransaction(protocol.ResultSucceeded, newTransfer(firstEmptyAccount, 0, 999), sender)
	s.addTransaction(protocol.ResultSucceeded, newTransfer(3, 0, 9), DeriveAccountKey(firstEmptyAccount))
	s.commitBlock("a balance exists from its first credit and remains at zero")
	s.requireBalance(2, 0, 0)
	s.requireBalance(firstEmptyAccount, 0, 990)
	require.Empty(s.t, s.readBalance(firstEmptyAccount+1, 0))
}

func runIssuance(s *scenario) {
	issuer, otherIssuer := DeriveAccountKey(0), DeriveAccountKey(1)
	s.addTransaction(protocol.ResultSucceeded, protocol.Mint(newTransfer(4, 0, 500)), issuer)
	s.addTransaction(protocol.ResultSucceeded, protocol.Burn{Amount: protocol.NewAmount(200)}, issuer)
	s.addTransaction(protocol.ResultInsufficientFunds, protocol.Burn{Amount: protocol.NewAmount(801)}, issuer)
	s.addTransaction(protocol.ResultUnauthorized, protocol.Mint{Amount: protocol.MaxAmount()}, otherIssuer)
	s.addTransaction(protocol.ResultUnauthorized, protocol.Burn{Amount: protocol.MaxAmount()}, otherIssuer)
	s.addTransaction(protocol.ResultUnknownAsset, protocol.Mint(newTransfer(4, 1<<32-1, 1)), issuer)
	s.addTransaction(protocol.ResultSucceeded, protocol.Mint{To: DeriveAddress(largeHolder), Asset: 1, Amount: largeAmount}, otherIssuer)
	s.addTransaction(protocol.ResultOverflow, protocol.Mint(newTransfer(4, 1, 1)), otherIssuer)
	s.commitBlock("mint and burn: by the issuer, by others, up to and past the maximum supply")
	s.requireBalance(0, 0, 800)
	s.requireBalance(4, 0, 1500)
	require.Equal(s.t, []protocol.Amount{protocol.NewAmount(40_300)}, s.readWords(protocol.ComputeSupplyKey(0)))
	require.Equal(s.t, []protocol.Amount{protocol.MaxAmount()}, s.readWords(protocol.ComputeSupplyKey(1)))
}

func runInvalidTransactions(s *scenario) {
	key, blockTimeMs := DeriveAccountKey(3), s.NewInput().TimeMs
	for _, testCase := range []struct {
		name     string
		expected protocol.RefusalCode
		modify   func(*protocol.Body)
	}{
		{"next version", protocol.RefusalFeatureNotActive, func(b *protocol.Body) { b.Format.Version = s.System.Version + 1 }},
		{"last version and another network", protocol.RefusalFeatureNotActive, func(b *protocol.Body) { b.Format.Version, b.Genesis = 0xFFFF, protocol.Hash{} }},
		{"another network and no payload", protocol.RefusalWrongNetwork, func(b *protocol.Body) { b.Genesis, b.Payload = protocol.Hash{}, nil }},
		{"version 0", protocol.RefusalMalformed, func(b *protocol.Body) { b.Format.Version = 0 }},
		{"unknown kind", protocol.RefusalMalformed, func(b *protocol.Body) { b.Format.Kind = 0xFF }},
		{"trailing payload byte", protocol.RefusalMalformed, func(b *protocol.Body) { b.Payload = append(b.Payload, 0) }},
		{"truncated payload", protocol.RefusalMalformed, func(b *protocol.Body) { b.Payload = b.Payload[1:] }},
		{"expired by 1 ms", protocol.RefusalExpired, func(b *protocol.Body) { b.ExpiryMs = blockTimeMs - 1 }},
		{"expiry 1 ms too far", protocol.RefusalExpiryTooFar, func(b *protocol.Body) { b.ExpiryMs = blockTimeMs + protocol.MaxValidityMs + 1 }},
	} {
		body := s.NewBody(newTransfer(2, 0, 1), key)
		testCase.modify(&body)
		s.requireRefusal(testCase.name, testCase.expected, body, key)
	}
	s.requireMalformed("zero amount", newTransfer(2, 0, 0), key)
	s.requireMalformed("transfer with two signers", newTransfer(2, 0, 1), key, DeriveAccountKey(2))
	s.requireMalformed("signal with a repeated version", protocol.Signal{Versions: []protocol.VersionDigest{{Version: 2}, {Version: 2}}}, key)
	s.requireMalformed("proposal without actions", protocol.Propose{}, key)

	id := s.addTransaction(protocol.ResultSucceeded, newTransfer(2, 0, 1), key)
	s.commitBlock("expiry equal to the block time", func(input *rules.Input) { input.TimeMs = id.ExpiryMs() })

	body := s.NewBody(newTransfer(2, 0, 1), key)
	body.ExpiryMs = s.NewInput().TimeMs + protocol.MaxValidityMs
	transaction, err := body.Sign(key)
	require.NoError(s.t, err)
	_, err = s.AppendBlock("latest valid expiry", s.NewInput(transaction))
	require.NoError(s.t, err)
}

func runInvalidHeaders(s *scenario) {
	makeLeaderless := func(input *rules.Input) {
		input.ProposerIndex, input.TimeMs = protocol.NoProposer, input.Parent.TimeMs+1
	}
	s.requireInvalidBlock("time of the parent", func(input *rules.Input) { input.TimeMs = input.Parent.TimeMs })
	s.requireInvalidBlock("proposer outside the set", func(input *rules.Input) { input.ProposerIndex = 5 })
	s.requireInvalidBlock("unscheduled next version", func(input *rules.Input) { input.NextVersion++ })
	s.requireInvalidBlock("decreasing next version", func(input *rules.Input) { input.NextVersion-- })
	s.requireInvalidBlock("leaderless with a chosen time", func(input *rules.Input) { input.ProposerIndex = protocol.NoProposer })
	s.requireInvalidBlock("leaderless with a transaction", func(input *rules.Input) {
		makeLeaderless(input)
		input.Transactions = protocol.Transactions{s.SignOperation(newTransfer(2, 0, 1), DeriveAccountKey(3))}
	})
	s.commitBlock("leaderless", makeLeaderless)
}

func runReferences(s *scenario) {
	key := DeriveAccountKey(10)
	newReference := func(text string) reference.Transfer {
		return reference.Transfer{Transfer: newTransfer(11, 0, 400), Reference: text}
	}
	s.addTransaction(protocol.ResultSucceeded, newReference("INV-1"), key)
	s.addTransaction(protocol.ResultSucceeded, newReference(strings.Repeat("é", 70)), key)
	s.addTransaction(protocol.ResultInsufficientFunds, newReference("\x00"), key)
	s.commitBlock("references")
	s.requireBalance(11, 0, 1800)
	s.requireMalformed("empty reference", newReference(""), key)
	s.requireMalformed("reference of 141 bytes", newReference(strings.Repeat("r", 141)), key)
	s.requireMalformed("reference with a surrogate", newReference("\xed\xa0\x80"), key)

	body := s.NewBody(protocol.Mint(newTransfer(11, 0, 1)), key)
	body.Format.Version = 2
	s.requireRefusal("version 1 format labeled as version 2", protocol.RefusalMalformed, body, key)
}

func runCumulativeDebits(s *scenario) {
	s.addTransaction(protocol.ResultSucceeded, newTransfer(13, 0, 30), DeriveAccountKey(12))
	s.addTransaction(protocol.ResultSucceeded, newTransfer(12, 0, 5), DeriveAccountKey(12))
	s.addTransaction(protocol.ResultInsufficientFunds, newTransfer(14, 0, 971), DeriveAccountKey(12))
	for range 2 {
		transfer := protocol.Transfer{To: DeriveAddress(largeHolder), Asset: 1, Amount: largeAmount}
		s.addTransaction(protocol.ResultSucceeded, transfer, DeriveAccountKey(largeHolder))
	}
	s.commitBlock("cumulative debits are added on write and wrap")
	wrappedDebits, ok := largeAmount.Add(largeAmount)
	require.False(s.t, ok)
	require.Equal(s.t, []protocol.Amount{largeAmount, wrappedDebits}, s.readBalance(largeHolder, 1))
	require.Equal(s.t, []protocol.Amount{protocol.NewAmount(970), protocol.NewAmount(35)}, s.readBalance(12, 0))
	require.Equal(s.t, []protocol.Amount{protocol.NewAmount(1030), {}}, s.readBalance(13, 0))
	require.Equal(s.t, []protocol.Amount{protocol.NewAmount(1000)}, s.readBalance(14, 0))
}

func newLeg(senderIndex, recipientIndex int, asset protocol.AssetID, amount uint64) settlement.Leg {
	return settlement.Leg{From: DeriveAddress(senderIndex), To: DeriveAddress(recipientIndex), Asset: asset, Amount: protocol.NewAmount(amount)}
}

func newSettlement(legs ...settlement.Leg) settlement.Settlement {
	return settlement.Settlement{Legs: legs}
}

func runSettlements(s *scenario) {
	first, second := DeriveAccountKey(20), DeriveAccountKey(21)
	forward, backward := newLeg(20, 21, 0, 0), newLeg(21, 20, 0, 0)
	forward.Amount, backward.Amount = protocol.MaxAmount(), protocol.MaxAmount()
	s.addTransaction(protocol.ResultSucceeded, newSettlement(newLeg(20, 21, 0, 5), newLeg(21, 20, 1, 4)), first, second)
	s.addTransaction(protocol.ResultSucceeded, newSettlement(newLeg(20, 21, 0, 9000), newLeg(21, 20, 0, 8005)), first, second)
	s.addTransaction(protocol.ResultInsufficientFunds, newSettlement(newLeg(21, 22, 0, 5), newLeg(20, 22, 0, 1)), second, first)
	s.addTransaction(protocol.ResultUnknownAsset, newSettlement(newLeg(20, 21, 0, 1), newLeg(20, 21, AssetCount, 1)), first)
	s.addTransaction(protocol.ResultSucceeded, newSettlement(forward, forward, backward, backward), first, second)
	s.addTransaction(protocol.ResultInsufficientFunds, newSettlement(forward, newLeg(20, 21, 0, 1)), first)
	s.addTransaction(protocol.ResultSucceeded, newSettlement(slices.Repeat([]settlement.Leg{newLeg(20, 20, 0, 7)}, 16)...), first)
	s.commitBlock("settlements: netting, atomicity, gross sums past 128 bits, 16 legs")
	s.requireBalance(20, 0, 0)
	s.requireBalance(21, 0, 2000)
	s.requireBalance(22, 0, 1000)
	s.requireBalance(20, 1, 1004)
	require.Equal(s.t, []byte{0, 0, 0, 4}, s.Header.Extension[:4])
}

func runInvalidSettlements(s *scenario) {
	first, second := DeriveAccountKey(20), DeriveAccountKey(21)
	forward, backward := newLeg(20, 21, 0, 1), newLeg(21, 20, 0, 1)
	s.requireMalformed("one leg", newSettlement(forward), first)
	s.requireMalformed("17 legs", newSettlement(slices.Repeat([]settlement.Leg{forward}, 17)...), first)
	s.requireMalformed("missing signer", newSettlement(forward, backward), first)
	s.requireMalformed("extra signer", newSettlement(forward, forward), first, second)
	s.requireMalformed("repeated signer", newSettlement(forward, backward), first, first)
	s.requireMalformed("signers out of order", newSettlement(forward, backward), second, first)
}
