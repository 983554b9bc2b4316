package protocol

import "fmt"

// Signer signs for one public key. Its private key may be outside the process.
type Signer interface {
	PublicKey() PublicKey
	// SignDigest returns the Ed25519 signature of digest. It may be called concurrently.
	SignDigest(digest Hash) (Signature, error)
}

// BodySigner is a Signer that must see what it signs. SignBody calls it instead of SignDigest.
type BodySigner interface {
	Signer
	SignBody(body Body) (Signature, error)
}

// SignDigest implements Signer.
func (k *PrivateKey) SignDigest(digest Hash) (Signature, error) { return k.Sign(digest), nil }

// SignValue returns the signature of the hash of value in domain. It never fails.
func (k *PrivateKey) SignValue(domain Domain, value []byte) (Signature, error) {
	return k.Sign(ComputeHash(domain, value)), nil
}

// ListPublicKeys returns the key of each of signers.
func ListPublicKeys[S Signer](signers []S) []PublicKey {
	keys := make([]PublicKey, len(signers))
	for index, signer := range signers {
		keys[index] = signer.PublicKey()
	}
	return keys
}

// SignBody returns the transaction signed by signers, given in the order of body.Signers.
func SignBody[S Signer](body Body, signers []S) (_ *Transaction, err error) {
	digest := body.ComputeID().Digest()
	signatures := make([]Signature, len(signers))
	for index, signer := range signers {
		if index >= len(body.Signers) || signer.PublicKey() != body.Signers[index] {
			return nil, fmt.Errorf("key %s is not signer %d of the transaction", signer.PublicKey(), index)
		}
		if bodySigner, needsBody := any(signer).(BodySigner); needsBody {
			signatures[index], err = bodySigner.SignBody(body)
		} else {
			signatures[index], err = signer.SignDigest(digest)
		}
		if err != nil {
			return nil, fmt.Errorf("sign with key %s: %w", signer.PublicKey(), err)
		}
	}
	return body.AttachSignatures(signatures...)
}
