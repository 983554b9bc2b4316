package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
)

// Three restored validators and two that lag are a quorum of seven, and none knows the later blocks.
func TestRestoredAndLaggingValidatorsCommitNoSecondChain(t *testing.T) {
	t.Parallel()
	for _, method := range []restoreMethod{fileCopy, dataImage, wholeImage} {
		runCaseOnSeeds(t, string(method), func(t *seededTest) {
			const lagAt, restoreAt, returnAt, overrideAt = 35 * time.Second, 45 * time.Second, 60 * time.Second, 75 * time.Second
			s := newScenario(t, 7, func(p *plan) { p.faultsEndAt = 80 * time.Second })
			restored, intact, lagging := s.hosts[:3], s.hosts[3:5], s.hosts[5:]
			scheduleForEach := func(at time.Duration, targets []*host, action func(*host)) {
				for _, target := range targets {
					s.scheduleAt(at, func() { action(target) })
				}
			}
			scheduleForEach(lagAt, lagging, func(target *host) { s.killHost(target, restoreAt-lagAt+time.Second) })
			scheduleForEach(lagAt, restored, s.takeBackup)
			scheduleForEach(restoreAt, intact, func(target *host) { s.killHost(target, returnAt-restoreAt) })
			scheduleForEach(restoreAt, restored, func(target *host) { s.restoreBackup(target, method) })
			scheduleForEach(overrideAt, restored[:1], func(target *host) {
				requireNoError(target.process.signer.OverrideFence())
				target.canDetectRestore = false
				s.killHost(target, 0)
			})
			if method != wholeImage {
				runScenario(t, s)
				return
			}
			// The documented limit, where the five complete their handshakes and serve the old chain.
			result, err := s.run(t.Context())
			require.NoError(t, err)
			require.NotNil(t, result.Violation)
			require.Equal(t, "fresh_start", result.Violation.Property)
			s.safetyViolation = nil
		})
	}
}

// The validator alone is a quorum of the set in its backup. Its signing record is intact.
func TestValidatorWithRestoredBlocksServesNoOldState(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 5, func(p *plan) { p.powers[0], p.faultsEndAt = 100, 60*time.Second })
		restored := s.hosts[0]
		// The change to equal powers can be proposed as late as 45 s.
		scheduleWhen(s, func() bool { return s.now >= 45*time.Second && s.ledger.system.Validators.TotalPower() == 50 }, func() {
			s.killHost(restored, 0)
			requireNoError(restored.disk.RemoveAll(config.BlocksDirectory(homeDirectory)))
			requireNoError(restored.disk.RemoveAll(config.StateDirectory(homeDirectory)))
			s.replaceDisk(restored, restored.disk)
		})
		runScenario(t, s)
		require.Positive(t, restored.lostHeight)
		require.True(t, restored.process.replica.GetStatus().IsCurrent)
	})
}
