package node

import (
	"time"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
)

var clockError = map[string]time.Duration{"clock-ahead": 4 * time.Hour, "clock-behind": -4 * time.Hour}[release.Fault]

func (l *eventLoop) WallTimeMs() uint64 {
	return l.WallTimeMsWithoutFault() + uint64(clockError.Milliseconds())
}

func (n *network) GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool) {
	info, isConnected := n.GetPeerInfoWithoutFault(peer)
	info.ClockOffset -= clockError
	return info, isConnected
}
