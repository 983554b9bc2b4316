package config

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestPeerNodeEditsKeepTheOtherText(t *testing.T) {
	first, second := PeerNode{PublicKey: protocol.GenerateKey().PublicKey()}, PeerNode{PublicKey: protocol.GenerateKey().PublicKey()}
	typed := "[[peer.nodes]] # seed\n  # its key\n  public_key=\"" + first.PublicKey.String() + "\"\n\n# verbose for now\n[log]\nlevel = 'debug'\n"
	for _, original := range []string{typed, strings.ReplaceAll(typed, "\n", "\r\n")} {
		home := t.TempDir()
		requireText := func(expected string) {
			t.Helper()
			actual, err := os.ReadFile(FilePath(home))
			require.NoError(t, err)
			require.Equal(t, strings.TrimSpace(expected), strings.TrimSpace(string(actual)))
		}
		require.NoError(t, os.WriteFile(FilePath(home), []byte(original), 0o600))
		for _, second.Address = range []string{"", "localhost:1"} {
			require.NoError(t, AddPeerNode(home, second))
			actual, err := Load(home)
			require.NoError(t, err)
			require.Equal(t, []PeerNode{first, second}, actual.Peer.Nodes)
		}
		require.NoError(t, RemovePeerNode(home, second.PublicKey))
		require.ErrorContains(t, RemovePeerNode(home, second.PublicKey), "does not list")
		require.ErrorContains(t, AddPeerNode(home, PeerNode{}), "is unchanged")
		requireText(original)
		require.NoError(t, RemovePeerNode(home, first.PublicKey))
		_, rest, _ := strings.Cut(original, "# verbose")
		requireText("# verbose" + rest)
	}
}

func TestInlinePeerNodesAreNotEdited(t *testing.T) {
	home, key := t.TempDir(), protocol.GenerateKey().PublicKey()
	require.NoError(t, os.WriteFile(FilePath(home), []byte("peer.nodes = [{public_key = '"+key.String()+"'}]"), 0o600))
	require.ErrorContains(t, RemovePeerNode(home, key), "change it in an editor")
}

func TestEverySettingIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	for section := range reflect.TypeFor[Config]().Fields() {
		keys := []string{strings.TrimSuffix(section.Tag.Get("toml"), ",omitempty")}
		if section.Type.Kind() == reflect.Struct {
			keys = nil
			for field := range section.Type.Fields() {
				keys = append(keys, section.Tag.Get("toml")+"."+strings.TrimSuffix(field.Tag.Get("toml"), ",omitempty"))
			}
		}
		for _, key := range keys {
			require.True(t, strings.Contains(string(page), "`"+key+"`"), "docs/configuration.md does not list %s", key)
		}
	}
}
