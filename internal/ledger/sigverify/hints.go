package sigverify

import (
	field "github.com/cloudflare/circl/math/fp25519"

	"nerova.example/ledger/protocol"
)

// HintSize is the length in bytes of the hint for one signature: the x
// coordinates of R and of the public key, each with either sign.
const HintSize = 2 * coordinateSize

// Hints has HintSize bytes for each signer of one transaction. Hints are
// untrusted: they affect the cost of a verification and never its result.
type Hints []byte

// ComputeHints returns the hints of transaction, at the cost of two square roots
// for each signer. It does not verify signatures.
func ComputeHints(transaction *protocol.Transaction) Hints {
	hints := make(Hints, 0, transaction.SignerCount()*HintSize)
	for index := range transaction.SignerCount() {
		signature, key := transaction.Signature(index), transaction.Signer(index)
		for _, encoded := range [][]byte{signature[:coordinateSize], key[:]} {
			y, _ := splitEncoding(encoded)
			x := recoverX(&y)
			field.Modp(&x) // The unreduced value may differ between architectures.
			hints = append(hints, x[:]...)
		}
	}
	return hints
}

// getSignerHints returns nil slices if h is too short for signerIndex.
func (h Hints) getSignerHints(signerIndex int) (commitmentHint, keyHint []byte) {
	if len(h) < (signerIndex+1)*HintSize {
		return nil, nil
	}
	hint := h[signerIndex*HintSize:]
	return hint[:coordinateSize], hint[coordinateSize:HintSize]
}
