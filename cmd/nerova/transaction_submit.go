package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func newTransactionSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "submit FILE",
		Short:   "Submit a fully signed transaction file and verify its receipt",
		Long:    "Submit a fully signed transaction file and verify its receipt. A file executes at\nmost once: submitting it again returns the same receipt.",
		Example: "  nerova transaction submit --wait payment.json --receipt payment.receipts",
		Args:    cobra.ExactArgs(1),
	}
	shouldWait := command.Flags().Bool("wait", false, "wait until the transaction's validity window opens")
	addReceiptFlag(command)
	addExpectedKeyFlags(command)
	var network *networkFlags
	network = setClientAction(command, func(ledger *client.Client, arguments []string) error {
		draft, err := offline.LoadDraft(arguments[0], ledger.GetGenesisHash())
		if err != nil {
			return err
		}
		transaction, err := draft.BuildTransaction()
		if err != nil {
			return err
		}
		if draft.Payment.HasRecordFormat {
			if err := checkExpectedKey(command, draft); err != nil {
				return err
			} else if err := waitForValidity(command, ledger, draft, *shouldWait); err != nil {
				return err
			}
		} else if err := checkDraftKey(command, ledger, draft); err != nil {
			return err
		} else if err := restoreRelease4Cancels(command, draft); err != nil {
			return err
		} else if err := waitForValidity(command, ledger, draft, *shouldWait); err != nil {
			return err
		} else if err := checkRelatedKeys(command, *network, ledger, draft); err != nil {
			return err
		}
		if err := submitDraft(command, ledger, draft, transaction); err != nil || draft.Payment.Kind != "cancel" || !draft.IsMarkedWithRelease4Key() {
			return err
		} else if draft.CancelsFileOfEarlierBuild() {
			return fmt.Errorf("the canceled file can no longer pay, but an earlier build created it, so its payment ID may be paid or open: %s, and cancel the new file", recreateDraftAdvice)
		}
		return errOnlyRelease4KeyCanceled
	})
	command.PreRun = func(*cobra.Command, []string) { network.isLongRunning = *shouldWait }
	return command
}

// describeUnreadableKey adds the key and the remedy to err, the error of a read of its status.
func describeUnreadableKey(account protocol.Address, key protocol.IdempotencyKey, err error) error {
	remedy := "a listed node must serve that account"
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		remedy = "use a token that covers that account"
	} else if errors.Is(err, trie.ErrInvalidProof) {
		remedy = "a limited token needs --trust-node-state"
	}
	return fmt.Errorf("cannot check whether account %s has paid with idempotency key %s (%s): %w", account, key, remedy, err)
}

func waitForValidity(command *cobra.Command, ledger *client.Client, draft *offline.Draft, shouldWait bool) error {
	validFromMs := draft.GetValidFromMs()
	delay := time.UnixMilli(int64(validFromMs)).Sub(ledger.EstimateBlockTime(command.Context()))
	if delay <= 0 {
		return nil
	}
	// The estimate can be early, so a node decides. It sees only the ID, and cannot submit that later.
	window, cancel := context.WithTimeout(command.Context(), delay)
	defer cancel()
	_, err := ledger.WaitForReceipt(window, draft.Body.ComputeID())
	switch code := client.GetRefusalCode(err); {
	case err == nil || window.Err() != nil || code == protocol.RefusalExpired:
		return nil
	case shouldWait:
	case code == protocol.RefusalExpiryTooFar:
		return protocol.NewRefusal(code, "the transaction is valid from %s: submit it then, or add --wait", formatUnixMs(validFromMs))
	default:
		return explainMissingReceipt(draft.Body.ComputeID(), draft.Payment.Key, err)
	}
	printNotice(command, "Waiting until "+formatUnixMs(validFromMs))
	if <-window.Done(); command.Context().Err() != nil {
		return fmt.Errorf("nothing was submitted: %w", command.Context().Err())
	}
	return nil
}
