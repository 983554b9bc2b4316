package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// The phases of an account on a network that began below version 6.
const (
	phaseBeforeActivation = iota
	phaseUnmigrated
	phaseMigrated
	phaseCount
)

// payAttempt is a payment by the command of a release, or by the SDK if binary is empty.
type payAttempt struct {
	binary string
	phase  int
}

// attemptPair is one ID that two clients pay in order, and the SDK at the end.
type attemptPair struct {
	attempts  [3]payAttempt
	id        string
	recipient protocol.Address
	isPaid    bool
}

func listAttemptPairs(t *testing.T) (pairs []*attemptPair) {
	var attempts []payAttempt
	for _, binary := range []string{getReleasePath(4), getPinnedPath(t), getReleasePath(5), ""} {
		for phase := range phaseCount {
			attempts = append(attempts, payAttempt{binary, phase})
		}
	}
	for _, first := range attempts {
		for _, second := range attempts {
			// A known issue: release 5.0 leaves the key of release 4 open, until the migration.
			isKnownIssue := first.binary == getPinnedPath(t) && second.binary == getReleasePath(4) && second.phase != phaseMigrated
			if first.phase <= second.phase && !isKnownIssue {
				pairs = append(pairs, &attemptPair{
					attempts: [3]payAttempt{first, second, {phase: phaseMigrated}}, id: fmt.Sprint("inv-", len(pairs)), recipient: protocol.Address{1, byte(len(pairs))},
				})
			}
		}
	}
	return pairs
}

// runAttempt requires that an open ID is paid, unless the phase excludes the client, and that the SDK recognizes a paid one.
func (p *payer) runAttempt(pair *attemptPair, attempt payAttempt) error {
	var err error
	var output []byte
	isExcluded := attempt.phase == phaseMigrated
	if attempt.binary != "" {
		output, err = p.newShell(fmt.Sprintf("%s transfer --key treasury.key --asset EUR --amount 1 --to %s --payment-id %s", attempt.binary, pair.recipient, pair.id)).CombinedOutput()
		if pair.isPaid {
			return nil
		}
	} else {
		var result client.PaymentResult
		result, err = p.newClient(client.Config{}).PayOnce(p.t.Context(), newIDPayment(pair.id, pair.recipient, 100), loadgen.DeriveKey(0))
		isExcluded = attempt.phase == phaseUnmigrated && !pair.isPaid
		if result.IsPaid == isExcluded || errors.Is(err, client.ErrNotMigrated) != isExcluded {
			return errors.Join(fmt.Errorf("attempt %v of %v has status %s", attempt, pair.attempts, result.Status), err)
		}
	}
	if pair.isPaid = err == nil; pair.isPaid == isExcluded {
		return errors.Join(fmt.Errorf("attempt %v of %v must fail exactly if its phase excludes it: %s", attempt, pair.attempts, output), err)
	}
	return nil
}

func (p *payer) runPhase(pairs []*attemptPair, phase int) {
	for position := range pairs[0].attempts {
		var group errgroup.Group
		group.SetLimit(12)
		for _, pair := range pairs {
			if attempt := pair.attempts[position]; attempt.phase == phase {
				group.Go(func() error { return p.runAttempt(pair, attempt) })
			}
		}
		require.NoError(p.t, group.Wait())
	}
}

func TestEveryOrderOfClientsPaysAnIDOnce(t *testing.T) {
	t.Parallel()
	p, treasury, recipient := startKeyedPayer(t), loadgen.DeriveKey(0), protocol.Address{2}
	pairs, corrected := listAttemptPairs(t), newIDPayment("corrected", recipient, 100)
	corrected.Reference = "May"
	p.requireExitCode(0, getReleasePath(4)+" transfer --key treasury.key --asset EUR --amount 1 --payment-id corrected --to "+recipient.String())
	p.runPhase(pairs, phaseBeforeActivation)

	p.activateVersion6()
	_, err := p.ledger.PayOnce(t.Context(), corrected, treasury)
	require.ErrorIs(t, err, client.ErrNotMigrated)
	p.runPhase(pairs, phaseUnmigrated)

	// The list needs several transactions.
	ids := []string{corrected.ID}
	for index := range 2 * record.MaxListSize {
		ids = append(ids, fmt.Sprint("unused-", index))
	}
	_, err = p.ledger.MigrateAccount(t.Context(), protocol.Address{}, ids, treasury)
	require.NoError(t, err)
	p.runPhase(pairs, phaseMigrated)
	_, err = p.ledger.PayOnce(t.Context(), corrected, treasury)
	require.ErrorIs(t, err, client.ErrPaymentConsumed)

	require.Equal(t, "100", p.getUnits(recipient, 0))
	for _, pair := range pairs {
		balance, err := p.ledger.GetBalance(t.Context(), pair.recipient, 0)
		require.NoError(t, err)
		require.Equal(t, "100", balance.Amount.String(), pair.attempts)
	}
}
