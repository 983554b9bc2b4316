package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

func TestApprovedBurnOfAFrozenBalanceSucceedsOnce(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, func(p *plan) { p.genesisVersion, p.targetVersion, p.faultsEndAt = 4, 5, 120*time.Second })
		submitAsIssuer := func(operation protocol.Operation) {
			transaction := s.signOperation(operation, longValidity, getAccountKeys()[issuerIndex])
			s.ledger.control.isTracked[transaction.ID()] = true
			s.submitTransaction(transaction)
		}
		burn := account.BurnFrozen{AuthorizeBurn: protocol.AuthorizeBurn{Holder: getAddress(sharedAccountIndex), Asset: restrictedAsset, Amount: protocol.NewAmount(1)}}
		// The last host can upgrade as late as upgradesEndAt.
		const upgradesEndAt, activationTimeout = 60 * time.Second, 20 * time.Second
		var proposeBurn func()
		proposeBurn = func() {
			if int(s.ledger.system.Version) < s.plan.targetVersion && s.now < upgradesEndAt+activationTimeout {
				s.scheduleAfter(time.Second, proposeBurn)
				return
			}
			require.EqualValues(t, s.plan.targetVersion, s.ledger.system.Version)
			proposal := s.signOperation(protocol.Propose{Actions: []protocol.Action{burn.AuthorizeBurn}}, longValidity, s.hosts[0].key)
			burn.ProposalID = protocol.ComputeProposalID(proposal.ID())
			s.submitTransaction(proposal)
			s.scheduleAfter(5*time.Second, func() { s.approveWhenOpen(proposal.ID()) })
			// These race with the approvals, and with the freezes and pauses of the workload.
			for delay := time.Duration(0); delay < 15*time.Second; delay += time.Second {
				s.scheduleAfter(delay, func() {
					// The workload can empty the account.
					submitAsIssuer(protocol.Mint{To: burn.Holder, Asset: restrictedAsset, Amount: burn.Amount})
					submitAsIssuer(account.Pause{Asset: restrictedAsset})
					submitAsIssuer(account.Freeze{Holder: burn.Holder, Asset: restrictedAsset, IsFrozen: true})
					submitAsIssuer(burn)
				})
			}
		}
		s.scheduleAt(upgradesEndAt, proposeBurn)
		counters := runScenario(t, s).Counters
		require.Equal(t, 1, counters["branch/frozen_burn_succeeded"])
		require.Positive(t, counters["branch/frozen_burn_unauthorized"])
		require.Positive(t, counters["branch/frozen_burn_unknown_proposal"])
	})
}
