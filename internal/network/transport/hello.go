package transport

import (
	"crypto/rand"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// The wire versions that this release supports. They are independent of protocol versions.
const (
	minWireVersion uint16 = 1
	maxWireVersion uint16 = 1
)

// Capabilities is a set of extensions of the peer protocol, one per bit. Package wire defines them.
type Capabilities uint64

// Contains reports whether c has every capability of required.
func (c Capabilities) Contains(required Capabilities) bool { return c&required == required }

// randomID identifies a process or a session.
type randomID [16]byte

func generateID() (id randomID) {
	rand.Read(id[:])
	return id
}

// hello is the first frame in each direction of every connection.
type hello struct {
	minVersion, maxVersion uint16
	genesis                protocol.Hash
	// processID distinguishes two processes that hold the same key.
	processID randomID
	// The dialer assigns sessionID and lane. The listener sends zeros.
	sessionID randomID
	lane      Lane
	sentAt    timestamp
	// capabilities is absent from the hello of releases 1 to 3.
	capabilities Capabilities
}

func (h hello) EncodeTo(w *codec.Writer) {
	w.Uint16(h.minVersion)
	w.Uint16(h.maxVersion)
	h.genesis.EncodeTo(w)
	w.Fixed(h.processID[:])
	w.Fixed(h.sessionID[:])
	w.Uint8(uint8(h.lane))
	h.sentAt.EncodeTo(w)
	w.Uint64(uint64(h.capabilities))
}

func readHello(r *codec.Reader) hello {
	h := hello{minVersion: r.Uint16(), maxVersion: r.Uint16(), genesis: protocol.ReadHash(r)}
	r.Fill(h.processID[:])
	r.Fill(h.sessionID[:])
	if h.lane = Lane(r.Uint8()); h.lane >= LaneCount {
		r.Failf("lane is %d, maximum is %d", h.lane, LaneCount-1)
	}
	h.sentAt = readTimestamp(r)
	if r.Len() > 0 {
		h.capabilities = Capabilities(r.Uint64())
	}
	r.Fixed(r.Len()) // A hello precedes version agreement, so later versions may append fields.
	return h
}

func (h hello) checkCompatibility(genesis protocol.Hash) error {
	if max(h.minVersion, minWireVersion) > min(h.maxVersion, maxWireVersion) {
		return fmt.Errorf("peer supports wire versions %d to %d, this release supports %d to %d",
			h.minVersion, h.maxVersion, minWireVersion, maxWireVersion)
	}
	if h.genesis != genesis {
		return fmt.Errorf("peer has genesis hash %s, expected %s", h.genesis, genesis)
	}
	return nil
}

// exchangeHellos follows a successful TLS handshake.
func (t *Transport) exchangeHellos(c *connection, sessionID randomID, lane Lane) error {
	c.socket.isAuthenticated = true
	local := hello{
		minVersion: minWireVersion, maxVersion: maxWireVersion, genesis: t.genesis,
		processID: t.processID, sessionID: sessionID, lane: lane, sentAt: getTimestamp(), capabilities: t.capabilities,
	}
	if err := c.writeFrames(newControlFrame(frameHello, local)); err != nil {
		return fmt.Errorf("write hello: %w", err)
	}
	payload, err := c.readHandshakeFrame(frameHello)
	if err != nil {
		return fmt.Errorf("read hello: %w", err)
	}
	c.helloReceivedAt = getTimestamp()
	if c.remoteHello, err = codec.Decode(payload, readHello); err != nil {
		return fmt.Errorf("decode hello: %w", err)
	}
	return c.remoteHello.checkCompatibility(t.genesis)
}
