package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func TestTextFilesAreReadAsWindowsSavesThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	t.Setenv(passphraseFileVariable, path)
	for _, textEncoding := range []encoding.Encoding{unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		writeText := func(text string) {
			encoded, err := textEncoding.NewEncoder().Bytes([]byte(text))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, encoded, 0o600))
		}
		writeText("pässphrase one\r\n")
		passphrases, err := readPassphrases()
		require.NoError(t, err)
		require.Equal(t, []string{"pässphrase one"}, passphrases)

		writeText("secret\r\n")
		var settings client.Config
		require.NoError(t, (&networkFlags{tokenFile: path}).loadCredentials(&settings))
		require.Equal(t, "secret", settings.Token)

		rows := fmt.Sprintf("%q;\r\n;\r\n%s,\r\n", protocol.Address{1}, protocol.Address{2})
		writeText("sep=;\r\nCustomers on 2027-01-08\r\nAddress;\r\n" + rows)
		accounts, err := loadAccounts([]string{protocol.Address{3}.String()}, path)
		require.NoError(t, err)
		require.Equal(t, map[protocol.Address]bool{{1}: true, {2}: true, {3}: true}, accounts)

		writeText(rows + protocol.Address{4}.String()[1:])
		_, err = loadAccounts(nil, path)
		require.ErrorContains(t, err, "line 4")
		for _, mistyped := range []string{protocol.Address{4}.String()[1:], "nrv0400"} {
			writeText(mistyped + "\r\n" + rows)
			_, err = loadAccounts(nil, path)
			require.ErrorContains(t, err, "line 1")
		}
	}
}
