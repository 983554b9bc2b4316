package payment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol/record"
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

func TestShortcutsAgreeWithThePatterns(t *testing.T) {
	fragments := []string{"", "0", "7", "12", "2026", "1234567890123456", "-", ".", ",", " ", "%", "e", "t", "z", "pm", "f", "may", "okt", "sept", "10:30"}
	var check func(text string, remainingCount int)
	check = func(text string, remainingCount int) {
		if remainingCount > 0 {
			for _, fragment := range fragments {
				check(text+fragment, remainingCount-1)
			}
			return
		}
		isConverted := dateSyntax.MatchString(text) || numberSyntax.MatchString(text) && !integerSyntax.MatchString(text) || localDateSyntax.MatchString(text)
		if _, err := ParseFileID(text); record.ValidateID(text) == nil && isConverted != (err != nil) {
			t.Fatalf("ParseFileID(%q) returns %v, but the patterns say that it is converted: %t", text, err, isConverted)
		}
	}
	check("", 4)
}
