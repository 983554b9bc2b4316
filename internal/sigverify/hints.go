package sigverify

import (
	"filippo.io/edwards25519"

	"nerova.example/ledger/protocol"
)

// HintSize is the length in bytes of the hint for one signature: the x
// coordinates of R and of the public key.
const HintSize = 64

// Hints has HintSize bytes for each signer of one transaction. Hints are
// untrusted: they affect the cost of a verification and never its result.
type Hints []byte

// ComputeHints returns the hints of transaction. It does not verify signatures.
func ComputeHints(transaction *protocol.Transaction) Hints {
	hints := make(Hints, 0, transaction.SignerCount()*HintSize)
	for index := range transaction.SignerCount() {
		signature, key := transaction.Signature(index), transaction.Signer(index)
		for _, encoded := range [][]byte{signature[:32], key[:]} {
			point := edwards25519.NewIdentityPoint()
			_, _ = point.SetBytes(encoded) // No hint is correct for an encoding that is not a point.
			x, _, _, _ := point.ExtendedCoordinates()
			hints = append(hints, x.Bytes()...)
		}
	}
	return hints
}
