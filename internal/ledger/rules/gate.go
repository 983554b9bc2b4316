package rules

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Decode parses a submitted transaction and applies Check. The version gate
// comes first, so every release refuses a newer format in the same way without
// parsing it. The error is a *protocol.Refusal.
func (r *Registry) Decode(system *System, encoded []byte) (*protocol.Transaction, error) {
	transaction, err := decodeEnvelope(system, encoded)
	if err == nil {
		err = r.Check(system, transaction)
	}
	if err != nil {
		return nil, err
	}
	return transaction, nil
}

// Check returns a *protocol.Refusal unless the transaction's format is active,
// its network is this one and its payload is well-formed. Admission, proposal,
// validation and replay all pass through it. It checks no signature or expiry.
func (r *Registry) Check(system *System, transaction *protocol.Transaction) error {
	if _, refusal := r.decodeInstruction(system, transaction); refusal != nil {
		return refusal
	}
	return nil
}

// AppendKeys appends the state keys that executing the transaction reads, or
// nothing if it fails Check.
func (r *Registry) AppendKeys(keys []protocol.Hash, system *System, transaction *protocol.Transaction) []protocol.Hash {
	instruction, refusal := r.decodeInstruction(system, transaction)
	if refusal != nil {
		return keys
	}
	return append(keys, ListKeys(instruction)...)
}

// CheckExpiry returns a *protocol.Refusal unless a block with time blockTimeMs
// may include the transaction. The code RefusalExpired here says nothing about
// earlier blocks, which the caller must consult before it answers a client.
func CheckExpiry(id protocol.TransactionID, blockTimeMs uint64) error {
	expiryMs := id.ExpiryMs()
	if expiryMs < blockTimeMs {
		return protocol.NewRefusal(protocol.RefusalExpired, "expiry_ms %d is before block time %d", expiryMs, blockTimeMs)
	}
	if expiryMs-blockTimeMs > protocol.MaxValidityMs {
		return protocol.NewRefusal(protocol.RefusalExpiryTooFar, "expiry_ms %d is more than %d ms after block time %d",
			expiryMs, protocol.MaxValidityMs, blockTimeMs)
	}
	return nil
}

// IsSystemTransaction reports whether the transaction is a readiness signal,
// a proposer report or part of governance.
func IsSystemTransaction(transaction *protocol.Transaction) bool {
	kind := transaction.Format().Kind
	return protocol.KindSignal <= kind && kind <= protocol.KindWithdraw || kind == protocol.KindDelegatedGovernance || kind == protocol.KindProposerReport
}

func decodeEnvelope(system *System, encoded []byte) (*protocol.Transaction, error) {
	if refusal := system.checkActive(protocol.PeekVersion(encoded)); refusal != nil {
		return nil, refusal
	}
	return protocol.DecodeTransaction(encoded)
}

func (s *System) checkActive(version protocol.Version) *protocol.Refusal {
	if version > s.Version {
		return protocol.NewRefusal(protocol.RefusalFeatureNotActive,
			"transaction requires protocol version %d, the active version is %d", version, s.Version)
	}
	return nil
}

func (r *Registry) decodeInstruction(system *System, transaction *protocol.Transaction) (Instruction, *protocol.Refusal) {
	definition, err := r.findDefinition(system)
	if err != nil {
		return nil, protocol.NewRefusal(protocol.RefusalUnavailable, "%v", err)
	}
	if prepared := definition.findPreparation(system, transaction); prepared != nil {
		return prepared.instruction, nil
	}
	return definition.decodeInstruction(new(codec.Reader), system, transaction, transaction.Signer(0).Address())
}

// decodeInstruction overwrites reader, which lets a loop allocate only one.
func (d *Definition) decodeInstruction(
	reader *codec.Reader, system *System, transaction *protocol.Transaction, signer protocol.Address,
) (Instruction, *protocol.Refusal) {
	format := transaction.Format()
	if refusal := system.checkActive(format.Version); refusal != nil {
		return nil, refusal
	}
	if transaction.Genesis() != system.Genesis {
		return nil, protocol.NewRefusal(protocol.RefusalWrongNetwork,
			"transaction is signed for genesis %s, expected %s", transaction.Genesis(), system.Genesis)
	}
	decode := d.FindDecoder(format)
	if decode == nil {
		return nil, protocol.NewRefusal(protocol.RefusalMalformed,
			"protocol version %d introduces no transaction of kind %d", format.Version, format.Kind)
	}
	*reader = *codec.NewReader(transaction.Payload())
	instruction := decode(reader, transaction, signer)
	if err := reader.Finish(); err != nil {
		return nil, protocol.NewRefusal(protocol.RefusalMalformed, "transaction of kind %d: %v", format.Kind, err)
	}
	if binder, isBinder := instruction.(NetworkBinder); isBinder {
		binder.BindNetwork(system)
	}
	return instruction, nil
}
