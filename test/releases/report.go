package releases

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// checksummedKeyPaths matches the fields to which release 5 added a checksum. Each needs an upgrade step in CHANGELOG.md.
var checksummedKeyPaths = regexp.MustCompile(`(^key show .*\]|inspect.*\.signers\[\d+\])\.public_key$|\.new_signers\.keys\[\d+\]$`)

// AssertReportContains asserts that the JSON values in actual equal those in expected,
// except for additional fields of objects. name identifies the report in a failure.
func AssertReportContains(t *testing.T, name, expected, actual string) {
	t.Helper()
	assertValueContains(t, name, decodeValues(t, expected), decodeValues(t, actual))
}

func decodeValues(t *testing.T, text string) (values []any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	for decoder.UseNumber(); decoder.More(); {
		var value any
		require.NoError(t, decoder.Decode(&value), text)
		values = append(values, value)
	}
	require.NotEmpty(t, values)
	return values
}

func assertValueContains(t *testing.T, path string, expected, actual any) {
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for name, value := range expected {
			assertValueContains(t, path+"."+name, value, fields[name])
		}
	case []any:
		if elements, _ := actual.([]any); assert.Len(t, elements, len(expected), path) {
			for index, value := range expected {
				assertValueContains(t, fmt.Sprintf("%s[%d]", path, index), value, elements[index])
			}
		}
	default:
		if text, isText := expected.(string); isText && checksummedKeyPaths.MatchString(path) {
			var key protocol.PublicKey
			require.NoError(t, key.UnmarshalText([]byte(text)), path)
			expected = protocol.ChecksummedKey(key).String()
		}
		assert.Equal(t, expected, actual, path)
	}
}
