package v1

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// systemHandler executes an operation whose signer is known to be a validator.
type systemHandler[T any] func(*rules.Context, *protocol.Transaction, T) protocol.ResultCode

// systemInstruction is a signal, a report or a governance transaction. Only a member of
// the latest validator set may sign it, and it accesses only the system state.
type systemInstruction[T any] struct {
	transaction *protocol.Transaction
	validator   protocol.PublicKey
	operation   T
	handler     systemHandler[T]
}

// NewSystemDecoder returns the decoder of an operation that only a validator's voting key may sign.
func NewSystemDecoder[T any](read func(*codec.Reader) T, handler systemHandler[T]) rules.Decoder {
	return func(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
		CheckSingleSigner(r, transaction)
		return &systemInstruction[T]{transaction: transaction, validator: transaction.Signer(0), operation: read(r), handler: handler}
	}
}

func (s *systemInstruction[T]) AddKeys(*protocol.KeyList) {}

func (s *systemInstruction[T]) DescribeKey(int) string { return "" }

func (s *systemInstruction[T]) Admit(system *rules.System, _ [][]byte) *protocol.Refusal {
	if getPower(system, s.validator) == 0 {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "public key %s is not a validator", s.validator)
	}
	return nil
}

func (s *systemInstruction[T]) Apply(context *rules.Context) protocol.ResultCode {
	if getPower(context.GetSystem(), s.validator) == 0 {
		return protocol.ResultUnauthorized
	}
	return s.handler(context, s.transaction, s.operation)
}

// getPower returns the power of key in the latest validator set, or 0.
func getPower(system *rules.System, key protocol.PublicKey) uint64 {
	if index, isMember := system.NextValidators.FindIndex(key); isMember {
		return system.NextValidators.At(index).Power
	}
	return 0
}

// ApplySignal stores signal unless it is stale.
func ApplySignal(context *rules.Context, transaction *protocol.Transaction, signal protocol.Signal) protocol.ResultCode {
	validator := transaction.Signer(0)
	if stored, exists := context.GetSystem().FindSignal(validator); exists && signal.Counter <= stored.Counter {
		return protocol.ResultStaleSignal
	}
	context.EditSystem().Signals[validator] = &signal
	return protocol.ResultSucceeded
}
