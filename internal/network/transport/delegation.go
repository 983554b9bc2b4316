package transport

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"net/url"
	"slices"
	"time"

	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// A node whose remote signer is unavailable cannot complete a handshake under the voting key, and presents a delegation instead.
// Nobody can revoke that before it expires, so such a session yields to every process that has the key itself: it is never
// parked, and so displaces none, and it is closed for a session of another process that needs no delegation. It also ends with
// its delegation, or a node that its signer no longer authorizes could speak for the validator for as long as the connection lasts.

const delegationScheme = "nerova-delegation"

var (
	errDelegatedStandby  = errors.New("a session under a delegation cannot be parked")
	errDelegationExpired = errors.New("the peer's delegation has expired")
)

// CreateDelegatedCertificate is CreateCertificate for the key that delegation names.
func CreateDelegatedCertificate(key *protocol.PrivateKey, delegation votingkey.SignedDelegation) (tls.Certificate, error) {
	return createCertificate(key, &x509.Certificate{URIs: []*url.URL{{Scheme: delegationScheme, Opaque: hex.EncodeToString(codec.Encode(delegation))}}})
}

// newSessionTLSConfig is NewTLSConfig for a session with p, in which either end may present a delegation.
func (t *Transport) newSessionTLSConfig(p *peerState) *tls.Config {
	t.mutex.RLock()
	isStandby := t.isStandbyFor(p)
	t.mutex.RUnlock()
	config := NewTLSConfig(t.certificate, p.key)
	if t.findDelegatedCertificate != nil && !isStandby {
		if delegated := t.findDelegatedCertificate(); delegated != nil {
			config.Certificates = []tls.Certificate{*delegated}
		}
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verifyPeerKey(state, p.key)
		if err != nil && t.hasDelegation(state, p.key) {
			return nil
		}
		return err
	}
	return config
}

func (t *Transport) hasDelegation(state tls.ConnectionState, votingKey protocol.PublicKey) bool {
	delegate, err := GetPeerKey(state)
	if err != nil {
		return false
	}
	delegation, found := findDelegation(state)
	return found && delegation.Authorizes(delegate, votingKey, t.genesis, time.Now())
}

// findDelegation returns the unverified delegation in the peer's certificate.
func findDelegation(state tls.ConnectionState) (votingkey.SignedDelegation, bool) {
	names := state.PeerCertificates[0].URIs
	if len(names) != 1 || names[0].Scheme != delegationScheme {
		return votingkey.SignedDelegation{}, false
	}
	encoded, hexErr := hex.DecodeString(names[0].Opaque)
	delegation, err := codec.Decode(encoded, votingkey.ReadSignedDelegation)
	return delegation, hexErr == nil && err == nil
}

func (s *session) hasExpiredDelegation() bool {
	return slices.ContainsFunc(s.connections[:], func(c *connection) bool {
		return c.isRemoteDelegated && uint64(time.Now().UnixMilli()) >= c.delegationExpiresAtMs
	})
}

// yieldsTo reports whether s ends for other, which has the same peer key.
func (s *session) yieldsTo(other *session) bool {
	isDelegated := func(c *connection) bool { return c.isRemoteDelegated }
	return slices.ContainsFunc(s.connections[:], isDelegated) && !slices.ContainsFunc(other.connections[:], isDelegated) &&
		s.getRemoteProcessID() != other.getRemoteProcessID()
}
