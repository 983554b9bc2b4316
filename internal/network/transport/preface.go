package transport

import (
	"crypto/rand"
	"errors"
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

// capabilityMultiplexing is offered in a large network. If both sides do, the connection of the consensus lane
// carries all lanes, because handshakes cost more there than a nearly idle session gains from three.
const capabilityMultiplexing Capabilities = 1 << 62

// Contains reports whether c has every capability of required.
func (c Capabilities) Contains(required Capabilities) bool { return c&required == required }

// randomID identifies a process or a session.
type randomID [16]byte

func generateID() (id randomID) {
	rand.Read(id[:])
	return id
}

// preface is the first frame in each direction of every connection.
type preface struct {
	minVersion, maxVersion uint16
	genesis                protocol.Hash
	// processID distinguishes two processes that hold the same key.
	processID randomID
	// The dialer assigns sessionID and lane. The listener sends zeros.
	sessionID    randomID
	lane         Lane
	sentAt       timestamp
	capabilities Capabilities
	// isStandby means that the session is parked until the sender activates it.
	isStandby bool
	// isBeforeRelease4 means that the received preface ends before capabilities.
	isBeforeRelease4 bool
}

func (p preface) EncodeTo(w *codec.Writer) {
	w.Uint16(p.minVersion)
	w.Uint16(p.maxVersion)
	p.genesis.EncodeTo(w)
	w.Fixed(p.processID[:])
	w.Fixed(p.sessionID[:])
	p.lane.EncodeTo(w)
	p.sentAt.EncodeTo(w)
	w.Uint64(uint64(p.capabilities))
	if p.capabilities.Contains(CapabilityStandby) {
		w.Bool(p.isStandby)
	}
}

func readPreface(r *codec.Reader) preface {
	p := preface{minVersion: r.Uint16(), maxVersion: r.Uint16(), genesis: protocol.ReadHash(r)}
	r.Fill(p.processID[:])
	r.Fill(p.sessionID[:])
	p.lane = readLane(r)
	p.sentAt = readTimestamp(r)
	if p.isBeforeRelease4 = r.Len() == 0; !p.isBeforeRelease4 {
		p.capabilities = Capabilities(r.Uint64())
	}
	if p.capabilities.Contains(CapabilityStandby) {
		p.isStandby = r.Bool()
	}
	r.Fixed(r.Len()) // A preface precedes version agreement, so later versions may append fields.
	return p
}

func (p preface) checkCompatibility(genesis protocol.Hash) error {
	if max(p.minVersion, minWireVersion) > min(p.maxVersion, maxWireVersion) {
		return fmt.Errorf("peer supports wire versions %d to %d, this release supports %d to %d",
			p.minVersion, p.maxVersion, minWireVersion, maxWireVersion)
	}
	if p.genesis != genesis {
		return fmt.Errorf("peer has genesis hash %s, expected %s", p.genesis, genesis)
	}
	if p.isBeforeRelease4 {
		return errors.New("peer runs a release before 4, which this release refuses: upgrade it to release 5.1 first")
	}
	return nil
}

// exchangePrefaces follows a successful TLS handshake.
func (t *Transport) exchangePrefaces(p *peerState, c *connection, sessionID randomID, lane Lane, offered Capabilities) error {
	c.socket.isAuthenticated = true
	t.mutex.RLock()
	c.isLocalStandby = t.isStandbyFor(p)
	t.mutex.RUnlock()
	local := preface{
		minVersion: minWireVersion, maxVersion: maxWireVersion, genesis: t.genesis,
		processID: t.processID, sessionID: sessionID, lane: lane, sentAt: getTimestamp(), capabilities: offered, isStandby: c.isLocalStandby,
	}
	if err := c.writeFrames(newControlFrame(framePreface, local)); err != nil {
		return fmt.Errorf("write preface: %w", err)
	}
	payload, err := c.readHandshakeFrame(framePreface)
	if err != nil {
		return fmt.Errorf("read preface: %w", err)
	}
	c.prefaceReceivedAt = getTimestamp()
	if c.remotePreface, err = codec.Decode(payload, readPreface); err != nil {
		return fmt.Errorf("decode preface: %w", err)
	}
	c.isMultiplexed = (offered & c.remotePreface.capabilities).Contains(capabilityMultiplexing)
	if c.remotePreface.processID == t.processID {
		return errors.New("peer.partner_address leads to this node itself")
	}
	if c.isRemoteDelegated = verifyPeerKey(c.tls.ConnectionState(), p.key) != nil; c.isRemoteDelegated && c.remotePreface.isStandby {
		return errDelegatedStandby
	}
	if delegation, found := findDelegation(c.tls.ConnectionState()); found {
		c.delegationExpiresAtMs = delegation.ExpiresAtMs
	}
	if c.isLocalStandby && !(offered & c.remotePreface.capabilities).Contains(CapabilityStandby) {
		return errPeerLacksParked
	}
	return c.remotePreface.checkCompatibility(t.genesis)
}
