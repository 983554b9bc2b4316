package votingkey

import (
	"fmt"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// DelegationLifetime is the longest outage of a signer through which its node opens sessions.
	DelegationLifetime = 24 * time.Hour
	// maxDelegationLifetime allows for a node's clock error, and bounds how long a node outlasts its authorization.
	maxDelegationLifetime = DelegationLifetime + time.Hour
)

// Delegation lets Key open peer sessions for the voting key. It authorizes no signature.
type Delegation struct {
	Genesis     protocol.Hash
	Key         protocol.PublicKey
	ExpiresAtMs uint64
}

// EncodeTo implements codec.Encoder.
func (d Delegation) EncodeTo(w *codec.Writer) {
	d.Genesis.EncodeTo(w)
	d.Key.EncodeTo(w)
	w.Uint64(d.ExpiresAtMs)
}

func readDelegation(r *codec.Reader) Delegation {
	return Delegation{Genesis: protocol.ReadHash(r), Key: protocol.ReadPublicKey(r), ExpiresAtMs: r.Uint64()}
}

// BuildStatement returns what the voting key signs.
func (d Delegation) BuildStatement() Statement {
	return Statement{Domain: protocol.DomainDelegation, Value: codec.Encode(d)}
}

// CheckLifetime returns an error if s is a Delegation that a signer must refuse at now.
func (s Statement) CheckLifetime(now time.Time) error {
	if s.Domain != protocol.DomainDelegation {
		return nil
	}
	delegation, err := codec.Decode(s.Value, readDelegation)
	if limitMs := uint64(now.Add(maxDelegationLifetime).UnixMilli()); err == nil && delegation.ExpiresAtMs > limitMs {
		return fmt.Errorf("the delegation expires at %d ms, and the limit by the signer's clock is %d ms", delegation.ExpiresAtMs, limitMs)
	}
	return err
}

// SignedDelegation is a Delegation with the signature of the voting key.
type SignedDelegation struct {
	Delegation
	Signature protocol.Signature
}

// EncodeTo implements codec.Encoder.
func (s SignedDelegation) EncodeTo(w *codec.Writer) {
	s.Delegation.EncodeTo(w)
	w.Fixed(s.Signature[:])
}

// ReadSignedDelegation is the inverse of SignedDelegation.EncodeTo.
func ReadSignedDelegation(r *codec.Reader) SignedDelegation {
	signed := SignedDelegation{Delegation: readDelegation(r)}
	r.Fill(signed.Signature[:])
	return signed
}

// Authorizes reports whether delegate may open a session for votingKey in the network of genesis at now.
func (s SignedDelegation) Authorizes(delegate, votingKey protocol.PublicKey, genesis protocol.Hash, now time.Time) bool {
	return s.Key == delegate && s.Genesis == genesis && uint64(now.UnixMilli()) < s.ExpiresAtMs && votingKey.Verify(s.BuildStatement().ComputeDigest(), s.Signature)
}
