package gateway

import (
	"cmp"
	"time"

	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/protocol"
)

var (
	paidEarlierOutcome = iso20022.Outcome{Status: iso20022.StatusSettled, Reason: iso20022.ReasonPaidEarlier}
	stalledOutcome     = newPendingOutcome("", "it was not processed, because %v: send the message again", errStalled)
	canceledOutcome    = newRejectedOutcome(iso20022.NewReason(iso20022.CodeCanceled,
		"the payment has failed earlier or was canceled, so another attempt needs a new identifier"))
	conflictOutcome = newRejectedOutcome(iso20022.NewReason(iso20022.CodeDuplicate,
		"an earlier payment has this UETR, TxId, RtrId or EndToEndId or, without one, these contents, and may be this one in another form: "+
			"if this is a further payment, give it an unused identifier, and send it under a new MsgId without the transactions that are paid"))
	reusedMessageIDOutcome = newRejectedOutcome(iso20022.NewReason(iso20022.CodeDuplicateMessage,
		"the MsgId was used for other transactions, so this may be a changed copy of a paid one: if it is not, send it under a new MsgId"))
	takenOverOutcome = newPendingOutcome("", "a request whose accounts file has another address for the payer may pay it: send the message again with that file")
)

// reasonCodes translates the Outcome.Reason of a failure.
var reasonCodes = map[string]string{
	protocol.ResultInsufficientFunds.String(): iso20022.CodeInsufficientFunds,
	protocol.ResultFrozen.String():            iso20022.CodeBlockedAccount,
	protocol.ResultPaused.String():            iso20022.CodeForbidden,
	protocol.ResultUnauthorized.String():      iso20022.CodeForbidden,
	protocol.ResultUnknownOriginal.String():   iso20022.CodeNoOriginal,
	protocol.ResultReturnExceeded.String():    iso20022.CodeWrongAmount,
}

func newRejectedOutcome(reason *iso20022.Reason) iso20022.Outcome {
	return iso20022.Outcome{Status: iso20022.StatusRejected, Reason: reason}
}

func newPendingOutcome(code, format string, arguments ...any) iso20022.Outcome {
	return iso20022.Outcome{Status: iso20022.StatusPending, Reason: iso20022.NewReason(code, format, arguments...)}
}

func newReadFailureOutcome(err error) iso20022.Outcome {
	return newPendingOutcome("", "it was not sent, and an earlier message may have paid it: %v; send the message again", err)
}

// translateOutcome converts the result of a Service call. Only a final status of the ledger becomes a rejection.
func translateOutcome(outcome Outcome, err error) (iso20022.Outcome, error) {
	if err != nil {
		return iso20022.Outcome{}, err
	}
	switch outcome.Status {
	case StatusPaid:
		if outcome.TransactionID == "" {
			return paidEarlierOutcome, nil
		}
		return iso20022.Outcome{Status: iso20022.StatusSettled}, nil
	case StatusFailed:
		if outcome.Reason == ReasonCanceled {
			return canceledOutcome, nil
		}
		return newRejectedOutcome(iso20022.NewReason(cmp.Or(reasonCodes[outcome.Reason], iso20022.CodeNarrative),
			"the ledger's result is %s, and another attempt needs a new identifier", outcome.Reason)), nil
	case StatusConflict:
		if outcome.Hold != nil {
			return translateHold(StatusSettled, outcome.Hold), nil
		}
		return conflictOutcome, nil
	case StatusReserved, StatusSettled, StatusRejected, StatusExpired:
		translated := translateHold(outcome.Status, outcome.Hold)
		if outcome.Status == StatusReserved && outcome.Reason != "" {
			translated.Reason = iso20022.NewReason(cmp.Or(reasonCodes[outcome.Reason], iso20022.CodeNarrative), "it is still reserved: the ledger's result is %s", outcome.Reason)
		}
		return translated, nil
	case StatusOpen:
		return newPendingOutcome(iso20022.CodeNoOriginal, "the ledger has no such payment yet"), nil
	default:
		code := CodeUnavailable
		if outcome.Reason == string(protocol.RefusalOverloaded) {
			code = CodeOverloaded
		}
		return iso20022.Outcome{}, NewError(code, "the outcome is unknown (%s): %s", outcome.Reason, outcome.Message)
	}
}

func translateHold(status Status, terms *Hold) iso20022.Outcome {
	deadline := terms.Deadline.Format(time.RFC3339Nano)
	switch {
	case status == StatusReserved:
		return iso20022.Outcome{Status: iso20022.StatusReserved, Reason: iso20022.NewReason("", "reserved until %s", deadline)}
	case status == StatusRejected:
		return newRejectedOutcome(iso20022.ExplainRejection(terms.RejectionReason))
	case status == StatusExpired:
		return newRejectedOutcome(iso20022.NewReason(iso20022.CodeTimeout, "the reservation has expired at %s", deadline))
	case terms.SettledAmount != terms.Amount:
		return iso20022.Outcome{Status: iso20022.StatusSettledInPart, Reason: iso20022.NewReason(iso20022.CodeWrongAmount, "the payee has taken %s %s", terms.SettledAmount, terms.Asset)}
	case terms.ReturnedAmount != "":
		return iso20022.Outcome{Status: iso20022.StatusSettled, Reason: iso20022.NewReason("", "the payee has returned %s %s", terms.ReturnedAmount, terms.Asset)}
	default:
		return iso20022.Outcome{Status: iso20022.StatusSettled}
	}
}
