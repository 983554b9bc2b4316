package e2e

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/protocol"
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

// An approval that is signed first can expire while a slow signer signs the announcement.
func TestApprovalIsSignedAfterItsAnnouncementCommits(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 4, latestRelease)
	approver, signerPath := founders[2], filepath.Join(t.TempDir(), "signer")
	founders[0].runGovernance(0, "propose", "--set-power", founders[0].Operator+"=11")
	proposal := founders[1].runGovernance(0, "propose", "--set-power", founders[1].Operator+"=11")
	ledger := network.newClient(nil, founders[1])
	key, err := keyfile.Load(config.KeyPath(approver.home))
	require.NoError(t, err)

	// The program forwards each digest to this test through named pipes.
	script := "#!/bin/sh\necho " + key.PublicKey().String() + `
while read -r digest; do echo "$digest" > "$0.digests"; head -n 1 "$0.signatures"; done
`
	syscall.ForkLock.RLock()                              // A child that inherited the open file would cause ETXTBSY.
	err = os.WriteFile(signerPath, []byte(script), 0o700) //nolint:gosec // The signer must be executable.
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	openPipe := func(path string) *os.File {
		require.NoError(t, syscall.Mkfifo(path, 0o600))
		pipe, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _ = pipe.Close() })
		return pipe
	}
	digests, signatures := bufio.NewScanner(openPipe(signerPath+".digests")), openPipe(signerPath+".signatures")
	var hasSignedAfterAnnouncement atomic.Bool
	go func() {
		for digests.Scan() {
			var digest protocol.Hash
			assert.NoError(t, digest.UnmarshalText(digests.Bytes()))
			if latest, err := ledger.GetCheckpoint(t.Context()); assert.NoError(t, err) {
				for block, err := range ledger.StreamBlocks(t.Context(), client.BlockRange{From: proposal.Height, To: max(proposal.Height, latest.Header.Height)}) {
					if assert.NoError(t, err) && slices.ContainsFunc(block.Results, func(result protocol.Result) bool { return result.Code == protocol.ResultUnknownProposal }) {
						hasSignedAfterAnnouncement.Store(true)
					}
				}
			}
			signature := key.Sign(digest)
			fmt.Fprintf(signatures, "%x\n", signature[:])
		}
	}()

	founders[1].runGovernance(0, "approve", proposal.ProposalID, "--key", "exec:"+signerPath)
	require.True(t, hasSignedAfterAnnouncement.Load())
}
