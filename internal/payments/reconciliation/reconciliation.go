// Package reconciliation produces the statement of one balance for a period of time, and
// checks it against balance proofs that it stores before and after that period.
package reconciliation

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"os"
	"strconv"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
)

// csvHeaderPrefix is the header of every release. It starts with a byte order mark, without which Excel does not read references as UTF-8.
const csvHeaderPrefix = "\uFEFFtime,height,index,transaction_id,operation,counterparty,asset,amount,balance,reference,idempotency_key"

const csvHeader = csvHeaderPrefix + ",payment_id\n"

// Account is one balance, and the directory of its proofs.
type Account struct {
	Ledger         *client.Client
	Address        protocol.Address
	AssetID        protocol.AssetID
	Asset          protocol.Asset
	ProofDirectory string
	// UsesIndex is client.ReconciliationQuery.UsesIndex.
	UsesIndex bool
}

// Period covers the block times from StartMs up to, and excluding, EndMs. An EndMs of 0 includes the latest block.
type Period struct{ StartMs, EndMs uint64 }

// Report sums up a period. Amounts have the asset's decimal places, and balances include what is held.
type Report struct {
	Since         string `json:"since"`
	Until         string `json:"until"`
	Opening       string `json:"opening_balance"`
	Credits       string `json:"credits"`
	Debits        string `json:"debits"`
	Closing       string `json:"closing_balance"`
	MovementCount int    `json:"movement_count"`
	// The movements were checked between the balances at these heights. Height 0 has no proof: its balance is assumed to be zero.
	OpeningProofHeight uint64 `json:"opening_proof_height"`
	ClosingProofHeight uint64 `json:"closing_proof_height"`
	// StatementCount is the number of nodes that returned this statement, or 0 if whole blocks were read.
	StatementCount int `json:"statement_count"`
}

// CheckOutputPath refuses to replace any file but an empty one or an earlier output of ReconcilePeriod.
func CheckOutputPath(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	prefix, err := io.ReadAll(io.LimitReader(file, int64(len(csvHeaderPrefix))))
	if err == nil && len(prefix) > 0 && string(prefix) != csvHeaderPrefix {
		return fmt.Errorf("%s exists and is not an exported statement", path)
	}
	return err
}

// ReconcilePeriod stores a proof of the current balance, and writes the movements of period
// to output as CSV. After an error, output must be discarded.
func (a Account) ReconcilePeriod(ctx context.Context, period Period, output io.Writer) (*Report, error) {
	current, err := a.SaveProof(ctx)
	if err != nil {
		return nil, err
	}
	latestMs := current.Block.Header.TimeMs
	if period.EndMs = cmp.Or(period.EndMs, latestMs+1); period.EndMs > latestMs+1 || period.StartMs >= period.EndMs {
		return nil, fmt.Errorf("the period from %s until %s is empty or has not ended: the latest block has time %s",
			formatTime(period.StartMs), formatTime(period.EndMs), formatTime(latestMs))
	}
	query, err := a.loadProofs(ctx, period)
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(output, csvHeader); err != nil {
		return nil, err
	}
	report, err := a.writeMovements(ctx, query, period, csv.NewWriter(output))
	if err != nil && query.Opening.Block == nil {
		err = errors.Join(err, fmt.Errorf("%s has no proof from before the period, so the check started at genesis with a balance of zero", a.ProofDirectory))
	}
	return report, err
}

func (a Account) writeMovements(ctx context.Context, query client.ReconciliationQuery, period Period, table *csv.Writer) (*Report, error) {
	report := &Report{Since: formatTime(period.StartMs), Until: formatTime(period.EndMs), ClosingProofHeight: query.Closing.Block.Header.Height}
	if query.Opening.Block != nil {
		report.OpeningProofHeight = query.Opening.Block.Header.Height
	}
	opening, credits, debits := query.Opening.ComputeTotal().BigInt(), new(big.Int), new(big.Int)
	closing := opening
	statementCount, err := a.Ledger.Reconcile(ctx, query, func(movement client.Movement) error {
		switch timeMs := movement.Entry.Receipt.Block.Header.TimeMs; {
		case timeMs < period.StartMs:
			opening, closing = movement.Balance, movement.Balance
			return nil
		case timeMs >= period.EndMs:
			return nil
		case movement.Amount.Sign() > 0:
			credits.Add(credits, movement.Amount)
		default:
			debits.Sub(debits, movement.Amount)
		}
		closing = movement.Balance
		report.MovementCount++
		return table.Write(a.formatRow(movement))
	})
	table.Flush()
	report.StatementCount = statementCount
	report.Opening, report.Credits, report.Debits, report.Closing = a.formatAmount(opening), a.formatAmount(credits), a.formatAmount(debits), a.formatAmount(closing)
	return report, errors.Join(err, table.Error())
}

func (a Account) formatRow(movement client.Movement) []string {
	var counterparty, key string
	receipt, contents := movement.Entry.Receipt, movement.Entry.Payment
	if movement.Counterparty != nil {
		counterparty = movement.Counterparty.String()
	}
	if !contents.Key.IsZero() {
		key = contents.Key.String()
	}
	return []string{
		formatTime(receipt.Block.Header.TimeMs), strconv.FormatUint(receipt.Block.Header.Height, 10), strconv.Itoa(int(receipt.Index)), receipt.Result.ID.String(),
		contents.Kind, counterparty, csvfile.EscapeText(a.Asset.Code), a.formatAmount(movement.Amount), a.formatAmount(movement.Balance), csvfile.EscapeText(contents.Reference), key,
		csvfile.EscapeText(contents.ID),
	}
}

// formatAmount accepts negative values, and sums beyond the range of a protocol.Amount.
func (a Account) formatAmount(units *big.Int) string {
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(a.Asset.Scale)), nil)
	return new(big.Rat).SetFrac(units, divisor).FloatString(int(a.Asset.Scale))
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format("2006-01-02T15:04:05.000Z")
}
