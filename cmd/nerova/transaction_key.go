package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
)

const recreateDraftAdvice = "run 'nerova transaction create' again, with this build and the same --payment-id or --idempotency-key and contents"

func addExpectedKeyFlags(command *cobra.Command) {
	command.Flags().String(paymentIDFlag, "", "payment `ID` that was given to 'transaction create', for a file of an earlier build")
	command.Flags().String(idempotencyKeyFlag, "", "`SERIES:INDEX` that was given to 'transaction create', for a file of an earlier build")
	command.MarkFlagsMutuallyExclusive(paymentIDFlag, idempotencyKeyFlag)
}

// checkExpectedKey checks the idempotency key of draft against the flags of addExpectedKeyFlags.
func checkExpectedKey(command *cobra.Command, draft *offline.Draft) (err error) {
	var expectedKey protocol.IdempotencyKey
	if flag := command.Flag(paymentIDFlag); flag.Changed {
		expectedKey, err = parsePaymentID(flag.Value.String())
	} else if flag := command.Flag(idempotencyKeyFlag); flag.Changed {
		expectedKey, err = parseIdempotencyKey(flag.Value.String())
	}
	if err != nil {
		return err
	} else if err := draft.CheckKeyDerivation(expectedKey); err != nil {
		return fmt.Errorf("%w: pass the --%s or --%s that created the file, or %s", err, paymentIDFlag, idempotencyKeyFlag, recreateDraftAdvice)
	}
	return nil
}

// restoreRelease4Cancels gives a file that an earlier build created or signed the cancels of --payment-id.
func restoreRelease4Cancels(command *cobra.Command, draft *offline.Draft) error {
	if flag := command.Flag(paymentIDFlag); flag.Changed && !draft.Payment.HasRecordFormat {
		return draft.RestoreRelease4Cancels(flag.Value.String())
	}
	return nil
}
