package batch

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// marker is a balance to which a claim of release 3 paid a deposit of one smallest unit.
type marker struct {
	kind  uint8
	value uint64
	label string
	asset protocol.AssetID
}

// deriveMarkerKey is the derivation of release 3, and is frozen.
func (b *Batch) deriveMarkerKey(m marker) (*protocol.PrivateKey, error) {
	j := b.journal
	for _, signer := range b.options.Signers {
		if key, hasSeed := signer.(*protocol.PrivateKey); hasSeed && key.PublicKey().Address() == j.account {
			input := codec.Writer(slices.Concat([]byte("nerova/batch-marker"), j.genesis[:], []byte{m.kind}))
			input.Uint64(m.value)
			input.ShortBytes([]byte(m.label))
			mac := hmac.New(sha256.New, new(key.Seed())[:])
			mac.Write(input)
			return protocol.NewKeyFromSeed([protocol.SeedSize]byte(mac.Sum(nil))), nil
		}
	}
	return nil, errors.New("that needs the account's original key: give it as a further --key")
}

// refundDeposits empties the markers of a claim that release 3 did not finish.
func (b *Batch) refundDeposits(ctx context.Context) error {
	ledger, h := b.options.Ledger, b.journal.legacy
	for _, m := range h.pendingMarkers {
		key, err := b.deriveMarkerKey(m)
		if err != nil {
			return err
		}
		amount, err := b.waitForDeposit(ctx, key.PublicKey().Address(), m.asset)
		if err != nil {
			return err
		} else if amount.IsZero() {
			continue
		}
		refund, err := ledger.SignFor(key.PublicKey().Address(), protocol.Transfer{To: b.journal.account, Asset: m.asset, Amount: amount}, key)
		if err != nil {
			return err
		}
		if receipt, err := ledger.Submit(ctx, refund); err != nil {
			return err
		} else if receipt.Result.Code != protocol.ResultSucceeded {
			return fmt.Errorf("transaction %s failed: %s", refund.ID(), receipt.Result.Code)
		}
	}
	return nil
}

// waitForDeposit returns a marker's balance once it exists, or once the claim's deposits have expired.
func (b *Batch) waitForDeposit(ctx context.Context, address protocol.Address, asset protocol.AssetID) (protocol.Amount, error) {
	for pollCount, expiryMs := 0, b.journal.legacy.pendingExpiryMs; ; pollCount++ {
		value, block, err := b.options.Ledger.GetState(ctx, protocol.ComputeBalanceKey(address, asset))
		switch {
		case err != nil:
			return protocol.Amount{}, err
		case value != nil || block.Header.TimeMs > expiryMs:
			return protocol.DecodeBalance(value)
		case pollCount == 0:
			b.options.ReportProgress(fmt.Sprintf("Waiting until %s at the latest, for a deposit of release 3", formatTime(expiryMs)))
		}
		if periodic.Sleep(ctx, pollInterval) != nil {
			return protocol.Amount{}, ctx.Err()
		}
	}
}
