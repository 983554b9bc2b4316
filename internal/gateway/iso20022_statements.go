package gateway

import (
	"context"

	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
)

func convertEntry(event Event) iso20022.Entry {
	return iso20022.Entry{
		ID: event.Cursor.String(), IsCredit: event.Type == EventCredit, Money: iso20022.Money{Amount: event.Amount, Currency: event.Asset}, Time: event.Time,
		Counterparty: event.Counterparty, PaymentID: event.PaymentID, Reference: event.Reference,
		OriginalPaymentID: event.OriginalPaymentID, OriginalReference: event.originalReference, Reason: event.Reason,
	}
}

// BuildStatement is ReadStatement for a camt.053. That has its balances before its entries, so these are held in memory.
func (s *Service) BuildStatement(ctx context.Context, query StatementQuery) (*iso20022.Statement, error) {
	statement := &iso20022.Statement{Account: query.Account}
	summary, err := s.ReadStatement(ctx, query, func(event Event) error {
		if len(statement.Entries) == iso20022.MaxTransactionCount {
			return NewError(CodeTooLarge, "the period has more than %d entries: request shorter periods", iso20022.MaxTransactionCount)
		}
		statement.Entries = append(statement.Entries, convertEntry(event))
		return nil
	})
	if err != nil {
		return nil, err
	}
	statement.Period = &iso20022.Period{
		Since: summary.Since, Until: summary.Until, Currency: summary.Asset,
		Opening: summary.Opening, Closing: summary.Closing, Credits: summary.Credits, Debits: summary.Debits,
	}
	return statement, checkInput(statement.CheckSchema())
}

// BuildNotification is ReadEvents for a camt.054 of account. It has the debits and credits of the page in the assets that have a currency code.
func (s *Service) BuildNotification(ctx context.Context, account protocol.Address, query EventQuery) (*iso20022.Statement, EventPage, error) {
	query.Accounts = []protocol.Address{account}
	page, err := s.ReadEvents(ctx, query)
	if err != nil {
		return nil, page, err
	}
	notification := &iso20022.Statement{Account: account}
	for _, event := range page.Events {
		if (event.Type == EventDebit || event.Type == EventCredit) && iso20022.IsCurrencyCode(event.Asset) {
			notification.Entries = append(notification.Entries, convertEntry(event))
		}
	}
	return notification, page, checkInput(notification.CheckSchema())
}
