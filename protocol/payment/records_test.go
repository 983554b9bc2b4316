package payment

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
)

// The vectors were computed from the specification, without this package.
func TestRecordVectors(t *testing.T) {
	contents, err := os.ReadFile("testdata/records.json")
	require.NoError(t, err)
	var vectors []struct {
		Name, Payload, Digest string
		Kind                  protocol.Kind
		Account, Owner        protocol.Address
		Key                   protocol.IdempotencyKey
		ID                    string                  `json:"payment_id"`
		Release4Key           protocol.IdempotencyKey `json:"release_4_key"`
		RecordStateKey        protocol.Hash           `json:"record_state_key"`
		FlagsStateKey         protocol.Hash           `json:"flags_state_key"`
	}
	require.NoError(t, json.Unmarshal(contents, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		payload, err := hex.DecodeString(vector.Payload)
		require.NoError(t, err)
		decoded, err := new(Decoder).DecodePayload(protocol.Format{Version: record.Version, Kind: vector.Kind}, payload, vector.Account)
		require.NoError(t, err, vector.Name)
		digest, plain := decoded.ComputeDigest(), decoded.BuildOperation()
		require.Equal(t, vector.ID, decoded.ID, vector.Name)
		require.Equal(t, vector.Owner, decoded.Account, vector.Name)
		require.Equal(t, vector.Key, decoded.Key, vector.Name)
		require.Equal(t, vector.Release4Key, DeriveRelease4Key(decoded.ID, plain, decoded.Reference), vector.Name)
		require.Equal(t, vector.Digest, hex.EncodeToString(digest[:]), vector.Name)
		require.Equal(t, vector.RecordStateKey, record.ComputeStateKey(decoded.Account, decoded.Key.Series), vector.Name)
		require.Equal(t, vector.FlagsStateKey, record.ComputeFlagsKey(decoded.Account), vector.Name)

		details := record.ReadDetails(codec.NewReader(payload[len(codec.Encode(plain)):]), vector.Kind)
		require.Equal(t, payload, codec.Encode(record.Payment{Operation: plain, Details: details}), vector.Name)
	}
}

func TestFilterByIDFindsThePaymentsOfRelease5(t *testing.T) {
	transfer := protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}
	earlier, err := AttachDetails(transfer, record.DeriveKey("Rent-1"), "")
	require.NoError(t, err)
	for _, operation := range []protocol.Operation{earlier, record.Payment{Operation: transfer, Details: record.Details{ID: "Rent-1"}}} {
		decoded, err := DecodeOperation(operation, protocol.Address{1})
		require.NoError(t, err)
		require.True(t, decoded.MatchesFilter("", "RENT-1"))
		require.False(t, decoded.MatchesFilter("", "Rent-2"))
	}
}
