package restart

import (
	"slices"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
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

	for _, restart := range [][]string{
		{"start head=11", "reply from=(1,2) height=11", abandonedVote},
		{"start head=11", abandonedVote, "reply from=(1,2) height=11"},
	} {
		// The peer returns the same vote after it has caught up.
		output := runWithLostRecord(t, slices.Concat([]string{override, handshake, firstVote}, restart, []string{"reply from=3 height=39 head=39 vote=40"})...)
		require.NotContains(t, output, "duplicate_key")
		require.NotContains(t, output, "MarkStale")
		require.Contains(t, output, "requires a timeout at height 40")
	}
}

func TestUnrecordedVoteIsDetectedAfterAnOverrideHasEnded(t *testing.T) {
	const abandonedVote = "reply from=3 height=10 vote=40"
	restart := []string{"start overridden head=10", "reply from=(1,2) height=10", "sign vote=11", "start head=11", "reply from=(1,2) height=11"}
	for name, testCase := range map[string]struct {
		lines    []string
		expected string
	}{
		"first reply, at the peer's height":  {[]string{"reply from=3 height=38 vote=40"}, "duplicate_key"},
		"same vote from a current peer":      {[]string{abandonedVote, "reply from=1 height=39 vote=40"}, "duplicate_key"},
		"later reply":                        {[]string{"reply from=1 height=11 vote=40"}, "duplicate_key"},
		"above the abandoned vote":           {[]string{abandonedVote, "reply from=3 height=10 vote=41"}, "duplicate_key"},
		"below the abandoned vote":           {[]string{abandonedVote, "reply from=1 height=19 vote=20"}, "duplicate_key"},
		"lagging peer, at the own height":    {[]string{"advance head=19", "sign vote=19", "reply from=3 height=10 vote=21"}, "duplicate_key"},
		"lagging peer, within the handshake": {[]string{"reply from=3 height=5 vote=13"}, "MarkStale"},
	} {
		require.Contains(t, runWithLostRecord(t, slices.Concat(restart, testCase.lines)...), testCase.expected, name)
	}
	require.Contains(t, runWithLostRecord(t, "start head=10", "reply from=(1,2,3) height=10", "sign vote=13",
		"start head=13", "reply from=(1,2) height=13", abandonedVote), "duplicate_key", "without an override")
}
