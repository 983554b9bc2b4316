package batch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// Releases 1 to 3 paid rows without idempotency keys. They recognized a copy by
// files beside it and by markers on the ledger, which this release only reads.

var (
	// ErrDuplicate means that a file appears to repeat a batch of release 3.
	ErrDuplicate = errors.New("nothing was sent, because release 3 or an earlier one may have paid the file")
	// ErrOutdatedState means that release 3 has sent transactions that the state directory lacks.
	ErrOutdatedState = errors.New("nothing was sent, because the state directory is an older copy")

	errSeedRequired = errors.New("a batch that release 3 began can only be continued with the account's key file")
)

const duplicateAdvice = "continue the earlier batch with --state-directory, or pay every row on purpose with a --label that you have not used for them, such as the month"

// importRelease3 leaves an attempt of release 3 unknown only if it is safe to send again.
func (b *Batch) importRelease3(ctx context.Context, blockTimeMs uint64) error {
	if err := b.newMarkerReader().settleClaim(ctx); err != nil {
		return err
	}
	if err := b.checkRelease3(ctx); err != nil {
		return err
	}
	// The check has proven that no copy of the journal claimed these, so none was signed.
	if err := b.journal.recordUnsuccessful(b.journal.release3.listUnsignedAttempts()); err != nil {
		return err
	}
	return b.resolveFromBlocks(ctx, slices.DeleteFunc(selectUnknown(b.journal.attempts), func(a *attempt) bool {
		return !a.isFromRelease3 || a.expiryMs > blockTimeMs
	}), 0)
}

// checkRelease3 refuses the files and state directories that release 3 refuses.
func (b *Batch) checkRelease3(ctx context.Context) error {
	history := &b.journal.release3
	if !history.hasRecords && !slices.ContainsFunc(b.rows, func(row Row) bool { return row.attempt == nil }) {
		return nil
	}
	sampler := rowSampler{b.journal.genesis, b.findOriginalKey(), b.rows}
	if !history.hasRecords {
		if err := checkRelease3Files(b.options, sampler); err != nil {
			return err
		}
	}
	if b.options.Release3Seed != nil {
		return b.newMarkerReader().checkMarkers(ctx, sampler)
	} else if history.hasRecords {
		return errSeedRequired
	}
	return b.checkWithoutMarkers(ctx)
}

// checkWithoutMarkers refuses rows that release 3 may have paid, since their markers cannot be read.
func (b *Batch) checkWithoutMarkers(ctx context.Context) error {
	if b.options.IsAfterRelease3 {
		return nil
	}
	chain, err := b.options.Ledger.GetChainProof(ctx, nil)
	if err != nil || chain.Genesis.Header.Version >= keyed.Version {
		return err
	}
	return fmt.Errorf("%w, which only the account's original key can check: give that key as a further --key, "+
		"or pass --after-release-3 if no earlier release paid any of these rows", ErrDuplicate)
}

// findOriginalKey returns the key with which release 3 signed for the account, or zero if it is not a signer.
func (b *Batch) findOriginalKey() protocol.PublicKey {
	for _, key := range b.options.Signers {
		if key.Address() == b.options.Account {
			return key
		}
	}
	return protocol.PublicKey{}
}

func (b *Batch) newMarkerReader() markerReader { return markerReader{b.options, b.journal} }
