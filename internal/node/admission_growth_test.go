package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// A settlement is refused for an empty balance. A transfer to its recipient shares an entry only if that recipient is new.
func TestRefusalsOfALimitedTokenDoNotShowWhetherARecipientIsNew(t *testing.T) {
	for _, isLimited := range []bool{false, true} {
		chargeGrowth := func(fundedCount, _ int) *protocol.Refusal {
			require.Equal(t, isLimited, fundedCount == 0)
			return protocol.NewRefusal(protocol.RefusalOverloaded, "no unfunded entry remains")
		}
		charger := growthCharger{
			options: nodeinfo.SubmitOptions{ChargeGrowth: chargeGrowth, IsFundedGrowthCharged: isLimited},
		}
		require.NotNil(t, charger.chargeTransaction(rules.Growth{FundedCount: 1, UnfundedCount: 1}))
		require.Equal(t, isLimited, charger.chargeTransaction(rules.Growth{SharedCount: 1}) == nil)
	}
}
