package protocol

import "fmt"

// ResultCode is the committed outcome of a transaction. Only the number is
// hashed, never its name.
type ResultCode uint8

// The result codes. Values are frozen.
const (
	ResultSucceeded ResultCode = 0
	// ResultInsufficientFunds means that a balance would become negative.
	ResultInsufficientFunds ResultCode = 1
	// ResultOverflow means that a supply or a balance would exceed 128 bits.
	ResultOverflow ResultCode = 2
	// ResultUnknownAsset means that an asset ID is not defined.
	ResultUnknownAsset ResultCode = 3
	// ResultUnauthorized means that the signers may not act for the account, or that
	// the account is not the asset's issuer or not a validator.
	ResultUnauthorized ResultCode = 4
	// ResultStaleSignal means that the counter does not exceed that of the stored signal.
	ResultStaleSignal ResultCode = 5
	// ResultUnknownProposal means that the proposal was enacted, was withdrawn, expired or never existed.
	ResultUnknownProposal ResultCode = 6
	// ResultTooManyProposals means that the proposer has reached a limit on its proposals.
	ResultTooManyProposals ResultCode = 7
	// ResultInvalidValidatorSet means that the actions do not yield a valid validator set.
	ResultInvalidValidatorSet ResultCode = 8
	// ResultInvalidAsset means that a new asset is invalid, repeats a code or exceeds MaxAssets.
	ResultInvalidAsset ResultCode = 9
	// ResultInvalidParameters means that new parameters fail Parameters.Validate.
	ResultInvalidParameters ResultCode = 10
	// ResultKeyConsumed means that an earlier payment with the same idempotency key succeeded.
	ResultKeyConsumed ResultCode = 11
	// ResultKeyCanceled means that the idempotency key was canceled before any payment consumed it.
	ResultKeyCanceled ResultCode = 12
	// ResultFrozen means that the issuer has frozen a balance that the payment debits.
	ResultFrozen ResultCode = 13
	// ResultPaused means that the issuer has paused an asset of the payment.
	ResultPaused ResultCode = 14
	// ResultNotFrozen means that a burn of a frozen balance names one that is not frozen.
	ResultNotFrozen ResultCode = 15
	// ResultAlreadyPaid means that an earlier payment with the same ID and contents succeeded.
	ResultAlreadyPaid ResultCode = 16
	// ResultPaymentConflict means that a payment with the same ID and other contents, or another spelling of the ID, succeeded.
	ResultPaymentConflict ResultCode = 17
	// ResultNotMigrated means that a payment ID needs the migration of an account that it debits.
	ResultNotMigrated ResultCode = 18
	// ResultMigrated means that an account has migrated, and so accepts no keyed format of version 4.
	ResultMigrated ResultCode = 19
	// ResultAccountRequired means that the signer has signed for another account, and so must name the paying one.
	ResultAccountRequired ResultCode = 20
	// ResultTooOld means that the creation time is below the watermark. An earlier payment with the ID may have succeeded.
	ResultTooOld ResultCode = 21
	// ResultTooNew means that the creation time is more than MaxCreationLeadMs after the block time.
	ResultTooNew ResultCode = 22
	// ResultHoldReserved, ResultHoldSettled, ResultHoldRejected and ResultHoldExpired mean that an earlier transaction has
	// reserved this hold, and name its state. A hold counts as expired once the block time exceeds its deadline.
	ResultHoldReserved ResultCode = 23
	ResultHoldSettled  ResultCode = 24
	ResultHoldRejected ResultCode = 25
	ResultHoldExpired  ResultCode = 26
	// ResultUnknownHold means that the payer has no record of a hold with this ID and these terms.
	ResultUnknownHold ResultCode = 27
	// ResultHoldNotDue means that an expiry precedes the deadline.
	ResultHoldNotDue ResultCode = 28
	// ResultInvalidDeadline means that the deadline of a new hold has passed, or lies too far beyond its duration.
	ResultInvalidDeadline ResultCode = 29
	// ResultUnknownOriginal means that no record shows a transfer or a settled hold with which the payer paid the returning account.
	ResultUnknownOriginal ResultCode = 30
	// ResultReturnExceeded means that the returns of a payment would exceed its amount.
	ResultReturnExceeded ResultCode = 31
)

var resultNames = [...]string{
	ResultSucceeded:           "succeeded",
	ResultInsufficientFunds:   "insufficient_funds",
	ResultOverflow:            "overflow",
	ResultUnknownAsset:        "unknown_asset",
	ResultUnauthorized:        "unauthorized",
	ResultStaleSignal:         "stale_signal",
	ResultUnknownProposal:     "unknown_proposal",
	ResultTooManyProposals:    "too_many_proposals",
	ResultInvalidValidatorSet: "invalid_validator_set",
	ResultInvalidAsset:        "invalid_asset",
	ResultInvalidParameters:   "invalid_parameters",
	ResultKeyConsumed:         "key_consumed",
	ResultKeyCanceled:         "key_canceled",
	ResultFrozen:              "frozen",
	ResultPaused:              "paused",
	ResultNotFrozen:           "not_frozen",
	ResultAlreadyPaid:         "already_paid",
	ResultPaymentConflict:     "payment_conflict",
	ResultNotMigrated:         "not_migrated",
	ResultMigrated:            "migrated",
	ResultAccountRequired:     "account_required",
	ResultTooOld:              "too_old",
	ResultTooNew:              "too_new",
	ResultHoldReserved:        "hold_reserved",
	ResultHoldSettled:         "hold_settled",
	ResultHoldRejected:        "hold_rejected",
	ResultHoldExpired:         "hold_expired",
	ResultUnknownHold:         "unknown_hold",
	ResultHoldNotDue:          "hold_not_due",
	ResultInvalidDeadline:     "invalid_deadline",
	ResultUnknownOriginal:     "unknown_original",
	ResultReturnExceeded:      "return_exceeded",
}

func (c ResultCode) String() string {
	if int(c) < len(resultNames) {
		return resultNames[c]
	}
	return fmt.Sprintf("result_%d", uint8(c))
}
