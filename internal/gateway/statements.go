package gateway

import (
	"context"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// Balance is a proven balance. Its total is Available plus Held.
type Balance struct {
	Asset     string    `json:"asset"`
	Available string    `json:"available"`
	Held      string    `json:"held"`
	IsFrozen  bool      `json:"is_frozen"`
	Height    uint64    `json:"height"`
	Time      time.Time `json:"time"`
}

// GetBalances returns the balance of account in assetCode or, if that is empty, every balance that
// it has ever had. The result reflects minHeight, such as that of an outcome from another copy.
func (s *Service) GetBalances(ctx context.Context, account protocol.Address, assetCode string, minHeight uint64) ([]Balance, error) {
	return runCall(ctx, s, func(ctx context.Context) ([]Balance, error) {
		if err := s.checkAccount(ctx, "account", account); err != nil {
			return nil, err
		} else if err := s.ledger.WaitForHeight(ctx, minHeight); err != nil {
			return nil, err
		}
		assets, err := s.selectAssets(ctx, assetCode)
		if err != nil || len(assets) == 0 {
			return nil, err
		}
		proven, err := s.ledger.GetBalances(ctx, account, assets[0].ID, len(assets))
		var balances []Balance
		for index, balance := range proven {
			if asset := assets[index]; balance.Exists || assetCode != "" {
				balances = append(balances, Balance{
					Asset: asset.Code, Available: asset.formatAmount(balance.Amount), Held: asset.formatAmount(balance.Held), IsFrozen: balance.IsFrozen,
					Height: balance.Block.Header.Height, Time: convertTime(balance.Block.Header.TimeMs),
				})
			}
		}
		return balances, err
	})
}

func (s *Service) selectAssets(ctx context.Context, code string) ([]Asset, error) {
	if code != "" {
		asset, err := s.FindAsset(ctx, code)
		return []Asset{asset}, err
	}
	table, err := s.readAssets(ctx)
	if err != nil {
		return nil, err
	}
	return table.byID, nil
}

// StatementQuery selects the block times from Since up to, and excluding, Until. A zero Until includes the present.
type StatementQuery struct {
	Account      protocol.Address
	Asset        string
	Since, Until time.Time
}

// Statement sums up a period. Its balances include what is held.
type Statement struct {
	Account protocol.Address `json:"account"`
	Asset   string           `json:"asset"`
	// Until is the Since of the next period.
	Since      time.Time `json:"since"`
	Until      time.Time `json:"until"`
	Opening    string    `json:"opening_balance"`
	Credits    string    `json:"credits"`
	Debits     string    `json:"debits"`
	Closing    string    `json:"closing_balance"`
	EntryCount int       `json:"entry_count"`
}

// maxPeriodLead is how far the end of a period may lie ahead, as by the caller's clock. The call then waits for it.
const maxPeriodLead = 5 * time.Second

// ReadStatement passes visit each debit and credit of the period, in order. Use them only if the error is nil.
// It reads the chain from query.Since to the present, for as long as ctx lasts. An error of visit that is an *Error is returned as it is.
func (s *Service) ReadStatement(ctx context.Context, query StatementQuery, visit func(Event) error) (Statement, error) {
	asset, err := runCall(ctx, s, func(ctx context.Context) (Asset, error) { return s.prepareStatement(ctx, query) })
	if err != nil {
		return Statement{}, err
	} else if err := acquireSlot(&s.historyReadCount, maxHistoryReads, "reads of past blocks"); err != nil {
		return Statement{}, err
	}
	defer s.historyReadCount.Add(-1)
	statement := Statement{Account: query.Account, Asset: asset.Code, Since: query.Since.UTC()}
	var events []Event
	periodQuery := client.PeriodQuery{Address: query.Account, Asset: asset.ID, Since: query.Since, Until: query.Until, UsesIndex: s.config.UsesIndex}
	period, err := s.ledger.ReadPeriod(ctx, periodQuery, func(entry *client.StatementEntry) (err error) {
		events, err = s.appendEvents(ctx, events[:0], entry)
		for index := 0; index < len(events) && err == nil; index++ {
			if event := events[index]; event.Account == query.Account && event.Asset == asset.Code && (event.Type == EventDebit || event.Type == EventCredit) {
				statement.EntryCount++
				err = visit(event)
			}
		}
		return err
	})
	if err != nil {
		return Statement{}, ConvertError(err)
	}
	statement.Until, statement.Opening, statement.Closing = period.Until.UTC(), asset.formatAmount(period.Opening), asset.formatAmount(period.Closing)
	statement.Credits, statement.Debits = protocol.FormatUnits(period.Credits, asset.Scale), protocol.FormatUnits(period.Debits, asset.Scale)
	return statement, nil
}

// prepareStatement validates query, and waits for the block that ends its period.
func (s *Service) prepareStatement(ctx context.Context, query StatementQuery) (Asset, error) {
	if err := s.checkAccount(ctx, "account", query.Account); err != nil {
		return Asset{}, err
	}
	asset, err := s.FindAsset(ctx, query.Asset)
	if err != nil {
		return asset, err
	}
	now, end := s.ledger.EstimateBlockTime(ctx), query.Until
	if end.IsZero() {
		end = now
	}
	switch {
	case query.Since.IsZero():
		return asset, NewError(CodeInvalidRequest, "since is required")
	case !query.Until.IsZero() && !query.Since.Before(query.Until):
		return asset, NewError(CodeInvalidRequest, "until is %s, expected a time after since", query.Until.Format(time.RFC3339Nano))
	case query.Since.After(end):
		end = query.Since
	}
	if end.Sub(now) > maxPeriodLead {
		return asset, NewError(CodeInvalidRequest, "the period has not ended: the ledger's time is %s", now.UTC().Format(time.RFC3339))
	}
	_, err = s.head.waitForHeader(ctx, func(header protocol.Header) bool { return !convertTime(header.TimeMs).Before(end) })
	return asset, err
}
