package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func dialTCP(t *testing.T, listener *testNode) net.Conn {
	conn, err := net.Dial("tcp", listener.asPeer().Address)
	require.NoError(t, err)
	closeOnCancel(t.Context(), conn)
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn
}

func requireClosed(t *testing.T, conn net.Conn) {
	_, err := io.Copy(io.Discard, conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestUnknownKeyIsRefused(t *testing.T) {
	dialer, listener := startNode(t), startNode(t)
	listener.SetPeers(nil)
	dialer.SetPeers([]Peer{listener.asPeer()})
	dialer.waitForLog("peer does not admit key " + dialer.publicKey.String())
	listener.waitForLog(dialer.publicKey.String() + " is neither a validator nor a configured peer")
	require.Empty(t, listener.getChanges(dialer.publicKey))
}

func TestListenerWithAnotherKeyIsRefused(t *testing.T) {
	dialer, listener, expected := startNode(t), startNode(t), protocol.GenerateKey().PublicKey()
	listener.SetPeers([]Peer{{PublicKey: dialer.publicKey}})
	dialer.SetPeers([]Peer{{PublicKey: expected, Address: listener.asPeer().Address}})
	dialer.waitForLog("unexpected certificate key " + listener.publicKey.String())
	require.Empty(t, dialer.getChanges(expected))
}

func TestAnotherGenesisIsRefused(t *testing.T) {
	dialer, listener := startNode(t), startNode(t, func(config *Config) { config.Genesis[0] = 1 })
	listener.SetPeers([]Peer{{PublicKey: dialer.publicKey}})
	dialer.SetPeers([]Peer{listener.asPeer()})
	dialer.waitForLog("peer has genesis hash " + listener.genesis.String())
	listener.waitForLog("peer has genesis hash " + dialer.genesis.String())
	require.Empty(t, listener.getChanges(dialer.publicKey))
}

func TestInvalidTLSClientIsRefused(t *testing.T) {
	admitted, other := startNode(t), startNode(t)
	for expected, modify := range map[string]func(*tls.Config){
		"unexpected certificate key":   func(c *tls.Config) { c.Certificates[0] = other.certificate },
		"invalid signature":            func(c *tls.Config) { c.Certificates[0].PrivateKey = other.certificate.PrivateKey },
		"didn't provide a certificate": func(c *tls.Config) { c.Certificates = nil },
		"handshake exceeds":            func(c *tls.Config) { c.Certificates[0].Certificate = [][]byte{make([]byte, maxHandshakeBytes)} },
		"unsupported versions":         func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
		"does not name a public key":   func(c *tls.Config) { c.ServerName = "localhost" },
	} {
		t.Run(expected, func(t *testing.T) {
			listener := startNode(t)
			listener.SetPeers([]Peer{{PublicKey: admitted.publicKey}})
			config := NewTLSConfig(admitted.certificate, listener.publicKey)
			config.ServerName = ServerNameForDialer(admitted.publicKey)
			modify(config)
			requireClosed(t, tls.Client(dialTCP(t, listener), config))
			listener.waitForLog(expected)
		})
	}
}

func TestIdleConnectionsAreClosedAndDoNotBlockPeers(t *testing.T) {
	t.Parallel()
	dialer, listener := startNode(t), startNode(t)
	listener.SetPeers(nil)
	idle := make([]net.Conn, extraHandshakeCount+20)
	for index := range idle {
		idle[index] = dialTCP(t, listener)
	}
	listener.waitForLog(errTooManyHandshakes.Error())
	connectNodes(dialer, listener, listener.asPeer().Address)
	for _, conn := range idle {
		requireClosed(t, conn)
	}
	requireTraffic(t, dialer, listener)
	waitForBothSides(dialer, listener, true)
}

func TestHandshakeListEvictsOldestPendingEntry(t *testing.T) {
	var handshakes handshakeList
	var evicted []int
	newCancel := func(index int) context.CancelCauseFunc { return func(error) { evicted = append(evicted, index) } }
	handshakes.add(netip.Prefix{}, newCancel(0), 2)()
	for index := 1; index <= 4; index++ {
		handshakes.add(netip.Prefix{}, newCancel(index), 2)
	}
	require.Equal(t, []int{1, 2}, evicted)
}

func TestUnknownFrameIsIgnoredAndOversizedFrameDisconnects(t *testing.T) {
	sender, receiver := startPair(t)
	c := sender.findOpenSession(receiver.publicKey).connections[LaneBulk]
	require.NoError(t, c.writeFrames(frame{frameType: 200, payload: []byte{1}}, frame{kind: 9}))
	require.Equal(t, uint8(9), receiver.receiveMessage().kind)

	_, err := c.tls.Write(binary.BigEndian.AppendUint32([]byte{0, 0}, 8<<20+1))
	require.NoError(t, err)
	receiver.waitForLog("bulk lane: frame of type 0 has 8388609 bytes, maximum is 8388608")
}
