package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestRemovalOfTheOnlyRelayIsRefused(t *testing.T) {
	relay := &nerovav1.GetStatusResponse{PublicKey: protocol.GenerateKey().PublicKey().String(), IsCurrent: true}
	var members []protocol.Validator
	for _, operator := range []string{"alpha", "bravo"} {
		key := protocol.GenerateKey().PublicKey()
		members = append(members, protocol.Validator{PublicKey: key, Operator: operator, Power: 1})
		relay.Peers = append(relay.Peers, &nerovav1.Peer{PublicKey: key.String(), Power: 1, IsLive: true, CanRelay: true})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	err = Observation{Statuses: []*nerovav1.GetStatusResponse{relay}}.CheckLiveQuorum(validators.Validators())
	require.NoError(t, err)

	relay.Peers[0].MissingLinks = []uint32{1}
	alpha := &nerovav1.GetStatusResponse{PublicKey: members[0].PublicKey.String(), IsCurrent: true, Mode: "voting", Power: 1, Peers: []*nerovav1.Peer{
		{PublicKey: members[1].PublicKey.String(), Power: 1, IsLive: true, CanRelay: true, Relays: []string{relay.GetPublicKey()}},
	}}
	for _, status := range []*nerovav1.GetStatusResponse{relay, alpha} {
		err = Observation{Statuses: []*nerovav1.GetStatusResponse{status}}.CheckLiveQuorum(validators.Validators())
		require.ErrorContains(t, err, "only power 1 of 2")
	}
}

func TestRefusalAtAStandbyNamesTheActiveNode(t *testing.T) {
	key := protocol.GenerateKey().PublicKey()
	members := []protocol.Validator{{PublicKey: key, Operator: "alpha", Power: 1}}
	standby := &nerovav1.GetStatusResponse{PublicKey: key.String(), IsCurrent: true, Mode: "standby", Power: 1}
	err := Observation{Statuses: []*nerovav1.GetStatusResponse{standby}}.CheckLiveQuorum(members)
	require.ErrorContains(t, err, "repeat the command on the active node")

	active := &nerovav1.GetStatusResponse{PublicKey: key.String(), IsCurrent: true, Mode: "voting", Power: 1}
	require.NoError(t, Observation{Statuses: []*nerovav1.GetStatusResponse{standby, active}}.CheckLiveQuorum(members))
}

func TestEarlierReleaseDoesNotCountShortlyBeforeAnUpgrade(t *testing.T) {
	key := protocol.GenerateKey().PublicKey()
	validators, err := protocol.NewValidatorSet([]protocol.Validator{{PublicKey: key, Operator: "alpha", Power: 1}})
	require.NoError(t, err)
	state := State{Parameters: protocol.Parameters{BlockIntervalMs: 1000}}
	observation := Observation{Statuses: []*nerovav1.GetStatusResponse{{PublicKey: key.String(), IsCurrent: true, Mode: "voting", Power: 1, Release: 4}}}
	for scheduledHeight, isSafe := range map[uint64]bool{0: true, 101: false, 400: false, 401: true} {
		observation.MinRelease = state.FindRequiredRelease(&nerovav1.GetUpgradeStatusResponse{Height: 100, NextVersion: 5, ScheduledHeight: scheduledHeight})
		err := observation.CheckLiveQuorum(validators.Validators())
		require.Equal(t, isSafe, err == nil, "scheduled height %d", scheduledHeight)
	}
}

func TestLastApprovalNeedsALinkFromTheFollowerToARemainingValidator(t *testing.T) {
	members := newEqualPowerState(t, 4).Validators.Validators()
	getKey := func(index int) string { return members[index].PublicKey.String() }
	alpha, bravo := &nerovav1.Peer{PublicKey: getKey(0), Power: 10, IsLive: true, IsConnected: true}, &nerovav1.Peer{PublicKey: getKey(1), Power: 10, IsLive: true}
	alpha.CanRelay, bravo.CanRelay = true, true
	follower := &nerovav1.Peer{PublicKey: getKey(3), IsConnected: true, CanSign: true, Height: 1}
	outgoing := &nerovav1.GetStatusResponse{PublicKey: protocol.PublicKey{1}.String(), IsCurrent: true, Mode: "voting", Power: 10, Peers: []*nerovav1.Peer{alpha, bravo, follower}}
	checkLastApproval := func(validators []protocol.Validator, others ...*nerovav1.GetStatusResponse) error {
		return Observation{Statuses: append(others, outgoing), IsLastApproval: true}.CheckLiveQuorum(validators)
	}

	require.ErrorContains(t, checkLastApproval(members), "last approval")
	require.NoError(t, Observation{Statuses: []*nerovav1.GetStatusResponse{outgoing}}.CheckLiveQuorum(members))
	require.NoError(t, checkLastApproval(members[3:]), "the follower needs no other validator")
	require.NoError(t, checkLastApproval(members, &nerovav1.GetStatusResponse{PublicKey: getKey(0), IsCurrent: true, Mode: "voting", Power: 10, Peers: []*nerovav1.Peer{follower}}))
	followerStatus := &nerovav1.GetStatusResponse{PublicKey: getKey(3), IsCurrent: true, CanSign: true}
	require.ErrorContains(t, checkLastApproval(members, followerStatus), "last approval")
	followerStatus.Peers = []*nerovav1.Peer{alpha}
	require.NoError(t, checkLastApproval(members, followerStatus))

	outgoing.Peers = append(outgoing.Peers, &nerovav1.Peer{PublicKey: getKey(2), Power: 10, IsLive: true})
	require.NoError(t, checkLastApproval(members), "the remaining validators are a quorum")
}

func TestLastApprovalNeedsADirectLinkToAValidatorThatCannotRelay(t *testing.T) {
	members := newEqualPowerState(t, 4).Validators.Validators()
	getKey := func(index int) string { return members[index].PublicKey.String() }
	bravo := &nerovav1.Peer{PublicKey: getKey(1), Power: 10, IsLive: true, IsConnected: true, Release: 3}
	follower := &nerovav1.Peer{PublicKey: getKey(3), IsConnected: true, CanSign: true, Height: 1}
	alpha := &nerovav1.GetStatusResponse{PublicKey: getKey(0), IsCurrent: true, Mode: "voting", Power: 10, Release: 5, Peers: []*nerovav1.Peer{bravo, follower}}
	checkLastApproval := func(others ...*nerovav1.GetStatusResponse) error {
		return Observation{Statuses: append(others, alpha), IsLastApproval: true}.CheckLiveQuorum(members)
	}

	require.ErrorContains(t, checkLastApproval(), "needs a direct link")
	require.NoError(t, checkLastApproval(&nerovav1.GetStatusResponse{PublicKey: getKey(3), IsCurrent: true, CanSign: true, Peers: []*nerovav1.Peer{bravo}}))

	alpha.Peers = append(alpha.Peers, &nerovav1.Peer{PublicKey: getKey(2), Power: 10, IsLive: true, IsConnected: true, Release: 3})
	require.NoError(t, checkLastApproval(), "the remaining validators are a quorum")

	alpha.Peers = []*nerovav1.Peer{follower, {PublicKey: getKey(2), IsConnected: true, CanSign: true, Height: 1}}
	require.NoError(t, checkLastApproval(), "the only validator relays between two followers")
}
