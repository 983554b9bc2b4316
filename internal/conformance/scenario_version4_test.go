package conformance

import (
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/valuedate"
)

func init() {
	scenarioParts = append(scenarioParts,
		scenarioPart{4, "transfers", runTransfersOfVersion4},
		scenarioPart{4, "cumulative debits", runCumulativeDebitsOfVersion4},
		scenarioPart{4, "value dates", runValueDates},
	)
}

func runTransfersOfVersion4(s *scenario) {
	sender, toSender := DeriveAccountKey(2), newTransfer(2, 0, 1)
	s.addTransaction(protocol.ResultSucceeded, newTransfer(3, 0, 1), sender)
	s.addTransaction(protocol.ResultInsufficientFunds, newTransfer(3, 0, 1000), sender)
	s.addTransaction(protocol.ResultUnknownAsset, newTransfer(3, AssetCount, 1), sender)
	s.addTransaction(valuedate.ResultSelfTransfer, toSender, sender)
	s.addTransaction(valuedate.ResultSelfTransfer, reference.Transfer{Transfer: toSender, Reference: "INV-1"}, sender)
	s.addTransaction(valuedate.ResultSelfTransfer, valuedate.Transfer{Transfer: toSender}, sender)
	s.addTransaction(valuedate.ResultSelfTransfer, newTransfer(2, AssetCount, 5000), sender)
	s.addTransaction(protocol.ResultSucceeded, newTransfer(firstEmptyAccount, 0, 999), sender)
	s.commitBlock("a transfer to the sender fails in every format, before the checks of asset and funds")
	s.requireBalance(2, 0, 0)
	s.requireBalance(firstEmptyAccount, 0, 999)
}

func runCumulativeDebitsOfVersion4(s *scenario) {
	s.addTransaction(protocol.ResultSucceeded, newTransfer(13, 0, 30), DeriveAccountKey(12))
	s.addTransaction(valuedate.ResultSelfTransfer, newTransfer(12, 0, 5), DeriveAccountKey(12))
	s.commitBlock("a transfer to the sender adds no debit")
	require.Equal(s.t, []protocol.Amount{protocol.NewAmount(970), protocol.NewAmount(30)}, s.readBalance(12, 0))
}

func runValueDates(s *scenario) {
	key, blockTimeMs := DeriveAccountKey(30), s.NewInput().TimeMs
	s.addTransaction(protocol.ResultSucceeded, valuedate.Transfer{Transfer: newTransfer(31, 0, 1), NotBeforeMs: blockTimeMs}, key)
	s.addTransaction(valuedate.ResultTooEarly, valuedate.Transfer{Transfer: newTransfer(31, 0, 2), NotBeforeMs: blockTimeMs + 1}, key)
	s.addTransaction(valuedate.ResultTooEarly, valuedate.Transfer{Transfer: newTransfer(30, 0, 4), NotBeforeMs: 1<<64 - 1}, key)
	s.commitBlock("value dates: at the block time, 1 ms later, and checked first")
	s.requireBalance(31, 0, 1001)

	body := s.NewBody(newTransfer(31, 0, 1), key)
	body.Format.Version = 4
	s.requireRefusal("version 4 transfer without a value date", protocol.RefusalMalformed, body, key)
}
