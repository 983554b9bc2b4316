package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestChecksummedKeyRejectsEverySingleWrongDigit(t *testing.T) {
	text := protocol.ChecksummedKey(protocol.GenerateKey().PublicKey()).String()
	for index := range text {
		for _, digit := range "0123456789abcdef" {
			mistyped := text[:index] + string(digit) + text[index+1:]
			_, err := protocol.ParseChecksummedKey(mistyped)
			require.Equal(t, mistyped == text, err == nil, mistyped)
			require.Equal(t, mistyped == text, new(protocol.PublicKey).UnmarshalText([]byte(mistyped)) == nil, mistyped)
		}
	}
}

func TestChecksummedKeyRejectsOtherForms(t *testing.T) {
	key := protocol.GenerateKey().PublicKey()
	for text, expected := range map[string]string{
		key.String():            "has no checksum",
		key.Address().String():  "has no checksum",
		"nrvpub" + key.String(): "expected 72 hexadecimal digits",
		strings.Replace(key.Address().String(), "nrv", "nrvpub", 1): "invalid checksum",
	} {
		_, err := protocol.ParseChecksummedKey(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestPublicKeyAcceptsBothForms(t *testing.T) {
	expected := protocol.GenerateKey().PublicKey()
	for _, text := range []string{expected.String(), " " + strings.ToUpper(protocol.ChecksummedKey(expected).String()) + "\n"} {
		var actual protocol.PublicKey
		require.NoError(t, actual.UnmarshalText([]byte(text)))
		require.Equal(t, expected, actual)
	}
}

func TestChecksummedKeyMatchesTheSpecification(t *testing.T) {
	const digits = "5a8cf6c530cc54a52f4f55d69e4b1bca1be021e5f1d52562e26cfa6d90402795"
	key, err := protocol.ParseChecksummedKey("nrvpub" + digits + "5e0703f7")
	require.NoError(t, err)
	require.Equal(t, digits, key.String())
}
