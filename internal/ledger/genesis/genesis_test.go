package genesis

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

var openingBalances = []Balance{{Address: protocol.Address{1}, Amount: protocol.NewAmount(3)}, {Amount: protocol.NewAmount(4)}}

func newDocument() *Document {
	document := New("test", 1000, protocol.VersionDigest{Version: 2, Digest: protocol.Hash{1}})
	document.AddValidator(protocol.NewKeyFromSeed([32]byte{}).PublicKey(), 1, "bank", "127.0.0.1:7400")
	document.AddAsset(protocol.Asset{Code: "EUR", Scale: 2}, protocol.Amount{})
	document.AddAsset(protocol.Asset{Code: "JPY"}, protocol.Amount{})
	return document
}

func sealDocument(t testing.TB, document *Document) rules.MemoryState {
	t.Helper()
	state, err := document.SealBalances(openingBalances)
	require.NoError(t, err)
	return state
}

func encodeDocument(t testing.TB) string {
	document := newDocument()
	sealDocument(t, document)
	data, err := json.Marshal(document)
	require.NoError(t, err)
	return string(data)
}

func TestSavedDocumentDescribesItsState(t *testing.T) {
	document, path := newDocument(), filepath.Join(t.TempDir(), "genesis.json")
	state := sealDocument(t, document)
	require.NoError(t, document.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, document, loaded)
	require.Equal(t, protocol.NewAmount(7), loaded.Assets[0].Supply)

	system, err := rules.LoadSystem(loaded.Hash(), state)
	require.NoError(t, err)
	checkpoint := loaded.Checkpoint()
	require.NoError(t, checkpoint.Validate())
	require.Equal(t, state.ComputeRoot(), checkpoint.Header.StateRoot)
	_, err = checkpoint.Verify(system.Genesis, system.Version, system.Validators)
	require.NoError(t, err)
}

func TestHashCoversEverythingButPeerAddresses(t *testing.T) {
	original := newDocument()
	sealDocument(t, original)
	for name, modify := range map[string]func(*Document){
		"time":         func(d *Document) { d.TimeMs++ },
		"rules digest": func(d *Document) { d.Digest[0]++ },
		"network name": func(d *Document) { d.Parameters.NetworkName = "other" },
		"operator":     func(d *Document) { d.Validators[0].Operator = "other" },
		"issuer":       func(d *Document) { d.Assets[1].Issuer[0]++ },
		"peer address": func(d *Document) { d.Validators[0].PeerAddress = "" },
	} {
		document := newDocument()
		modify(document)
		sealDocument(t, document)
		require.Equal(t, name == "peer address", original.Hash() == document.Hash(), name)
	}
}

func TestSealBalancesRejectsInvalidBalances(t *testing.T) {
	for expected, balance := range map[string]Balance{
		"same address and asset": openingBalances[0],
		"undefined asset 2":      {Asset: 2},
		"exceeds 128 bits":       {Amount: protocol.MaxAmount()},
	} {
		_, err := newDocument().SealBalances([]Balance{openingBalances[0], balance})
		require.ErrorContains(t, err, expected)
	}
}

func TestParseNamesCause(t *testing.T) {
	valid := encodeDocument(t)
	_, err := Parse([]byte("\uFEFF" + valid + "\r\n"))
	require.NoError(t, err)
	unsealed, _, _ := strings.Cut(valid, `,"state_root"`)
	for expected, text := range map[string]string{
		`unknown field "weight"`:        strings.Replace(valid, `"power"`, `"weight"`, 1),
		"validator 0: power is 0":       strings.Replace(valid, `"power":1`, `"power":0`, 1),
		"assets 0 and 1 share code EUR": strings.Replace(valid, "JPY", "EUR", 1),
		"protocol_version is 0":         "{}",
		"state_root is missing":         unsealed + "}",
		"after the JSON object":         valid + valid,
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(encodeDocument(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if document, err := Parse(data); err == nil {
			_, err := rules.LoadSystem(document.Hash(), rules.MemoryState(document.SystemEntries()))
			require.NoError(t, err)
		}
	})
}
