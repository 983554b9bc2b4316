// Package votingkey is the interface to a validator's key for everything but ballots. The key may be in
// another process, which receives each value and computes its digest, so no request can yield a ballot's signature.
package votingkey

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// ErrUnavailable means that a request or its reply was lost, so the request may or may not have been executed.
var ErrUnavailable = errors.New("the signer is unavailable")

// Key is a *protocol.PrivateKey or a Remote. It is safe for concurrent use.
type Key interface {
	PublicKey() protocol.PublicKey
	// SignValue signs the hash of value in domain. Call it through Sign, which applies the checks of a remote signer.
	SignValue(domain protocol.Domain, value []byte) (protocol.Signature, error)
}

// Remote is a Key whose calls wait for another process, and can return ErrUnavailable. The event loop uses it through effect.Sign.
type Remote interface {
	Key
	// SignHandshake signs a message that passes CheckHandshake.
	SignHandshake(message []byte) (protocol.Signature, error)
	// GetProcessSecret returns a random value that never leaves this process. It does not block.
	GetProcessSecret() [protocol.SeedSize]byte
}

// Statement is a value that the voting key signs without a record, because no two statements conflict.
type Statement struct {
	Domain protocol.Domain
	Value  []byte
}

// ComputeDigest returns what the key signs.
func (s Statement) ComputeDigest() protocol.Hash { return protocol.ComputeHash(s.Domain, s.Value) }

// Sign blocks for a Remote key.
func Sign(key Key, statement Statement) (protocol.Signature, error) {
	if _, err := statement.Classify(); err != nil {
		return protocol.Signature{}, err
	}
	return key.SignValue(statement.Domain, statement.Value)
}

// NewTransactionStatement returns the statement whose signature authorizes body.
func NewTransactionStatement(body protocol.Body) Statement {
	return Statement{Domain: protocol.DomainTransaction, Value: codec.Encode(body)}
}

// SignTransaction returns the transaction of body, whose only signer is key. It blocks for a Remote key.
func SignTransaction(key Key, body protocol.Body) (*protocol.Transaction, error) {
	signature, err := Sign(key, NewTransactionStatement(body))
	if err != nil {
		return nil, err
	}
	return body.AttachSignatures(signature)
}

// GetSecret returns a value that is as secret as key, from which a process derives its own keys.
func GetSecret(key Key) [protocol.SeedSize]byte {
	if remote, isRemote := key.(Remote); isRemote {
		return remote.GetProcessSecret()
	}
	return key.(*protocol.PrivateKey).Seed()
}

// NewTLSSigner returns the private key of a tls.Certificate. It signs only the handshakes of TLS 1.3.
func NewTLSSigner(key Key) crypto.Signer {
	if remote, isRemote := key.(Remote); isRemote {
		return tlsSigner{remote}
	}
	seed := GetSecret(key)
	return ed25519.NewKeyFromSeed(seed[:])
}

type tlsSigner struct{ key Remote }

func (s tlsSigner) Public() crypto.PublicKey {
	publicKey := s.key.PublicKey()
	return ed25519.PublicKey(publicKey[:])
}

func (s tlsSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature, err := s.key.SignHandshake(message)
	if err != nil {
		return nil, fmt.Errorf("sign with the voting key: %w", err)
	}
	return signature[:], nil
}
