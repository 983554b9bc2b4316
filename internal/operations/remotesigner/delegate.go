package remotesigner

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	renewalInterval      = time.Hour
	renewalRetryInterval = time.Second
)

// Delegate keeps a delegation to the TLS key of a node's credential, with which the node opens sessions while its signer is unavailable.
type Delegate struct {
	client      *Client
	key         *protocol.PrivateKey
	path        string
	certificate atomic.Pointer[tls.Certificate]
}

// NewDelegate loads the delegation at path, unless that is missing, damaged, expired or of another credential.
func NewDelegate(client *Client, path string) *Delegate {
	d := &Delegate{client: client, key: protocol.NewKeyFromSeed(client.credential.TLSSeed), path: path}
	encoded, _ := vfs.ReadFile(vfs.OS, path)
	if saved, err := codec.Decode(encoded, votingkey.ReadSignedDelegation); err == nil && saved.Authorizes(d.key.PublicKey(), client.PublicKey(), client.genesis, time.Now()) {
		_ = d.useDelegation(saved) // Run reports the same error.
	}
	return d
}

// FindCertificate returns nil while the signer is available, or without a delegation. It does not block.
func (d *Delegate) FindCertificate() *tls.Certificate {
	if d.client.IsAvailable() {
		return nil
	}
	return d.certificate.Load()
}

// Run renews the delegation until ctx ends.
func (d *Delegate) Run(ctx context.Context) {
	for delay := time.Duration(0); periodic.Sleep(ctx, delay) == nil; {
		if delay = renewalRetryInterval; !d.client.IsAvailable() {
			continue
		}
		expiresAtMs := uint64(time.Now().Add(votingkey.DelegationLifetime).UnixMilli())
		renewed := votingkey.SignedDelegation{Delegation: votingkey.Delegation{Genesis: d.client.genesis, Key: d.key.PublicKey(), ExpiresAtMs: expiresAtMs}}
		var err error
		if renewed.Signature, err = votingkey.Sign(d.client, renewed.BuildStatement()); err != nil {
			continue // The client has logged it.
		}
		if err = d.useDelegation(renewed); err == nil {
			err = vfs.WriteFileAtomically(vfs.OS, d.path, codec.Encode(renewed))
		}
		if delay = renewalInterval; err != nil {
			d.client.Logger.Error("cannot store the delegation, without which a restart needs the signer", "path", d.path, "error", err)
		}
	}
}

func (d *Delegate) useDelegation(delegation votingkey.SignedDelegation) error {
	certificate, err := transport.CreateDelegatedCertificate(d.key, delegation)
	if err == nil {
		d.certificate.Store(&certificate)
	}
	return err
}
