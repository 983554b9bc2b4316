package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
)

func setSlowBlocks(document *genesis.Document) { document.Parameters.BlockIntervalMs = 1000 }

// runGovernanceConcurrently returns the joined output of commands, whatever their exit codes.
func runGovernanceConcurrently(t *testing.T, signer *member, commands ...[]string) string {
	t.Helper()
	outputs := make([]string, len(commands))
	var group sync.WaitGroup
	for index, arguments := range commands {
		group.Go(func() {
			outputs[index], _ = captureCommand(t, append([]string{"governance"}, append(arguments, "--home", signer.home)...)...)
		})
	}
	group.Wait()
	return strings.Join(outputs, "\n")
}

func TestValidatorDoesNotSupportSetChangesThatHaltTogether(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 3, latestRelease)
	output := runGovernanceConcurrently(t, founders[0],
		[]string{"propose", "--add-validator", network.createMember("first", "first").getDescriptorPath() + "=1"},
		[]string{"propose", "--add-validator", network.createMember("second", "second").getDescriptorPath() + "=1"})
	require.Equal(t, 1, strings.Count(output, "succeeded at height"), output)
	require.Contains(t, output, "they may be enacted at once")
}

func TestProposalsEnactedTogetherAreReportedAsEnacted(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 2, latestRelease, setSlowBlocks)
	proposalIDs := []string{
		founders[1].runGovernance(0, "propose", "--set-parameter", "activation_delay=77").ProposalID,
		founders[0].runGovernance(0, "propose", "--set-power", founders[0].PublicKey.String()+"=2").ProposalID,
	}
	outputs := make([]string, len(founders))
	var group sync.WaitGroup
	for index, founder := range founders {
		group.Go(func() {
			outputs[index] = runGovernanceConcurrently(t, founder, []string{"approve", proposalIDs[index]})
		})
	}
	group.Wait()
	for _, output := range outputs {
		require.Regexp(t, `Status: +enacted`, output)
	}
}

// Each proposal adds an offline validator. A copy of the key file stands for another machine, because it has its own lock.
func TestSimultaneousApprovalsOfOneKeyKeepAQuorum(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 4, latestRelease, setSlowBlocks)
	key, err := os.ReadFile(config.KeyPath(founders[2].home))
	require.NoError(t, err)
	var approvals [][]string
	for index, name := range []string{"first", "second"} {
		proposal := founders[index].runGovernance(0, "propose", "--add-validator", network.createMember(name, name).getDescriptorPath()+"=1")
		keyPath := filepath.Join(t.TempDir(), "node.key")
		require.NoError(t, os.WriteFile(keyPath, key, 0o600))
		approvals = append(approvals, []string{"approve", proposal.ProposalID, "--key", keyPath})
	}
	output := runGovernanceConcurrently(t, founders[2], approvals...)
	require.Equal(t, 1, strings.Count(output, "succeeded at height"), output)
	require.Contains(t, output, "they may be enacted at once")
}
