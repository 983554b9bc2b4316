package remotesigner

import (
	"context"
	"crypto"
	"fmt"
	"time"

	"nerova.example/ledger/internal/payments/external"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// keyTimeout bounds one signature of an external key.
const keyTimeout = 10 * time.Second

// watchedKey stops the signer when its key fails or hangs, because only a new program has a new session with the token.
type watchedKey struct {
	protocol.Signer
	stop context.CancelCauseFunc
}

// SignDigest implements protocol.Signer.
func (k *watchedKey) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	return k.watchCall(func() (protocol.Signature, error) { return k.Signer.SignDigest(digest) })
}

func (k *watchedKey) signMessage(message []byte) (protocol.Signature, error) {
	return k.watchCall(func() (signature protocol.Signature, _ error) {
		if program, isExternal := k.Signer.(*external.Signer); isExternal {
			return program.SignMessage(message)
		}
		signed, err := votingkey.NewTLSSigner(k.Signer.(*protocol.PrivateKey)).Sign(nil, message, crypto.Hash(0))
		copy(signature[:], signed)
		return signature, err
	})
}

func (k *watchedKey) watchCall(sign func() (protocol.Signature, error)) (protocol.Signature, error) {
	timer := time.AfterFunc(keyTimeout, func() { k.stop(fmt.Errorf("the voting key returned no signature within %s", keyTimeout)) })
	defer timer.Stop()
	signature, err := sign()
	if err != nil {
		k.stop(fmt.Errorf("the voting key failed: %w", err))
	}
	return signature, err
}
