package batch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// ErrConflict means that a run stopped at a conflict. The IDs may have shifted, as row
// numbers do after an insertion, and then an open ID belongs to a row that is paid.
var ErrConflict = errors.New("the remaining rows were not sent, because of the conflict")

func (b *Batch) readStartHeight(ctx context.Context) error {
	balance, err := b.options.Ledger.GetBalance(ctx, b.options.Account, b.rows[0].transfer.Asset)
	if err != nil {
		return err
	}
	b.startHeight = max(b.startHeight, balance.Block.Header.Height)
	if version := balance.Block.Header.NextVersion; version < keyed.Version {
		return protocol.NewRefusal(protocol.RefusalFeatureNotActive,
			"payment files need protocol version %d, and the network has version %d: until it is active, pay the file with release 3", keyed.Version, version)
	}
	return nil
}

// accountState is what decides whether the account can pay.
type accountState struct {
	balances     map[protocol.AssetID]*client.Balance
	pausedAssets protocol.AssetSet
	signers      protocol.SignerSet
}

func (b *Batch) readAccountState(ctx context.Context, rows []*Row) (*accountState, error) {
	const maxConcurrentReads = 8
	ledger, state := b.options.Ledger, &accountState{balances: map[protocol.AssetID]*client.Balance{}}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	group.Go(func() (err error) { state.pausedAssets, err = ledger.GetPausedAssets(ctx); return err })
	group.Go(func() (err error) { state.signers, err = ledger.GetSigners(ctx, b.options.Account); return err })
	for asset := range sumRows(rows) {
		group.Go(func() error {
			balance, err := ledger.GetBalance(ctx, b.options.Account, asset)
			mutex.Lock()
			defer mutex.Unlock()
			state.balances[asset] = balance
			return err
		})
	}
	return state, group.Wait()
}

// selectPayableRows returns the unsent rows whose IDs are open. It requires that the
// account can pay them all, and also the unknown rows, which are sent again.
func (b *Batch) selectPayableRows(ctx context.Context, includesFailed bool) ([]*Row, error) {
	rows := b.selectRows(StatusNotSent, StatusFailed, StatusUnknown)
	if len(rows) == 0 {
		return nil, nil
	}
	// Balances are read before keys, so a payment that commits meanwhile is never both spent and due.
	state, err := b.readAccountState(ctx, rows)
	if err != nil {
		return nil, err
	}
	pending, err := b.resolveAttempts(ctx, b.journal.listUnknown())
	if err != nil {
		return nil, err
	}
	rows = b.selectRows(StatusNotSent, StatusFailed)
	if err := b.resolveRows(ctx, rows); err != nil {
		return nil, err
	}
	rows = slices.DeleteFunc(rows, func(row *Row) bool { return row.isClosed() || (row.getStatus() == StatusFailed && !includesFailed) })
	dueRows := slices.Clone(rows)
	for _, a := range pending {
		if a.row != nil && a.isKeyOpen {
			dueRows = append(dueRows, a.row)
		}
	}
	if len(dueRows) == 0 {
		return nil, nil
	} else if b.countRows()[StatusConflict] > 0 {
		return nil, ErrConflict
	} else if err := errors.Join(b.checkIDs(rows), b.checkAccount(dueRows, state),
		b.checkApproval(ctx, rows), b.checkEncoding(ctx, rows)); err != nil {
		return nil, fmt.Errorf("%d rows were not sent: %w", len(dueRows), err)
	}
	return rows, nil
}

// CheckOpenIDs is checkNewIDs for those of rows that account has neither paid nor canceled.
func CheckOpenIDs(ctx context.Context, ledger *client.Client, account protocol.Address, rows []Row) error {
	var dateRows, openRows []*Row
	var keys []protocol.IdempotencyKey
	for index := range rows {
		if row := &rows[index]; checkNewIDs([]*Row{row}) != nil {
			dateRows, keys = append(dateRows, row), append(keys, row.key, row.deriveRelease4Key())
		}
	}
	statuses, err := ledger.GetKeyStatuses(ctx, account, keys)
	if err != nil {
		return fmt.Errorf("read the statuses of the payment IDs: %w", err)
	}
	for index, row := range dateRows {
		if statuses[2*index].Status == keyed.StatusOpen && statuses[2*index+1].Status == keyed.StatusOpen {
			openRows = append(openRows, row)
		}
	}
	return checkNewIDs(openRows)
}

// checkIDs is checkNewIDs, unless a respelled ID would be detected: by the approval,
// or by checkDroppedRows in a batch that has already sent such an ID.
func (b *Batch) checkIDs(rows []*Row) error {
	if b.options.Approval != nil {
		return nil
	} else if err := checkNewIDs(rows); err != nil && checkNewIDs(b.selectRows(StatusPaid, StatusUnknown)) == nil {
		return err
	} else if err != nil {
		return checkNewIDs(b.selectRespelledRows(rows))
	}
	return nil
}

// selectRespelledRows returns those of rows whose ID differs from another in the file only by separators,
// or by the order of its letters and digits.
func (b *Batch) selectRespelledRows(rows []*Row) []*Row {
	normalizeID := func(id string) string {
		letters := strings.FieldsFunc(strings.ToLower(id), func(r rune) bool { return !unicode.IsLetter(r) })
		digits := strings.FieldsFunc(id, func(r rune) bool { return !unicode.IsDigit(r) })
		return strings.Join(append(letters, digits...), "")
	}
	spellingCounts := map[string]int{}
	for index := range b.rows {
		spellingCounts[normalizeID(b.rows[index].id)]++
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row *Row) bool { return spellingCounts[normalizeID(row.id)] < 2 })
}

func (b *Batch) checkApproval(ctx context.Context, rows []*Row) (err error) {
	if b.options.Approval != nil && len(rows) > 0 {
		_, err = b.options.Approval.checkRows(rows, b.estimateTimeMs(ctx))
	}
	return err
}

func sumRows(rows []*Row) assetSums {
	sums := assetSums{}
	for _, row := range rows {
		sums.addTransfer(row.transfer)
	}
	return sums
}

func (b *Batch) checkAccount(rows []*Row, state *accountState) error {
	var errs []error
	if keys := b.journal.signers; len(keys) == 0 {
		b.options.ReportProgress(fmt.Sprintf("The account requires %s", state.signers))
	} else if !state.signers.Authorizes(b.options.Account, keys) {
		errs = append(errs, protocol.NewRefusal(protocol.RefusalUnknownSender, "account %s requires %s", b.options.Account, state.signers))
	}
	totals := sumRows(rows)
	for _, asset := range slices.Sorted(maps.Keys(totals)) {
		balance, code := state.balances[asset], b.options.Format.Assets[asset].Code
		if state.pausedAssets.Contains(asset) {
			errs = append(errs, fmt.Errorf("the issuer has paused %s", code))
		}
		if balance.IsFrozen {
			errs = append(errs, fmt.Errorf("the account's balance of %s is frozen", code))
		}
		if balance.Amount.Compare(totals[asset]) < 0 {
			errs = append(errs, fmt.Errorf("they need %s, and the account holds %s", b.formatAmount(asset, totals[asset]), b.formatAmount(asset, balance.Amount)))
		}
	}
	return errors.Join(errs...)
}
