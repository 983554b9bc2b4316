package releases

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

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
		// Releases before 5 printed public keys without a checksum.
		var key protocol.PublicKey
		if text, _ := expected.(string); key.UnmarshalText([]byte(text)) == nil && actual == protocol.ChecksummedKey(key).String() {
			return
		}
		assert.Equal(t, expected, actual, path)
	}
}
