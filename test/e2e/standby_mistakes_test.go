package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// requireRefusedAsDuplicate requires that second signs nothing at signerHome, while the process in votingHome keeps voting.
func requireRefusedAsDuplicate(o *signerOperator, second *member, votingHome string) {
	o.t.Helper()
	previous := o.readRecord(o.home).GetLastBallot()
	second.start(latestRelease)
	second.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		require.NotEqual(o.t, "voting", status.GetMode())
		return status.GetMode() == "duplicate_key"
	})
	o.waitForVotes(votingHome)
	require.Equal(o.t, previous, o.readRecord(o.home).GetLastBallot())
	second.stop()
}

func TestStandbyDisplacesNoNodeThatSignsWithItsOwnKey(t *testing.T) {
	t.Parallel()
	network, members := foundConsortium(t, 4, latestRelease)
	primary, standby := members[0], network.createMember("standby", members[0].Operator)
	o := newSignerOperator(t, primary)
	o.variables = append(o.variables, "STANDBY="+standby.home)
	o.runScript(0, fmt.Sprintf(`set -e
		nerova signer init --home "$SIGNER" --listen-address "$SIGNER_ADDRESS" --metrics-address "$METRICS_ADDRESS" --key "$NODE/node.key" --genesis "$NODE/genesis.json"
		nerova signer authorize --home "$SIGNER" primary --output primary.toml
		nerova signer authorize --home "$SIGNER" standby --output standby.toml
		nerova signer connect --home "$STANDBY" standby.toml
		nerova genesis install --home "$STANDBY" --hash %s %s
		sed -i "/^\[peer\]/a partner_address = '$PEER_ADDRESS'" "$STANDBY/config.toml"`, network.genesis.Hash(), network.getGenesisDirectory()))
	o.startSigner()

	// The operator starts the standby before the primary has moved to the signer.
	requireRefusedAsDuplicate(o, standby, primary.home)

	// The primary moves, and returns to an image from before that while the standby is down. The signer's record is intact and confirmed.
	primary.stop()
	o.runScript(0, `cp -a "$NODE" image && nerova signer connect --home "$NODE" primary.toml`)
	primary.start(latestRelease)
	o.waitForVotes(o.home)
	primary.stop()
	o.runScript(0, `rm -r "$NODE" && mv image "$NODE"`)
	primary.start(latestRelease)
	waitUntilCurrent("voting", primary)
	requireRefusedAsDuplicate(o, standby, primary.home)
	requireNoEvidence(t, members)
}

func TestPairFollowsWithoutItsSignerAndYieldsAfterItsRevocation(t *testing.T) {
	t.Parallel()
	network, members := foundConsortium(t, 4, latestRelease)
	primary, standby := members[0], network.createMember("standby", members[0].Operator)
	o := newSignerOperator(t, primary)
	o.variables = append(o.variables,
		"STANDBY="+standby.home, "STANDBY_ADDRESS="+standby.PeerAddress, "GENESIS_HASH="+network.genesis.Hash().String(), "GENESIS_DIRECTORY="+network.getGenesisDirectory())
	o.followManual("Move a validator")
	o.runScript(0, `nerova signer authorize --home "$SIGNER" standby --output standby.toml && nerova signer connect --home "$STANDBY" standby.toml`)
	followUpgradeManual(o, "Set up a standby", map[string]*member{`"$NODE"`: primary, `"$STANDBY"`: standby})

	o.process.Kill()
	for _, restarted := range [][]*member{{standby}, {primary, standby}} {
		for _, node := range restarted {
			node.process.Kill()
			node.start(latestRelease)
		}
		height := settleTransfer(t, network.newClient(nil, primary, standby), protocol.Address{byte(len(restarted))}).Block.Header.Height
		for _, node := range []*member{primary, standby} {
			node.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() > height+3 })
		}
	}
	o.startSigner()
	require.Zero(t, o.waitForVotes(o.home).FenceHeight)

	// The operator moves back, and forgets the second node, which has taken over.
	primary.stop()
	waitUntilCurrent("voting", standby)
	o.runScript(0, `nerova signer disconnect --home "$NODE" --key "$SIGNER/node.key" && sed -i '/^partner_address/d' "$NODE/config.toml"`)
	primary.start(latestRelease)
	require.Zero(t, o.waitForVotes(primary.home).FenceHeight)
	requireNoEvidence(t, members)
}
