package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

type statementReport struct {
	Address        protocol.Address       `json:"address"`
	EarliestHeight uint64                 `json:"earliest_height"`
	LatestHeight   uint64                 `json:"latest_height"`
	Entries        []statementEntryReport `json:"entries"`
	HasMore        bool                   `json:"has_more"`
	// Entries has every transaction from position From through ThroughHeight.
	From          string `json:"from"`
	ThroughHeight uint64 `json:"through_height"`
	// Next is the value of --from that continues the statement.
	Next string `json:"next"`
}

// statementEntryReport has Legs only if it succeeded, so their sum is the change of the balance, held funds included.
type statementEntryReport struct {
	committedReport
	AttemptedLegs  []legReport             `json:"attempted_legs,omitempty"`
	IdempotencyKey protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
	Note           string                  `json:"note,omitempty"`
}

var duplicateNotes = map[protocol.ResultCode]string{
	protocol.ResultKeyConsumed:  "duplicate: an earlier payment with this key succeeded",
	protocol.ResultAlreadyPaid:  "duplicate: an earlier payment with this ID and these contents succeeded",
	protocol.ResultHoldReserved: "duplicate: an earlier transaction reserved this hold",
	protocol.ResultHoldSettled:  "moved nothing: an earlier transaction settled this hold",
}

func formatPosition(position client.Position) string {
	return fmt.Sprintf("%d:%d", position.Height, position.Index)
}

func (r *statementReport) addPage(page *client.StatementPage, assets map[protocol.AssetID]protocol.Asset) {
	r.EarliestHeight, r.LatestHeight = cmp.Or(r.EarliestHeight, page.EarliestHeight), page.LatestHeight
	r.HasMore, r.ThroughHeight, r.Next = page.HasMore, min(page.Next.Height-1, page.LatestHeight), formatPosition(page.Next)
	for _, entry := range page.Entries {
		for _, id := range entry.Payment.ListAssets() {
			// A failed transaction may name an undefined asset, and must not block the statement.
			if _, isDefined := assets[id]; !isDefined {
				assets[id] = protocol.Asset{Code: fmt.Sprintf("units of asset %d", id)}
			}
		}
		described := describePayment(entry.Payment, assets)
		report := statementEntryReport{committedReport: committedReport{describeOutcome(entry.Receipt), described}, IdempotencyKey: entry.Payment.Key}
		if code := entry.Receipt.Result.Code; code != protocol.ResultSucceeded {
			report.AttemptedLegs, report.Legs, report.Note = report.Legs, []legReport{}, cmp.Or(duplicateNotes[code], "failed and moved nothing")
		}
		r.Entries = append(r.Entries, report)
	}
}

func (r *statementReport) writeText(w io.Writer) {
	fmt.Fprintln(w, "TIME\tPOSITION\tOPERATION\tRESULT\tAMOUNT\tCOUNTERPARTY\tREFERENCE\tPAYMENT ID OR KEY\tNOTE")
	for _, entry := range r.Entries {
		r.writeHoldLine(w, entry)
		for _, leg := range entry.Legs {
			r.writeLine(w, entry, "-"+leg.Amount+" "+leg.Asset, leg.From, leg.To)
			r.writeLine(w, entry, "+"+leg.Amount+" "+leg.Asset, leg.To, leg.From)
		}
		// Anyone can send a failing transfer of any amount, so the table omits that amount.
		for _, leg := range entry.AttemptedLegs {
			r.writeLine(w, entry, "no debit", leg.From, leg.To)
			r.writeLine(w, entry, "no credit", leg.To, leg.From)
		}
	}
	if r.HasMore {
		fmt.Fprintf(w, "\nThe statement is incomplete. More entries follow: --from %s\n", r.Next)
	} else {
		fmt.Fprintf(w, "\nThe node lists no other entry from position %s through height %d, which 'nerova reconcile' checks. The next statement starts at %s.\n", r.From, r.ThroughHeight, r.Next)
	}
}

// writeHoldLine writes what an operation on a hold does apart from its leg. Its amount has no sign, because it is no debit or credit.
func (r *statementReport) writeHoldLine(w io.Writer, entry statementEntryReport) {
	held := entry.Hold
	if held == nil || entry.Kind == payment.KindSettle && r.Address == held.Payee {
		return
	}
	text, counterparty := "end of hold of "+held.formatAmount(), &held.Payer
	if entry.ResultCode != protocol.ResultSucceeded.String() {
		text = "no change"
	} else if entry.Kind == payment.KindReserve {
		text = "hold of " + held.formatAmount()
	}
	if r.Address == held.Payer {
		counterparty = &held.Payee
	}
	r.writeLine(w, entry, text, &r.Address, counterparty)
}

// writeLine writes one side of a leg, if account is that of the statement.
func (r *statementReport) writeLine(w io.Writer, entry statementEntryReport, amount string, account, counterparty *protocol.Address) {
	if account == nil || *account != r.Address {
		return
	}
	counterpartyText, reference, key := "-", "", ""
	if counterparty != nil {
		counterpartyText = counterparty.String()
	}
	if entry.Reference != "" {
		reference = strconv.Quote(entry.Reference)
	}
	if entry.PaymentID != "" {
		key = strconv.Quote(entry.PaymentID)
	} else if !entry.IdempotencyKey.IsZero() {
		key = entry.IdempotencyKey.String()
	}
	fmt.Fprintf(w, "%s\t%d:%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
		formatUnixMs(entry.TimeMs), entry.Height, entry.Index, entry.Kind, entry.ResultCode, amount, counterpartyText, reference, key, entry.Note)
}
