package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	"nerova.example/ledger/protocol"
)

func TestOpenReplaysTheBlocksAfterTheSavepoint(t *testing.T) {
	f := newFixture(t)
	f.commitBlock(f.signTransfer(1))
	require.NoError(t, f.store.WriteSavepoint())
	f.commitBlock(f.signTransfer(2))
	f.commitBlock(f.signTransfer(3))

	require.NoError(t, f.reopenAfterPowerLoss(release.NewRegistry()))
	head, view := f.AcquireView()
	defer view.Release()
	require.Equal(t, f.reference.Header.ComputeHash(), head.Hash)
	require.Equal(t, f.reference.State.ComputeRoot(), view.Root())
	require.Equal(t, head.Header.Height, view.Height())
}

func TestOpenChecksTheStateRootAfterTheReplay(t *testing.T) {
	f := newFixture(t)
	f.commitBlock(f.signTransfer(1))
	executed := f.validateBlock(f.buildBlock(f.signTransfer(2)))
	executed.Header.StateRoot[0]++
	executed.Hash = executed.Header.ComputeHash()
	f.commitExecuted(executed)

	err := f.reopenAfterPowerLoss(release.NewRegistry())
	require.ErrorIs(t, err, ErrResultMismatch)
	require.ErrorContains(t, err, "replay heights 1 to 2")
}

func TestOpenRefusesAReleaseThatReplaysDifferently(t *testing.T) {
	const defectiveAmount = 666
	f := newFixture(t)
	f.commitBlock(f.signTransfer(1))
	f.commitBlock(f.signTransfer(defectiveAmount))

	err := f.reopenAfterPowerLoss(rulestest.NewDefectiveRegistry(defectiveAmount, release.ListDefinitions()...))
	require.ErrorIs(t, err, ErrResultMismatch)
	require.ErrorContains(t, err, "replay height 2")
	require.NoError(t, f.reopenAfterPowerLoss(release.NewRegistry()))
}

func TestOlderReleaseReplaysUpToTheActivationAndKeepsLaterBlocks(t *testing.T) {
	f := newFixture(t)
	f.commitBlock(f.reference.SignOperation(protocol.Signal{Counter: 1, Versions: f.Registry().Supported()[:2]}, conformance.DeriveValidatorKey(0)))
	for range conformance.ActivationDelay {
		f.commitBlock()
	}
	confirming := f.Head()
	require.EqualValues(t, 2, confirming.Header.NextVersion)
	f.commitBlock(f.signTransfer(1))

	require.NoError(t, f.reopenAfterPowerLoss(rules.NewRegistry(release.ListDefinitions()[0])))
	require.Equal(t, confirming.Hash, f.Head().Hash)
	require.ErrorIs(t, f.CheckSupport(), rules.ErrUnsupportedVersion)

	require.NoError(t, f.reopenAfterPowerLoss(release.NewRegistry()))
	require.Equal(t, f.reference.Header.ComputeHash(), f.Head().Hash)
}

func TestTransactionExecutesAtMostOnce(t *testing.T) {
	f := newFixture(t)
	succeeded, failed, uncommitted := f.signTransfer(1), f.signTransfer(2*conformance.OpeningBalance), f.signTransfer(1)
	f.commitBlock(succeeded, failed)
	require.NoError(t, f.reopenAfterPowerLoss(release.NewRegistry()))

	padding := make(protocol.Transactions, minConcurrentCount)
	for index := range padding {
		padding[index] = f.signTransfer(1)
	}
	for repeated, expected := range map[*protocol.Transaction]string{
		succeeded: "is already committed", failed: "is already committed", uncommitted: "occurs twice",
	} {
		for _, others := range []protocol.Transactions{nil, padding} {
			_, err := f.Execute(f.Head(), f.reference.NewInput(append(protocol.Transactions{uncommitted, repeated}, others...)...))
			require.ErrorIs(t, err, rules.ErrInvalidBlock)
			require.ErrorContains(t, err, repeated.ID().String()+" "+expected)
		}
	}
}

func TestValidateDistinguishesItsErrors(t *testing.T) {
	f := newFixture(t)
	parent, block := f.Head(), f.buildBlock(f.signTransfer(1))

	wrongRoot := *block
	wrongRoot.Header.StateRoot[0]++
	local, err := f.Validate(parent, &wrongRoot)
	require.ErrorIs(t, err, ErrResultMismatch)
	require.Equal(t, block.Header, local.Header)

	wrongParent := *block
	wrongParent.Header.ParentHash[0]++
	_, err = f.Validate(parent, &wrongParent)
	require.ErrorIs(t, err, rules.ErrInvalidBlock)

	f.commitExecuted(f.validateBlock(block))
	_, err = f.Validate(parent, block)
	require.ErrorIs(t, err, ErrStaleParent)
}

func TestHeadAdvancesOnlyWithACommitCertificateAndADurableBlock(t *testing.T) {
	f := newFixture(t)
	parent := f.Head()
	other, err := f.Execute(parent, f.reference.NewInput())
	require.NoError(t, err)
	executed := f.validateBlock(f.buildBlock(f.signTransfer(1)))
	for _, certificate := range []*protocol.VerifiedCertificate{
		f.certifyBlock(executed, protocol.VotePrevote), f.certifyBlock(other, protocol.VotePrecommit),
	} {
		require.Panics(t, func() { _, _ = f.Commit(executed, certificate) })
	}

	f.fs.FailAfter(0)
	_, err = f.Commit(executed, f.certifyBlock(executed, protocol.VotePrecommit))
	require.ErrorContains(t, err, "append height 1")
	require.Same(t, parent, f.Head())
}
