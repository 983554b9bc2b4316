package payment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestIDWithGermanMonthIsRefused(t *testing.T) {
	_, err := ParseID("Okt-27")
	knownissue.ExpectFailure(t, "a date is accepted as an ID", func(t require.TestingT) {
		require.Error(t, err, "a date is accepted as an ID")
	})
}
