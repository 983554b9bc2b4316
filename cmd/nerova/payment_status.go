package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func newPaymentCommand() *cobra.Command {
	command := &cobra.Command{Use: "payment", Short: "Prove the status of a payment ID"}
	command.AddCommand(newPaymentStatusCommand())
	return command
}

func newPaymentStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --payer ADDRESS --payment-id ID [--to ADDRESS --amount AMOUNT]",
		Short: "Print the verified status of a payment ID, as its payer or its payee",
		Long: "Print the verified status of a payment ID. With --to and --amount it compares the contents of a\n" +
			"transfer, mint or burn, which a payee must do: without them, 'paid' does not say who was\npaid what. For a burn, --to is the issuer.\n\n" +
			"  paid      the ID is paid\n" +
			"  conflict  it is paid with other contents, or has another letter case\n" +
			"  consumed  an earlier release has paid it, and no listed node shows with which contents\n" +
			"  canceled  it is not paid and never will be\n" +
			"  open      it is not paid, but a signed transaction that has not expired can still pay it\n" +
			"  unknown   its --created-at is so old that the ledger may have dropped the record\n\n" +
			"The ID of a hold has a status of 'nerova hold status', or with contents 'conflict'.\n" +
			"The exit code is 0 for each of these. Pass the --created-at of a payment that has one.",
		Example: "  nerova payment status --payer nrv5c1e... --payment-id rent-2027-01 --to nrv7d2a... --amount 900 --asset EUR",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	payerText := flags.String("payer", "", "`address` of the paying account; for a settlement, its lowest debited address")
	contents := addPaymentQueryFlags(command, "payment `ID`")
	for _, name := range []string{"payer", paymentIDFlag} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		payer, err := protocol.ParseAddress(*payerText)
		if err != nil {
			return newUsageError("--payer: %w", err)
		}
		query, err := contents.details.buildQuery(command, payer)
		operations := []protocol.Operation{nil}
		if err == nil && contents.hasContents(command) {
			operations, err = contents.listOperations(command, ledger, payer)
			// A burn has no recipient, so it must not pass for a payment to --to.
			operations = slices.DeleteFunc(operations, func(operation protocol.Operation) bool {
				return operation.Format().Kind == protocol.KindBurn && !strings.EqualFold(contents.recipient, payer.String())
			})
		}
		if err != nil {
			return err
		}
		resolution, err := resolveAnyOperation(command, ledger, query, operations)
		if err != nil {
			return err
		}
		report := paymentStatusReport{
			Payer: payer, ID: query.ID, Status: resolution.Status, ComparesContents: contents.hasContents(command),
			Height: resolution.Block.Header.Height, TimeMs: resolution.Block.Header.TimeMs,
		}
		if consumer := findConsumer(command, ledger, payer, query.ID, resolution); consumer != nil {
			assets, _ := fetchAssetsByID(command.Context(), ledger) // Without them, amounts are in smallest units.
			report.Payment = &committedReport{describeOutcome(consumer.Receipt), describePayment(decodeContents(consumer.Body), assets)}
		}
		return printResult(command, report, report.writeText)
	})
	return command
}

// resolveAnyOperation returns the first status among operations that is paid, or else the first that is not open.
func resolveAnyOperation(command *cobra.Command, ledger *client.Client, query client.Payment, operations []protocol.Operation) (selected client.Resolution, _ error) {
	for _, query.Operation = range operations {
		resolution, err := ledger.GetPaymentStatus(command.Context(), query)
		if err != nil || resolution.Status == client.PaymentPaid {
			return resolution, err
		} else if selected.Block == nil || selected.Status == client.PaymentOpen {
			selected = resolution
		}
	}
	return selected, nil
}

type paymentStatusReport struct {
	Payer            protocol.Address     `json:"payer"`
	ID               string               `json:"payment_id"`
	Status           client.PaymentStatus `json:"status"`
	ComparesContents bool                 `json:"compares_contents"`
	// Height and TimeMs are those of the block that proves Status.
	Height uint64 `json:"height"`
	TimeMs uint64 `json:"block_time_ms"`
	// Payment is the transaction that paid the ID, if a node has supplied it.
	Payment *committedReport `json:"payment,omitempty"`
}

func (r paymentStatusReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "Status:\t%s\nAs of:\theight %d, %s\n", r.Status, r.Height, formatUnixMs(r.TimeMs))
	if r.Payment != nil {
		fmt.Fprintln(w, "\nThe ID was paid by this transaction:")
		r.Payment.writeText(w)
	} else if r.Status == client.PaymentPaid && !r.ComparesContents {
		fmt.Fprintln(w, "Contents:\tnot compared; pass --to, --amount and any --reference")
	}
}
