package governance

import (
	"fmt"

	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// DecodeTopology returns the validator set as a validator sees it. A follower receives no votes.
func DecodeTopology(response *nerovav1.GetStatusResponse) (nodeinfo.Topology, error) {
	if response.GetPower() == 0 {
		return nil, fmt.Errorf("node %s is a follower and sees no votes: ask a validator", response.GetPublicKey())
	}
	status, err := decodePeerStatus(response)
	validators, listedPower := []protocol.Validator{{PublicKey: status.PublicKey, Operator: response.GetOperator(), Power: response.GetPower()}}, response.GetPower()
	for index, peer := range response.GetPeers() {
		if listedPower += peer.GetPower(); peer.GetPower() > 0 {
			validators = append(validators, protocol.Validator{PublicKey: status.Peers[index].PublicKey, Operator: peer.GetOperator(), Power: peer.GetPower()})
		}
	}
	// The peers can lag behind a change of the set.
	if listedPower < response.GetTotalPower() {
		validators = append(validators, protocol.Validator{Operator: "unlisted", Power: response.GetTotalPower() - listedPower})
	}
	return nodeinfo.BuildTopology(validators, status), err
}

// decodePeerStatus returns the fields of response that nodeinfo.BuildTopology reads.
func decodePeerStatus(response *nerovav1.GetStatusResponse) (status nodeinfo.Status, err error) {
	parseKey := func(text string) (key protocol.PublicKey) {
		if parseErr := key.UnmarshalText([]byte(text)); parseErr != nil {
			err = fmt.Errorf("decode the node's status: %w", parseErr)
		}
		return key
	}
	status = nodeinfo.Status{PublicKey: parseKey(response.GetPublicKey()), Mode: nodeinfo.Mode(response.GetMode())}
	for _, message := range response.GetPeers() {
		peer := nodeinfo.Peer{PublicKey: parseKey(message.GetPublicKey()), IsLive: message.GetIsLive(), CanRelay: message.GetCanRelay()}
		peer.IsConnected = peer.IsLive || message.GetIsConnected()
		for _, relay := range message.GetRelays() {
			peer.Relays = append(peer.Relays, parseKey(relay))
		}
		for _, index := range message.GetMissingLinks() {
			peer.MissingLinks = append(peer.MissingLinks, int(index))
		}
		status.Peers = append(status.Peers, peer)
	}
	return status, err
}
