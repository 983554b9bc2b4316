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
// parked, and so displaces none, and it is closed for a session of another process that needs no delegation.

const delegationScheme = "nerova-delegation"

var errDelegatedStandby = errors.New("a session under a delegation cannot be parked")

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
	names := state.PeerCertificates[0].URIs
	if err != nil || len(names) != 1 || names[0].Scheme != delegationScheme {
		return false
	}
	encoded, hexErr := hex.DecodeString(names[0].Opaque)
	delegation, err := codec.Decode(encoded, votingkey.ReadSignedDelegation)
	return hexErr == nil && err == nil && delegation.Authorizes(delegate, votingKey, t.genesis, time.Now())
}

// yieldsTo reports whether s ends for other, which has the same peer key.
func (s *session) yieldsTo(other *session) bool {
	isDelegated := func(c *connection) bool { return c.isRemoteDelegated }
	return slices.ContainsFunc(s.connections[:], isDelegated) && !slices.ContainsFunc(other.connections[:], isDelegated) &&
		s.getRemoteProcessID() != other.getRemoteProcessID()
}
