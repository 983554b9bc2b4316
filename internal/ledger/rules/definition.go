// Package rules decides which transactions and blocks are valid and what they
// do to the state. It holds what all protocol versions share: the version gate,
// the execution pipeline and activation. Packages v1, v2 and so on each supply
// a Definition.
//
// Every result is a pure function of the arguments. Nothing here or in a
// version's package iterates over a map, or uses floating point, a clock or
// randomness.
package rules

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Definition is the rules of one protocol version. A version copies its
// predecessor's definition and changes the fields that differ.
type Definition struct {
	Version protocol.Version
	Config  Config
	// Vectors is the JSON of the version's frozen conformance vectors, whose
	// execution yields the rules digest.
	Vectors []byte
	// Operations lists the transaction formats that the version accepts.
	Operations []Operation
	// WriteBalance encodes the state value of a balance that a transaction
	// writes. It starts with the amount in every version.
	WriteBalance func(w *codec.Writer, update BalanceUpdate)
	// BuildHeaderExtension returns Header.Extension from the parent's system state
	// and the execution's Results and System. If nil, the extension is empty.
	BuildHeaderExtension func(parent *System, input Input, execution *Execution) []byte
}

// BalanceUpdate is one transaction's change to one balance.
type BalanceUpdate struct {
	// Previous is the state value before the transaction, or nil.
	Previous []byte
	// Amount is the new balance.
	Amount protocol.Amount
	// Debited is the sum of the transaction's debits, modulo 2^128.
	Debited protocol.Amount
}

// Operation binds a transaction format to its behavior.
type Operation struct {
	Format protocol.Format
	Decode Decoder
}

// Decoder reads the payload of transaction from r and checks its list of
// signers, the first of which has the address signer. It reports errors through r.
type Decoder func(r *codec.Reader, transaction *protocol.Transaction, signer protocol.Address) Instruction

// Instruction is a decoded, well-formed transaction. It is immutable: several
// executions may share it.
type Instruction interface {
	// AddKeys adds the distinct keys outside the system state that the
	// instruction accesses. Admit and Apply refer to them by index.
	AddKeys(keys *protocol.KeyList)
	// DescribeKey names the key at keyIndex, for divergence reports.
	DescribeKey(keyIndex int) string
	// Admit applies the admission policy to the values of those keys. It is not
	// a validity rule: Apply must handle an instruction that Admit refuses.
	Admit(system *System, values [][]byte) *protocol.Refusal
	// PredictEntry tells the admission policy what a success would create at
	// keyIndex, whose element of values is nil.
	PredictEntry(system *System, keyIndex int, values [][]byte) NewEntry
	// Apply executes the instruction.
	Apply(context *Context) protocol.ResultCode
}

// SignerReader is an Instruction that needs the signers of an account that the system state
// determines. Admit receives their value after those of its keys, and Apply calls Context.ReadSigners.
type SignerReader interface {
	FindSigningAccount(system *System) protocol.Address
}

// NetworkBinder is an Instruction whose keys depend on how its network began.
type NetworkBinder interface {
	// BindNetwork completes the decoding. A prepared instruction outlives blocks, so it may use only what never changes after the genesis.
	BindNetwork(system *System)
}

// AdmissionReducer is an Instruction whose admission need not read all its keys.
type AdmissionReducer interface {
	// ReduceForAdmission returns the instruction that admission checks instead, and the growth that this omits.
	ReduceForAdmission() (Instruction, Growth)
}

// SetOperation adds format to the table or replaces its decoder, without
// affecting copies of the definition.
func (d *Definition) SetOperation(format protocol.Format, decode Decoder) {
	others := slices.DeleteFunc(slices.Clone(d.Operations), func(operation Operation) bool { return operation.Format == format })
	d.Operations = slices.Concat(others, []Operation{{Format: format, Decode: decode}})
}

// FindDecoder returns the decoder of format, or nil.
func (d *Definition) FindDecoder(format protocol.Format) Decoder {
	for _, operation := range d.Operations {
		if operation.Format == format {
			return operation.Decode
		}
	}
	return nil
}
