package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestPaymentsPauseAtAValidatorWithASingleLink(t *testing.T) {
	pauses := listPauses(t, [2]int{0, 2}, [2]int{0, 3})
	require.NotContains(t, pauses[2:], false, "validators 1 to 3")
	knownissue.ExpectFailure(t, "payments are admitted", func(t require.TestingT) {
		require.NotContains(t, pauses, false, "payments are admitted")
	})
}
