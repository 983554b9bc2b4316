package csvfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// "Maelfu" means thousands in Swahili, and has the form of a company's name.
func TestTitleWithAnUncommonUnitIsRefused(t *testing.T) {
	_, err := readingCase{text: "Payroll 2027 Maelfu\nto;asset;amount\n$A;EUR;1250\n"}.readRows()

	knownissue.ExpectFailure(t, "the amount is read as 1,250 EUR", func(t require.TestingT) {
		require.Error(t, err, "the amount is read as 1,250 EUR")
	})
}
