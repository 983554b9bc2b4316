package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

const exampleFile = "# comment\n[peer]\nlisten_address = '127.0.0.1:1'\n\n[log]\nlevel = 'debug'\n"

func TestSavedHomeDirectoryCanBeMoved(t *testing.T) {
	home, movedHome := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	expected := Default()
	expected.GenesisBalances = filepath.Join(home, "balances")
	expected.API.TokensFile = "/etc/nerova/tokens"
	expected.Peer.Nodes = []PeerNode{{PublicKey: protocol.GenerateKey().PublicKey(), Address: "localhost:7400"}}
	expected.Upgrade.MaxSignalVersion = 2
	expected.Log.Level = slog.LevelWarn
	require.NoError(t, expected.Save(home))
	require.NoError(t, os.Rename(home, movedHome))

	actual, err := Load(movedHome)
	require.NoError(t, err)
	expected.GenesisBalances = filepath.Join(movedHome, "balances")
	require.Equal(t, expected, actual)
}

func TestByteOrderMarkAndCRLFReadLikeCleanFile(t *testing.T) {
	expected := Default()
	expected.Peer.ListenAddress, expected.Log.Level = "127.0.0.1:1", slog.LevelDebug
	for _, contents := range []string{exampleFile, byteOrderMark + strings.ReplaceAll(exampleFile, "\n", "\r\n")} {
		actual, err := decodeConfig([]byte(contents))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	node := "[[peer.nodes]]\npublic_key = '" + protocol.GenerateKey().PublicKey().String() + "'\n"
	for _, test := range []struct{ contents, expected string }{
		{"[peer]\nlisten = ':1'", `line 2: unknown key "peer.listen"`},
		{"\n[peer", "line 2"},
		{"", "has no setting"},
		{"[log]\nlevel =\u00a0'debug'", "line 2: unexpected character U+00A0"},
		{"[log]\nlevel = \u201cdebug\u201d", "line 2: unexpected character U+201C"},
		{"[history]\nretained_blocks = '5'", "line 2: history.retained_blocks cannot be a TOML string"},
		{"# comment\n", "has no setting"},
		{"[history]\nretained_blocks = 1\narchive_directory = '~/archive'", `history.archive_directory is "~/archive", but "~" is not expanded`},
		{"genesis_balances = '$HOME/balances'", `"$" is not expanded`},
		{"genesis_balances = ' /balances'", "white space"},
		{"[peer]\nlisten_address = '7400'", `peer.listen_address is "7400", expected host:port`},
		{"[api]\nlisten_address = 'localhost:70000'", `api.listen_address has port "70000"`},
		{"[api]\nlisten_address = ':7401'", "not a loopback address"},
		{"[api]\nlisten_address = ':7401'\ntls_key = 'a'\ntls_certificate = 'b'", "api.tokens_file"},
		{"[api]\ntls_key = 'a'", "must be set together"},
		{"[log]\nlevel = 'verbose'", `"verbose"`},
		{"[upgrade]\nmax_signal_version = -1", "line 2"},
		{"[[peer.nodes]]\naddress = 'localhost:1'", "peer.nodes[0].public_key is missing"},
		{"[[peer.nodes]]\npublic_key = 'ab'", "public key has 2 characters"},
		{node + node, "listed twice"},
		{node + "address = 'localhost:0'", `peer.nodes[0].address has port "0"`},
	} {
		_, err := decodeConfig([]byte(test.contents))
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzDecodeConfig(f *testing.F) {
	f.Add([]byte(exampleFile))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if c, err := decodeConfig(contents); err == nil {
			home := t.TempDir()
			require.NoError(t, c.Save(home))
			_, err := Load(home)
			require.NoError(t, err)
		}
	})
}
