package v6

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// restrictEarlierKeyedFormats ends the keyed formats of version 4 for an account that has migrated.
// Release 4 derives a payment's key from its contents, so such a payment could repeat an ID that has a record.
func restrictEarlierKeyedFormats(definition *rules.Definition) {
	for _, operation := range []protocol.Operation{keyed.Transfer{}, keyed.Mint{}, keyed.Burn{}, keyed.Settlement{}, keyed.Cancel{}, account.Delegated{}} {
		decode := definition.FindDecoder(operation.Format())
		definition.SetOperation(operation.Format(), func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) rules.Instruction {
			instruction := decode(r, transaction, signer)
			if r.Finish() != nil {
				return nil
			}
			decoded, err := new(payment.Decoder).DecodePayload(transaction.Format(), transaction.Payload(), signer)
			if err != nil {
				r.Failf("%v", err)
			}
			if decoded.Key.IsZero() {
				return instruction
			}
			accounts := decoded.ListAuthorizingAccounts()
			return &earlierKeyed{
				operation: instruction, isCancel: len(decoded.Legs) == 0,
				claim: claim{parties: parties{addresses: accounts, accountCount: len(accounts)}, key: decoded.Key, owner: record.FindOwner(accounts)},
			}
		})
	}
}

// earlierKeyed is a keyed payment or a cancel of version 4. It only reads the keys of its claim, which follow those of operation.
type earlierKeyed struct {
	operation rules.Instruction
	claim
	isCancel bool
}

func (e *earlierKeyed) AddKeys(keys *protocol.KeyList) {
	e.operation.AddKeys(keys)
	e.addKeys(keys)
}

func (e *earlierKeyed) DescribeKey(keyIndex int) string {
	if offset := keyIndex - len(rules.ListKeys(e.operation)); offset >= 0 {
		return e.describeKey(offset)
	}
	return e.operation.DescribeKey(keyIndex)
}

func (e *earlierKeyed) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	return e.operation.Admit(system, values[:len(values)-e.countKeys()])
}

func (e *earlierKeyed) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	if operationValues := values[:len(values)-e.countKeys()]; keyIndex < len(operationValues) {
		return e.operation.PredictEntry(system, keyIndex, operationValues)
	}
	return rules.NoEntry
}

// Apply reports a closed key even after a migration. Clients of releases 4 and 5 take any other failure for an unpaid payment.
func (e *earlierKeyed) Apply(context *rules.Context) protocol.ResultCode {
	firstKeyIndex := context.CountKeys() - e.countKeys()
	if !context.GetSystem().PaymentPolicy.HasOnlyRecords && e.countMigrated(context, firstKeyIndex) == 0 {
		// An ID gets a record only once its owner has migrated, so there is none to check.
		return context.ApplyNested(e.operation, firstKeyIndex)
	}
	switch _, status := e.readStatus(context, firstKeyIndex); {
	case status == keyed.StatusConsumed:
		return protocol.ResultKeyConsumed
	case status == keyed.StatusCanceled && !e.isCancel:
		return protocol.ResultKeyCanceled
	default:
		return protocol.ResultMigrated
	}
}
