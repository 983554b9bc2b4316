package v6

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
)

// prune deletes dated records. The rules check each one, so a faulty validator can only waste reads.
type prune struct {
	// Instruction checks that a validator signed, and has no key.
	rules.Instruction
	records []record.Locator
}

var decodeValidatorsPrune = v1.NewSystemDecoder(record.ReadPrune, applyPrune)

func decodePrune(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
	start := *r
	return &prune{Instruction: decodeValidatorsPrune(r, transaction, signer), records: record.ReadPrune(&start).Records}
}

func (p *prune) AddKeys(keys *protocol.KeyList) {
	for _, locator := range p.records {
		keys.AddComputedKey(locator.StateKey())
	}
}

func (p *prune) DescribeKey(keyIndex int) string {
	return fmt.Sprintf("payment record %x", p.records[keyIndex])
}

func applyPrune(context *rules.Context, _ *protocol.Transaction, operation record.Prune) protocol.ResultCode {
	for keyIndex := range operation.Records {
		stored := rules.DecodeValue(context, keyIndex, record.Decode)
		if lastMs, isPrunable := stored.FindLastRetainedMs(context.GetSystem().PaymentPolicy); isPrunable && context.IsTimeAfter(lastMs) {
			context.DeleteValue(keyIndex)
		}
	}
	return protocol.ResultSucceeded
}
