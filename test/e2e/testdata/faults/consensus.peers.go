package peers

import (
	"strings"

	"nerova.example/ledger/internal/ledger/release"
)

// RelaysFirstRound lets a test of fewer than eight validators use collectors.
func (v *View) RelaysFirstRound() bool {
	return v.RelaysFirstRoundWithoutFault() || v.IsValidator() && v.Len() < 8 && strings.HasSuffix(release.Fault, "-bundles")
}
