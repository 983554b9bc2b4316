package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// startDelegate returns a node that presents a delegation for key, whose contents and signing key edit may replace.
func startDelegate(t *testing.T, key *protocol.PrivateKey, edit func(*votingkey.Delegation, **protocol.PrivateKey)) *testNode {
	delegate, signingKey := protocol.GenerateKey(), key
	delegation := votingkey.Delegation{Key: delegate.PublicKey(), ExpiresAtMs: uint64(time.Now().Add(time.Hour).UnixMilli())}
	if edit != nil {
		edit(&delegation, &signingKey)
	}
	signature, err := votingkey.Sign(signingKey, delegation.BuildStatement())
	require.NoError(t, err)
	certificate, err := CreateDelegatedCertificate(delegate, votingkey.SignedDelegation{Delegation: delegation, Signature: signature})
	require.NoError(t, err)
	return startNode(t, withKey(key), func(config *Config) {
		config.FindDelegatedCertificate = func() *tls.Certificate { return &certificate }
	})
}

func TestDelegatedSessionYieldsToTheVotingKey(t *testing.T) {
	t.Parallel()
	key, peer := protocol.GenerateKey(), startNode(t)
	delegate, holder := startDelegate(t, key, nil), startNode(t, withKey(key))
	peer.SetPeers([]Peer{{PublicKey: key.PublicKey(), IsValidator: true}})
	delegate.SetPeers(peer.asValidator())
	waitForBothSides(delegate, peer, true)
	requireTraffic(t, delegate, peer)

	holder.SetPeers(peer.asValidator())
	waitUntil(t, func() bool { return delegate.duplicateCount.Load() > 0 })
	holder.waitForChanges(peer, true)
	requireTraffic(t, holder, peer)
	require.Zero(t, holder.duplicateCount.Load())
}

func TestInvalidDelegationIsRefused(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*votingkey.Delegation, **protocol.PrivateKey){
		"expired":        func(d *votingkey.Delegation, _ **protocol.PrivateKey) { d.ExpiresAtMs = 1 },
		"other_network":  func(d *votingkey.Delegation, _ **protocol.PrivateKey) { d.Genesis[0]++ },
		"other_delegate": func(d *votingkey.Delegation, _ **protocol.PrivateKey) { d.Key = protocol.GenerateKey().PublicKey() },
		"other_signer":   func(_ *votingkey.Delegation, signingKey **protocol.PrivateKey) { *signingKey = protocol.GenerateKey() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			delegate, peer := startDelegate(t, protocol.GenerateKey(), edit), startNode(t)
			delegate.SetPeers([]Peer{{PublicKey: peer.publicKey, IsValidator: true}})
			peer.SetPeers(delegate.asValidator())
			peer.waitForLog(errUnexpectedKey.Error())
			require.Empty(t, peer.getChanges(delegate.publicKey))
		})
	}
}

func TestDelegatedSessionEndsWithItsDelegation(t *testing.T) {
	t.Parallel()
	peer := startNode(t)
	delegate := startDelegate(t, protocol.GenerateKey(), func(d *votingkey.Delegation, _ **protocol.PrivateKey) {
		d.ExpiresAtMs = uint64(time.Now().Add(5 * time.Second).UnixMilli())
	})
	peer.SetPeers([]Peer{{PublicKey: delegate.publicKey, IsValidator: true}})
	delegate.SetPeers(peer.asValidator())
	peer.waitForLog(errDelegationExpired.Error())
	peer.waitForChanges(delegate, true, false)
}
