package keyfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func createKeyFile(tb testing.TB) (key *protocol.PrivateKey, path, contents string) {
	key, path = protocol.GenerateKey(), filepath.Join(tb.TempDir(), "node.key")
	require.NoError(tb, Create(path, key))
	data, err := os.ReadFile(path)
	require.NoError(tb, err)
	return key, path, string(data)
}

func TestCreateIsPrivateAndNeverOverwrites(t *testing.T) {
	expected, path, _ := createKeyFile(t)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())

	require.ErrorIs(t, Create(path, protocol.GenerateKey()), fs.ErrExist)
	actual, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, expected.Seed(), actual.Seed())
}

func TestLoadRefusesAFileThatAllUsersCanReadOrWrite(t *testing.T) {
	_, path, _ := createKeyFile(t)
	for _, mode := range []fs.FileMode{0o666, 0o604, 0o602} {
		require.NoError(t, os.Chmod(path, mode))
		_, err := Load(path)
		require.ErrorContains(t, err, "chmod 600", mode)
	}
	for _, mode := range []fs.FileMode{0o400, 0o440, 0o660} {
		require.NoError(t, os.Chmod(path, mode))
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestDecodeAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	expected, _, contents := createKeyFile(t)
	actual, err := decodeKey([]byte(byteOrderMark + strings.ReplaceAll(contents, "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, expected.Seed(), actual.Seed())
}

func TestDecodeRejectsInvalidFiles(t *testing.T) {
	_, _, valid := createKeyFile(t)
	for contents, expected := range map[string]string{
		"":                   "exactly one PEM block",
		valid[:len(valid)/2]: "exactly one PEM block",
		valid + valid:        "exactly one PEM block",
		strings.Replace(valid, "MC4C", "AAAA", 1): "not an Ed25519 key",
		strings.Repeat(" ", maxFileBytes+1):       "exceeds the maximum",
	} {
		_, err := decodeKey([]byte(contents))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeKey(f *testing.F) {
	_, _, contents := createKeyFile(f)
	f.Add([]byte(contents))
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, err := decodeKey(data); err == nil {
			require.NoError(t, key.PublicKey().Validate())
		}
	})
}
