package offline

import (
	"fmt"
	"math/rand/v2"

	"nerova.example/ledger/protocol"
)

// noncePrefix is the upper half of the nonce of every new draft. The first build of release 5
// did not write it. Unlike a new field, it leaves the file readable for signers who have release 4.
const noncePrefix = 0x6e727635

// release4KeyNoncePrefix replaces noncePrefix if the draft's key may be release 4's key of a payment ID.
// Such a payment cannot succeed, because that key was closed when the draft was created.
const release4KeyNoncePrefix = 0x6e727634

// earlierBuildBit is set in a nonce with release4KeyNoncePrefix if the key is that of an earlier build's file.
const earlierBuildBit = 1

// plainKeyBit is set in a nonce with noncePrefix if the user chose the idempotency key, instead of a payment ID.
const plainKeyBit = 1

// GenerateNonce returns the nonce of a new draft.
func GenerateNonce(hasPlainKey bool) uint64 {
	nonce := noncePrefix<<32 | uint64(rand.Uint32()&^plainKeyBit)
	if hasPlainKey {
		nonce |= plainKeyBit
	}
	return nonce
}

// GenerateRelease4KeyNonce returns the nonce of a new draft whose key may be release 4's key of a payment ID.
func GenerateRelease4KeyNonce(cancelsEarlierBuild bool) uint64 {
	nonce := release4KeyNoncePrefix<<32 | uint64(rand.Uint32()&^earlierBuildBit)
	if cancelsEarlierBuild {
		nonce |= earlierBuildBit
	}
	return nonce
}

// CancelsFileOfEarlierBuild reports whether the draft cancels a file that fails CheckKeyDerivation.
func (d *Draft) CancelsFileOfEarlierBuild() bool {
	return d.IsMarkedWithRelease4Key() && d.Body.Nonce&earlierBuildBit != 0
}

// IsMarkedWithRelease4Key reports whether the draft has a result of GenerateRelease4KeyNonce.
func (d *Draft) IsMarkedWithRelease4Key() bool { return d.Body.Nonce>>32 == release4KeyNoncePrefix }

// HasPlainKey reports whether the draft has an idempotency key that is certainly not that of a payment ID.
func (d *Draft) HasPlainKey() bool {
	return d.Payment.Key.Index != 0 || (d.Body.Nonce>>32 == noncePrefix && d.Body.Nonce&plainKeyBit != 0)
}

// CheckKeyDerivation rejects a payment whose key release 4 may have derived from a payment ID.
// The file lacks that ID, so nothing shows whether it is paid or canceled under its current key.
// expectedKey is zero, or the plain key or the current key of the payment ID that the user has named.
func (d *Draft) CheckKeyDerivation(expectedKey protocol.IdempotencyKey) error {
	switch key := d.Payment.Key; {
	case key == expectedKey:
		return nil
	case !expectedKey.IsZero():
		return fmt.Errorf("transaction %s has another payment ID or idempotency key, or release 4 created it", d.Body.ComputeID())
	case len(d.Payment.Legs) == 0 || key.Index != 0 || d.Body.Nonce>>32 == noncePrefix || d.IsMarkedWithRelease4Key():
		return nil
	case len(d.Release4Cancels) > 0:
		return nil // addStoredCancel has verified that key is the current key of the cancel's payment ID.
	}
	return fmt.Errorf("an earlier release or build created transaction %s, whose idempotency key could pay a payment ID a second time", d.Body.ComputeID())
}
