package payment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileIDWithALocalMonthIsRefused(t *testing.T) {
	for _, text := range []string{"Okt-27", "Okt 27", "27. Okt", "27-janv.", "1-dic-2027", "MRZ-27", "mei-27", "Oct-27"} {
		_, err := ParseFileID(text)
		require.ErrorContains(t, err, "reads as a date", text)
	}
	for _, text := range []string{"inv-27", "rent-okt-27", "okt", "set-100", "pay-1"} {
		_, err := ParseFileID(text)
		require.NoError(t, err, text)
	}
	_, err := ParseID("set-1")
	require.NoError(t, err)
}
