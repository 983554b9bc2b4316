package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

func TestStatusWarnsOfAScheduledVersionThatTheNodeLacks(t *testing.T) {
	_, node, _ := startFakeNode(t)
	stdout, _ := requireExitCode(t, exitSuccess, "status")
	require.NotContains(t, stdout, "stops after")
	node.SetBehavior(apitest.Behavior{EditSystem: func(system *rules.System) {
		system.Schedule = rules.Schedule{Target: protocol.VersionDigest{Version: 2}, Height: 20}
	}})
	stdout, _ = requireExitCode(t, exitSuccess, "status")
	require.Contains(t, stdout, "the node stops after height 20")
	stdout, _ = requireExitCode(t, exitSuccess, "status", "--json")
	require.Contains(t, stdout, `"stop_height": 20`)
}
