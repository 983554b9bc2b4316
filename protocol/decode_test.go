package protocol_test

import (
	"encoding"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// requireCanonical requires that read rejects data or yields a value whose only
// encoding is data.
func requireCanonical[T codec.Encoder](t *testing.T, data []byte, read func(*codec.Reader) T) {
	t.Helper()
	if value, err := codec.Decode(data, read); err == nil {
		require.Equal(t, data, codec.Encode(value), "%T", value)
	} else {
		require.ErrorIs(t, err, codec.ErrMalformed)
	}
}

func newVectorBlock(t testing.TB) *protocol.Block {
	block := &protocol.Block{}
	for _, vector := range loadVectors(t, "transactions") {
		transaction, err := protocol.DecodeTransaction(vector.Encoded)
		require.NoError(t, err)
		block.Transactions = append(block.Transactions, transaction)
	}
	block.Header.TransactionCount, block.Header.PayloadHash = uint32(len(block.Transactions)), block.Transactions.ComputeHash()
	return block
}

func TestReadBlockRequiresMatchingPayload(t *testing.T) {
	block := newVectorBlock(t)
	require.Equal(t, block, mustDecode(t, codec.Encode(block), protocol.ReadBlock))
	block.Transactions[0], block.Transactions[1] = block.Transactions[1], block.Transactions[0]
	_, err := codec.Decode(codec.Encode(block), protocol.ReadBlock)
	require.ErrorContains(t, err, "does not match its header")
}

func TestPayloadHashAndSizeMatchEncoding(t *testing.T) {
	for list := newVectorBlock(t).Transactions; len(list) < 200; list = append(list, list...) {
		require.Equal(t, protocol.ComputeHash(protocol.DomainPayload, codec.Encode(list)), list.ComputeHash())
		require.Len(t, codec.Encode(list), list.ComputeSize())
	}
}

func FuzzDecodeTransaction(f *testing.F) {
	for _, transaction := range newVectorBlock(f).Transactions {
		f.Add(transaction.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := protocol.DecodeTransaction(data)
		if err != nil {
			require.IsType(t, &protocol.Refusal{}, err)
			return
		}
		body := protocol.Body{
			Format: decoded.Format(), Genesis: decoded.Genesis(), ExpiryMs: decoded.ID().ExpiryMs(), Nonce: decoded.Nonce(), Payload: decoded.Payload(),
		}
		var signatures []protocol.Signature
		for index := range decoded.SignerCount() {
			body.Signers, signatures = append(body.Signers, decoded.Signer(index)), append(signatures, decoded.Signature(index))
		}
		rebuilt, err := body.AttachSignatures(signatures...)
		require.NoError(t, err)
		require.Equal(t, data, rebuilt.Bytes())
		require.Equal(t, decoded.ID(), body.ComputeID())
		if interpreted, err := payment.Decode(body); err == nil {
			require.NotEmpty(t, interpreted.Kind)
		}
	})
}

func FuzzDecodeOperations(f *testing.F) {
	for _, transaction := range newVectorBlock(f).Transactions {
		f.Add(transaction.Payload())
	}
	f.Add(codec.Encode(&protocol.Proposal{Actions: []protocol.Action{protocol.SetPower{}}, Approvals: []protocol.PublicKey{{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireCanonical(t, data, protocol.ReadTransfer)
		requireCanonical(t, data, protocol.ReadMint)
		requireCanonical(t, data, protocol.ReadBurn)
		requireCanonical(t, data, protocol.ReadSignal)
		requireCanonical(t, data, protocol.ReadPropose)
		requireCanonical(t, data, protocol.ReadApprove)
		requireCanonical(t, data, protocol.ReadWithdraw)
		requireCanonical(t, data, protocol.ReadProposal)
		requireCanonical(t, data, reference.ReadTransfer)
		requireCanonical(t, data, settlement.ReadSettlement)
		requireCanonical(t, data, keyed.ReadTransfer)
		requireCanonical(t, data, keyed.ReadMint)
		requireCanonical(t, data, keyed.ReadBurn)
		requireCanonical(t, data, keyed.ReadSettlement)
		requireCanonical(t, data, keyed.ReadCancel)
	})
}

func FuzzDecodeConsensusValues(f *testing.F) {
	for _, name := range []string{"votes", "certificates", "receipts"} {
		f.Add([]byte(loadVectors(f, name)[0].Encoded))
	}
	checkpoint := newCheckpoint(f)
	for _, value := range []codec.Encoder{checkpoint, checkpoint.Certificate, checkpoint.NextValidators, newVectorBlock(f), settlement.HeaderExtension{}} {
		f.Add(codec.Encode(value))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requireCanonical(t, data, protocol.ReadVote)
		requireCanonical(t, data, protocol.ReadCertificate)
		requireCanonical(t, data, protocol.ReadCertifiedHeader)
		requireCanonical(t, data, protocol.ReadValidatorSet)
		requireCanonical(t, data, protocol.ReadCheckpoint)
		requireCanonical(t, data, protocol.ReadReceipt)
		requireCanonical(t, data, protocol.ReadTransactions)
		requireCanonical(t, data, protocol.ReadBlock)
		requireCanonical(t, data, settlement.ReadHeaderExtension)
	})
}

func FuzzDecodeStateValues(f *testing.F) {
	f.Add(codec.Encode(protocol.NewAmount(5)))
	f.Add(codec.Encode(protocol.Asset{Code: "EUR", Scale: 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireCanonical(t, data, protocol.ReadAmount)
		requireCanonical(t, data, protocol.ReadAsset)
		requireCanonical(t, data, protocol.ReadParameters)
		if amount, err := protocol.DecodeBalance(data); err == nil && data != nil {
			require.Equal(t, data[:protocol.AmountSize], codec.Encode(amount))
		}
		if supply, err := protocol.DecodeSupply(data); err == nil && data != nil {
			require.Equal(t, data, codec.Encode(supply))
		}
	})
}

func FuzzValidatorSetJSON(f *testing.F) {
	seed, err := json.Marshal([]protocol.Validator{{PublicKey: protocol.NewKeyFromSeed([32]byte{1}).PublicKey(), Power: 1, Operator: "a"}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual protocol.ValidatorSet
		if expected.UnmarshalJSON(data) != nil {
			return
		}
		encoded, err := expected.MarshalJSON()
		require.NoError(t, err)
		require.NoError(t, actual.UnmarshalJSON(encoded))
		require.Equal(t, expected.Hash(), actual.Hash())
	})
}

func FuzzUnmarshalText(f *testing.F) {
	key := protocol.NewKeyFromSeed([32]byte{1}).PublicKey()
	for _, text := range []string{key.String(), key.Address().String(), protocol.TransactionID{}.String(), key.String() + key.String(), "1250"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, value := range []interface {
			encoding.TextMarshaler
			encoding.TextUnmarshaler
		}{new(protocol.Address), new(protocol.Amount), new(protocol.Hash), new(protocol.PublicKey), new(protocol.Signature), new(protocol.TransactionID)} {
			if value.UnmarshalText(text) != nil {
				continue
			}
			expected, err := value.MarshalText()
			require.NoError(t, err)
			require.NoError(t, value.UnmarshalText(expected))
			actual, err := value.MarshalText()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
