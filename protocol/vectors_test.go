package protocol_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

// vector has the fields of every file in testdata/vectors. A second
// implementation, testdata/specification.py, computed those files.
type vector struct {
	Name, Address              string
	Genesis, Digest, Key, Root protocol.Hash
	Encoded, Validators, Value rules.HexBytes
	Entries, Proofs            []vector
	Seed                       protocol.Hash
	Seeds                      []protocol.Hash
	Signature                  protocol.Signature
	Asset                      protocol.AssetID
	Version                    protocol.Version
	Ballot                     protocol.Ballot
	ID                         protocol.TransactionID
	Nonce                      uint64
	ExpiryMs                   uint64             `json:"expiry_ms"`
	ValidatorIndex             uint16             `json:"validator_index"`
	PublicKey                  protocol.PublicKey `json:"public_key"`
	BalanceKey                 protocol.Hash      `json:"balance_key"`
	IsValid                    bool               `json:"is_valid"`
}

func loadVectors(t testing.TB, name string) (vectors []vector) {
	t.Helper()
	data, err := os.ReadFile("testdata/vectors/" + name + ".json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &vectors))
	require.NotEmpty(t, vectors)
	return vectors
}

func mustDecode[T any](t testing.TB, encoded []byte, read func(*codec.Reader) T) T {
	t.Helper()
	value, err := codec.Decode(encoded, read)
	require.NoError(t, err)
	return value
}

func TestAddressVectors(t *testing.T) {
	for _, expected := range loadVectors(t, "addresses") {
		key := protocol.NewKeyFromSeed(expected.Seed).PublicKey()
		require.Equal(t, expected.PublicKey, key)
		require.Equal(t, expected.Address, key.Address().String())
		require.Equal(t, expected.BalanceKey, protocol.ComputeBalanceKey(key.Address(), expected.Asset))
	}
}

func TestSignatureVectors(t *testing.T) {
	for _, expected := range loadVectors(t, "signatures") {
		require.Equal(t, expected.IsValid, expected.PublicKey.Verify(expected.Digest, expected.Signature), expected.Name)
	}
}

func listVectorOperations(t *testing.T, hash protocol.Hash) map[string]protocol.Operation {
	addresses := loadVectors(t, "addresses")
	first, second := addresses[0].PublicKey, addresses[1].PublicKey
	transfer := protocol.Transfer{To: second.Address(), Asset: 7, Amount: protocol.NewAmountFromBytes([16]byte{7: 1, 15: 5})}
	return map[string]protocol.Operation{
		"transfer": transfer,
		"mint":     protocol.Mint(transfer),
		"burn":     protocol.Burn{Asset: 7, Amount: transfer.Amount},
		"signal":   protocol.Signal{Counter: 3, Versions: []protocol.VersionDigest{{Version: 2, Digest: hash}}},
		"approve":  protocol.Approve{ProposalID: hash},
		"withdraw": protocol.Withdraw{ProposalID: hash},
		"propose": protocol.Propose{Actions: []protocol.Action{
			protocol.AddValidator{Validator: protocol.Validator{PublicKey: second, Power: 10, Operator: "bank"}},
			protocol.RemoveValidator{PublicKey: second},
			protocol.SetPower{PublicKey: second, Power: 11},
			protocol.RotateKey{OldKey: first, NewKey: second},
			protocol.AddAsset{Asset: protocol.Asset{Code: "EUR", Scale: 2, Issuer: first.Address()}},
			protocol.SetParameters{Parameters: protocol.NewDefaultParameters("vectors")},
		}},
		"transfer with a reference": reference.Transfer{Transfer: transfer, Reference: "Rechnung Zürich"},
		"settlement": settlement.Settlement{Legs: []settlement.Leg{
			{From: first.Address(), To: second.Address(), Asset: 7, Amount: transfer.Amount},
			{From: second.Address(), To: first.Address(), Amount: protocol.MaxAmount()},
		}},
	}
}

func TestTransactionVectors(t *testing.T) {
	for _, expected := range loadVectors(t, "transactions") {
		body := protocol.NewBody(expected.Genesis, expected.ExpiryMs, expected.Nonce, listVectorOperations(t, expected.Genesis)[expected.Name])
		var keys []*protocol.PrivateKey
		for _, seed := range expected.Seeds {
			key := protocol.NewKeyFromSeed(seed)
			keys, body.Signers = append(keys, key), append(body.Signers, key.PublicKey())
		}
		actual, err := body.Sign(keys...)
		require.NoError(t, err)
		require.Equal(t, []byte(expected.Encoded), actual.Bytes(), expected.Name)
		require.Equal(t, expected.ID, actual.ID())
		require.True(t, actual.VerifySignatures())
	}
}

func TestVoteVectors(t *testing.T) {
	for _, expected := range loadVectors(t, "votes") {
		require.Equal(t, expected.Digest, expected.Ballot.ComputeDigest(expected.Genesis))
		signature := protocol.NewKeyFromSeed(expected.Seed).Sign(expected.Digest)
		vote := protocol.Vote{Ballot: expected.Ballot, ValidatorIndex: expected.ValidatorIndex, Signature: signature}
		require.Equal(t, []byte(expected.Encoded), codec.Encode(vote))
	}
}

func TestCertificateVectors(t *testing.T) {
	for _, expected := range loadVectors(t, "certificates") {
		t.Run(expected.Name, func(t *testing.T) {
			certified := mustDecode(t, expected.Encoded, protocol.ReadCertifiedHeader)
			_, err := certified.Verify(expected.Genesis, expected.Version, mustDecode(t, expected.Validators, protocol.ReadValidatorSet))
			if expected.IsValid {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, protocol.ErrInvalidCertificate)
			}
		})
	}
}

func isValidReceipt(context vector, validators *protocol.ValidatorSet, encoded []byte) bool {
	receipt, err := codec.Decode(encoded, protocol.ReadReceipt)
	if err != nil || receipt.VerifyInclusion() != nil {
		return false
	}
	_, err = receipt.Block.Verify(context.Genesis, context.Version, validators)
	return err == nil
}

func TestReceiptVectors(t *testing.T) {
	for _, expected := range loadVectors(t, "receipts") {
		validators := mustDecode(t, expected.Validators, protocol.ReadValidatorSet)
		require.Equal(t, expected.IsValid, isValidReceipt(expected, validators, expected.Encoded), expected.Name)
	}
}

func TestStateProofVectors(t *testing.T) {
	for _, expected := range loadVectors(t, "state_proofs") {
		var entries trie.List
		for _, entry := range expected.Entries {
			entries = entries.Append(trie.Entry{Key: entry.Key, Value: entry.Value})
		}
		require.Equal(t, expected.Root, trie.ComputeSubtreeHash(entries, 0), expected.Name)
		for _, proof := range expected.Proofs {
			value, err := mustDecode(t, proof.Encoded, trie.ReadProof).Verify(expected.Root, proof.Key)
			require.NoError(t, err, expected.Name)
			require.Equal(t, []byte(proof.Value), value, expected.Name)
		}
	}
}
