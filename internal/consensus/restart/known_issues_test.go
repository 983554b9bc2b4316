package restart

import (
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// runWithLostRecord runs script lines at a validator without a signing record, and returns their effects.
func runWithLostRecord(t *testing.T, lines ...string) (output string) {
	t.Helper()
	s := &script{t: t, disk: memfs.New()}
	members := make([]protocol.Validator, validatorCount)
	for index := range members {
		members[index] = protocol.Validator{PublicKey: deriveKey(index).PublicKey(), Power: 1, Operator: "operator"}
		s.keys = append(s.keys, members[index].PublicKey)
	}
	var err error
	s.validators, err = protocol.NewValidatorSet(members)
	require.NoError(t, err)
	for _, line := range lines {
		name, arguments, err := datadriven.ParseLine(line)
		require.NoError(t, err)
		output += s.performEffects(s.runCommand(&datadriven.TestData{Cmd: name, CmdArgs: arguments}))
	}
	return output
}

func TestAbandonedVoteIsNoDuplicateAfterARestart(t *testing.T) {
	const override, handshake, firstVote = "start overridden head=10", "reply from=(1,2) height=10", "sign vote=11"
	const abandonedVote = "reply from=3 height=10 head=11 vote=40"
	require.NotContains(t, runWithLostRecord(t, override, handshake, firstVote, abandonedVote), "duplicate_key")

	output := runWithLostRecord(t, override, handshake, firstVote, "start head=11", "reply from=(1,2) height=11", abandonedVote)
	knownissue.ExpectFailure(t, "another process signed a prevote at height 40", func(t require.TestingT) {
		require.NotContains(t, output, "duplicate_key")
	})
}
