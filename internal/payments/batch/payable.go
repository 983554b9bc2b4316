package batch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// ErrLabelOmitted means that a batch without a label has rows of a batch with one.
var ErrLabelOmitted = errors.New("the remaining rows were not sent, because --label appears to be missing")

// selectPayableRows returns the unsent rows whose keys are open. It requires
// that the network accepts them and the balances cover them.
func (b *Batch) selectPayableRows(ctx context.Context, includesFailed bool) (rows []*Row, err error) {
	rows = b.selectRows(func(row *Row) bool {
		return row.getStatus() == StatusNotSent || (includesFailed && row.getStatus() == StatusFailed)
	})
	// Balances are read before keys, so a payment by a simultaneous copy is never both spent and due.
	balances := assetSums{}
	for asset := range sumRows(rows) {
		balance, err := b.options.Ledger.GetBalance(ctx, b.options.Account, asset)
		if err != nil {
			return nil, err
		} else if version := balance.Block.Header.NextVersion; version < keyed.Version {
			return nil, protocol.NewRefusal(protocol.RefusalFeatureNotActive,
				"payment files need protocol version %d, and the network has version %d: until it is active, pay the file with release 3", keyed.Version, version)
		}
		balances[asset] = balance.Amount
	}
	readKeys := keyReader(b.readKeys)
	if !b.options.IsDryRun && b.checkFunds(rows, balances) == nil {
		if readKeys, err = b.selectKeyReader(ctx, rows, func(row *Row) protocol.IdempotencyKey { return row.key }); err != nil {
			return nil, err
		}
	}
	if rows, err = selectOpenRows(ctx, rows, readKeys); err != nil {
		return nil, err
	}
	return rows, errors.Join(b.checkLabel(rows), b.checkTruncatedCopy(ctx), b.checkFunds(rows, balances))
}

func sumRows(rows []*Row) assetSums {
	sums := assetSums{}
	for _, row := range rows {
		sums.addTransfer(row.transfer)
	}
	return sums
}

func (b *Batch) checkFunds(rows []*Row, balances assetSums) error {
	totals := sumRows(rows)
	for _, asset := range slices.Sorted(maps.Keys(totals)) {
		if balances[asset].Compare(totals[asset]) < 0 {
			return fmt.Errorf("%d rows were not sent: they need %s, and the account holds %s",
				len(rows), b.formatAmount(asset, totals[asset]), b.formatAmount(asset, balances[asset]))
		}
	}
	return nil
}

// checkLabel protects the unpaid rows of a file that was begun with a label. If they
// were paid without it, the next run with the label would pay them again.
func (b *Batch) checkLabel(payable []*Row) error {
	canceled := b.selectRows(func(row *Row) bool { return row.attempt == nil && row.getStatus() == StatusCanceled })
	if b.options.Label != "" || len(canceled) == 0 || len(payable) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the keys of %d rows, the first at line %d, are canceled, as a batch with a label leaves them; "+
		"pass that label, or remove those rows", ErrLabelOmitted, len(canceled), canceled[0].line)
}
