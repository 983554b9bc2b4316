package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// createHomeWithTransitions returns a home with two transitions, of which only the second lists the node's key.
func createHomeWithTransitions(t *testing.T) string {
	t.Helper()
	home, key, document := t.TempDir(), protocol.GenerateKey(), genesis.New("test", 1, release.NewRegistry().Supported()[0])
	document.AddValidator(protocol.GenerateKey().PublicKey(), 1, "operator", "")
	document.AddAsset(protocol.Asset{Code: "EUR", Issuer: protocol.Address{1}}, protocol.Amount{})
	_, err := document.SealBalances(nil)
	require.NoError(t, errors.Join(err, document.Save(config.GenesisPath(home)), keyfile.Create(config.KeyPath(home), key)))
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	require.NoError(t, err)
	header := document.Checkpoint().Header
	var members []protocol.Validator
	for index, member := range []*protocol.PrivateKey{protocol.GenerateKey(), key} {
		members = append(members, protocol.Validator{PublicKey: member.PublicKey(), Power: 1, Operator: fmt.Sprint("operator-", index)})
		set, err := protocol.NewValidatorSet(members)
		require.NoError(t, err)
		header.Height, header.TimeMs = header.Height+1, header.TimeMs+1
		header.ValidatorsHash, header.NextValidatorsHash = header.NextValidatorsHash, set.Hash()
		certificate := protocol.Certificate{Ballot: protocol.Ballot{Height: header.Height, Type: protocol.VotePrecommit}}
		require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: protocol.CertifiedHeader{Header: header, Certificate: certificate}, NextValidators: set}))
	}
	require.NoError(t, errors.Join(log.Close(), vfs.OS.MkdirAll(config.SignerDirectory(home))))
	return home
}

func TestSynchronizerAdmitsTheLastSetDespiteADamagedTransition(t *testing.T) {
	for _, damagedHeight := range []int{1, 2} {
		home, settings := createHomeWithTransitions(t), config.Default()
		settings.Peer.ListenAddress = "127.0.0.1:0"
		path := filepath.Join(config.BlocksDirectory(home), fmt.Sprintf("%020d.transition", damagedHeight))
		require.NoError(t, os.Truncate(path, 100))
		s, err := OpenSynchronizer(Options{Home: home, Config: settings, Registry: release.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}, nil)
		require.NoError(t, err)
		isOwnSetAdmitted := s.network.directory.CanOfferTransitions()
		require.NoError(t, s.Close())
		require.True(t, isOwnSetAdmitted, "damaged transition at height %d", damagedHeight)
	}
}

func TestDamagedTransitionDoesNotLowerTheRequiredArchiveCount(t *testing.T) {
	home, settings := createHomeWithTransitions(t), config.Default()
	settings.Peer.ListenAddress = "127.0.0.1:0"
	require.NoError(t, os.Truncate(filepath.Join(config.BlocksDirectory(home), fmt.Sprintf("%020d.transition", 1)), 100))
	s, err := OpenSynchronizer(Options{Home: home, Config: settings, Registry: release.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}, nil)
	require.NoError(t, err)
	actualCount := s.network.retainer.GetStorage().RequiredOperatorCount
	require.NoError(t, s.Close())
	require.Equal(t, 2, actualCount)
}

func TestDamagedTransitionOfAPrunedBlockDoesNotLowerTheRequiredArchiveCount(t *testing.T) {
	home, settings := createHomeWithTransitions(t), config.Default()
	settings.Peer.ListenAddress = "127.0.0.1:0"
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{})
	require.NoError(t, err)
	last, err := log.ReadHeader(2)
	require.NoError(t, err)
	last.Header.ValidatorsHash = last.Header.NextValidatorsHash
	log.RequestSeal()
	for height := uint64(3); height <= 4; height++ {
		const intervalMs = 3_600_000 // It exceeds the replay-protection window.
		last.Header.Height, last.Header.TimeMs, last.Certificate.Height = height, last.Header.TimeMs+intervalMs, height
		require.NoError(t, log.Append(&blocklog.Record{CertifiedHeader: last}))
	}
	require.NoError(t, log.Prune(3, ""))
	require.EqualValues(t, 3, log.EarliestHeight())
	require.NoError(t, errors.Join(log.Close(), os.Truncate(filepath.Join(config.BlocksDirectory(home), fmt.Sprintf("%020d.transition", 2)), 100)))

	s, err := OpenSynchronizer(Options{Home: home, Config: settings, Registry: release.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}, nil)
	require.NoError(t, err)
	actualCount := s.network.retainer.GetStorage().RequiredOperatorCount
	require.NoError(t, s.Close())
	require.Equal(t, 2, actualCount)
}
