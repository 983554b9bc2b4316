package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// Cursor is a position in the sequence of all events of the ledger. It does not depend on the accounts of a gateway.
type Cursor struct {
	Height uint64
	// Index is that of a transaction in the block, and EventIndex that of an event of the transaction.
	Index, EventIndex uint32
}

// ParseCursor reads the result of Cursor.String, or a height alone.
func ParseCursor(text string) (Cursor, error) {
	parts := strings.Split(strings.TrimSpace(text), "-")
	if len(parts) == 1 {
		parts = append(parts, "0", "0")
	}
	if len(parts) == 3 {
		height, heightError := strconv.ParseUint(parts[0], 10, 63)
		index, indexError := strconv.ParseUint(parts[1], 10, 31)
		eventIndex, eventIndexError := strconv.ParseUint(parts[2], 10, 31)
		if cmp.Or(heightError, indexError, eventIndexError) == nil && height > 0 {
			return Cursor{Height: height, Index: uint32(index), EventIndex: uint32(eventIndex)}, nil
		}
	}
	return Cursor{}, NewError(CodeInvalidRequest, "cursor is %.80q, expected that of an event or a page, or a height from 1", text)
}

func (c Cursor) String() string { return fmt.Sprintf("%d-%d-%d", c.Height, c.Index, c.EventIndex) }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}

// Compare returns -1, 0 or 1 if c is before, at or after other.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Height, other.Height), cmp.Compare(c.Index, other.Index), cmp.Compare(c.EventIndex, other.EventIndex))
}

// EventType names what has happened to an account.
type EventType string

// The types of events. Only the first two change the total of an account's available and held amounts.
const (
	EventDebit        EventType = "debit"
	EventCredit       EventType = "credit"
	EventHoldReserved EventType = "hold_reserved"
	EventHoldSettled  EventType = "hold_settled"
	EventHoldRejected EventType = "hold_rejected"
	EventHoldExpired  EventType = "hold_expired"
	// EventAttemptFailed is a transaction of the account that has changed nothing. Another one with its payment ID can still succeed.
	EventAttemptFailed EventType = "attempt_failed"
	// EventFailed is the cancel of a payment ID, and so is final.
	EventFailed EventType = "failed"
)

var eventTypes = []EventType{
	EventDebit, EventCredit, EventHoldReserved, EventHoldSettled, EventHoldRejected, EventHoldExpired, EventAttemptFailed, EventFailed,
}

var holdEventTypes = map[string]EventType{
	payment.KindReserve: EventHoldReserved, payment.KindSettle: EventHoldSettled, payment.KindReject: EventHoldRejected, payment.KindExpire: EventHoldExpired,
}

// Event is what one verified transaction did to one account.
type Event struct {
	// Cursor resumes the feed after this event, and so identifies it.
	Cursor  Cursor           `json:"cursor"`
	Type    EventType        `json:"type"`
	Account protocol.Address `json:"account"`
	// Operation is payment.Payment.Kind, such as "transfer", "settle" or "return".
	Operation string `json:"operation"`
	// Counterparty is the other account of a debit or a credit, and the recipient of a failed attempt.
	Counterparty protocol.Address `json:"counterparty,omitzero"`
	// Asset and Amount are those of a debit, a credit or a failed attempt.
	Asset  string `json:"asset,omitzero"`
	Amount string `json:"amount,omitzero"`
	// Payer is the account to which PaymentID belongs. Both are empty for a payment without an ID.
	Payer         protocol.Address `json:"payer,omitzero"`
	PaymentID     string           `json:"payment_id,omitzero"`
	Reference     string           `json:"reference,omitzero"`
	MessageDigest protocol.Hash    `json:"message_digest,omitzero"`
	// OriginalPaymentID names the payment that a return repays.
	OriginalPaymentID string `json:"original_payment_id,omitzero"`
	// Reason is the result code of a failed attempt, and otherwise the text of a return or a rejection.
	Reason string `json:"reason,omitzero"`
	// Hold is set in the events of a hold, and Preimage in the settlement of a hash lock.
	Hold          *Hold     `json:"hold,omitzero"`
	Preimage      string    `json:"preimage,omitzero"`
	Height        uint64    `json:"height"`
	Time          time.Time `json:"time"`
	TransactionID string    `json:"transaction_id"`

	// terms is the ledger's form of Hold.
	terms *hold.Hold
	// originalReference is that of the payment that a return repays.
	originalReference string
}

// appendEvents appends the events of entry that concern the gateway's accounts. Each event that
// a transaction can have has its own index, whichever accounts are configured.
func (s *Service) appendEvents(ctx context.Context, events []Event, entry *client.StatementEntry) ([]Event, error) {
	contents, receipt, header := &entry.Payment, entry.Receipt, &entry.Receipt.Block.Header
	base := Event{
		Cursor: Cursor{Height: header.Height, Index: receipt.Index}, Operation: contents.Kind,
		PaymentID: contents.ID, Reference: contents.Reference, MessageDigest: contents.MessageDigest, Reason: contents.Reason,
		Height: header.Height, Time: convertTime(header.TimeMs), TransactionID: receipt.Result.ID.String(),
	}
	if contents.Hold != nil {
		base.Payer = contents.Hold.Payer
	} else if contents.ID != "" {
		base.Payer = contents.Account
	}
	if contents.Original != nil {
		base.OriginalPaymentID, base.originalReference = contents.Original.ID, contents.Original.Reference
	}
	list := listSuccessEvents
	if receipt.Result.Code != protocol.ResultSucceeded {
		list = listFailureEvents
	}
	var lookupError error
	findAsset := func(id protocol.AssetID) Asset {
		asset, err := s.findAssetByID(ctx, id)
		lookupError = cmp.Or(lookupError, err)
		return asset
	}
	list(entry, base, findAsset, func(event Event) {
		base.Cursor.EventIndex++
		if _, isConfigured := s.config.Accounts[event.Account]; isConfigured {
			event.Cursor = base.Cursor
			events = append(events, event)
		}
	})
	return events, lookupError
}

func (e Event) withLeg(eventType EventType, account, counterparty *protocol.Address, asset Asset, amount protocol.Amount) Event {
	e.Type = eventType
	if account != nil {
		e.Account = *account
	}
	if counterparty != nil {
		e.Counterparty = *counterparty
	}
	if asset.Code != "" {
		e.Asset, e.Amount = asset.Code, asset.formatAmount(amount)
	}
	return e
}

func listSuccessEvents(entry *client.StatementEntry, base Event, findAsset func(protocol.AssetID) Asset, add func(Event)) {
	contents := &entry.Payment
	for _, leg := range contents.Legs {
		asset := findAsset(leg.Asset)
		add(base.withLeg(EventDebit, leg.From, leg.To, asset, leg.Amount))
		add(base.withLeg(EventCredit, leg.To, leg.From, asset, leg.Amount))
	}
	if contents.Hold != nil {
		state := client.HoldState{Hold: *contents.Hold, Reason: contents.Reason}
		if contents.Kind == payment.KindSettle {
			state.SettledAmount = contents.Legs[0].Amount
		}
		base.Type, base.Hold, base.terms = holdEventTypes[contents.Kind], newHold(state, findAsset(state.Asset)), contents.Hold
		base.Preimage = hex.EncodeToString(contents.Preimage)
		for _, base.Account = range contents.Hold.ListParties() {
			add(base)
		}
	} else if contents.Kind == "cancel" && contents.ID != "" {
		base.Type, base.Account = EventFailed, contents.Account
		add(base)
	}
}

func listFailureEvents(entry *client.StatementEntry, base Event, findAsset func(protocol.AssetID) Asset, add func(Event)) {
	contents, code := &entry.Payment, entry.Receipt.Result.Code
	if !isFailedAttempt(contents, code) {
		return
	}
	base.Reason = code.String()
	switch terms := contents.Hold; {
	case terms != nil && contents.Kind != payment.KindSettle:
		add(base.withLeg(EventAttemptFailed, &contents.Account, &terms.Payee, findAsset(terms.Asset), terms.Amount))
	case contents.Kind == "settlement":
		for _, leg := range contents.Legs {
			add(base.withLeg(EventAttemptFailed, leg.From, leg.To, findAsset(leg.Asset), leg.Amount))
		}
	default:
		leg := contents.Legs[0]
		add(base.withLeg(EventAttemptFailed, &contents.Account, leg.To, findAsset(leg.Asset), leg.Amount))
	}
}

// isFailedAttempt excludes the codes with which the ledger answers a repetition, because the first transaction may have succeeded.
func isFailedAttempt(contents *payment.Payment, code protocol.ResultCode) bool {
	if contents.Kind == payment.KindExpire || len(contents.Legs) == 0 && contents.Hold == nil {
		return false
	}
	isHoldStatus := slices.Contains([]protocol.ResultCode{protocol.ResultHoldReserved, protocol.ResultHoldSettled, protocol.ResultHoldRejected, protocol.ResultHoldExpired}, code)
	return !isHoldStatus && client.ClassifyReceipt(code, false) == client.PaymentOpen
}
