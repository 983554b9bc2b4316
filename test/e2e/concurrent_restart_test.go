package e2e

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// At most two of seven equal operators may stop.
func TestThreeOperatorsAreNotToldToRestartAtOnce(t *testing.T) {
	t.Parallel()
	const approval, refusal = `"can_restart": true`, "reserved a restart"
	_, founders := foundConsortium(t, 7, latestRelease, setSlowBlocks)
	waitUntilAllLive(founders...)
	outputs := make([]string, 3)
	var group sync.WaitGroup
	for index := range outputs {
		group.Go(func() {
			// A validator that misses a height causes a refusal of another kind.
			assert.Eventually(t, func() bool {
				outputs[index], _ = captureCommand(t, "upgrade", "can-restart", "--json", "--home", founders[index].home)
				return strings.Contains(outputs[index], approval) || strings.Contains(outputs[index], refusal)
			}, waitTimeout, pollInterval)
		})
	}
	group.Wait()
	require.Contains(t, []int{1, 2}, strings.Count(strings.Join(outputs, ""), approval), outputs)
}
