package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
)

const payerFlag = "payer"

func newHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold",
		Short: "Reserve an amount for a payee, and settle or reject it",
		Long: "Reserve an amount for a payee, and settle or reject it. A hold ends exactly once: settled,\n" +
			"rejected, or expired at its deadline. The payer cannot withdraw it. Every command is safe to\nrepeat. Holds need protocol version 6.",
	}
	for _, description := range holdCommands {
		command.AddCommand(description.newCommand("hold "))
	}
	command.AddCommand(newHoldStatusCommand(), newHoldFollowCommand())
	return command
}

// operationCommand is an operation that one command submits, and another writes to a transaction file.
type operationCommand struct {
	name, usage, short, help, example string
	addFlags                          func(command *cobra.Command, isDraft bool) buildOperationFunc
}

var holdCommands = []operationCommand{
	{
		name: "reserve", usage: "--to ADDRESS --amount AMOUNT --payment-id ID", short: "Reserve an amount for a payee until a deadline",
		help:    "Exit code 0 means that the hold is reserved or, in a repetition, perhaps already settled.",
		example: "--to nrv7d2a... --amount 12.50 --payment-id order-17", addFlags: addReserveFlags,
	},
	{
		name: "settle", usage: "--payer ADDRESS --payment-id ID", short: "Pay a hold to its payee, and release any rest",
		help: "The resolver settles a hold, and that is the payee unless the payer has named another. With a hash\n" +
			"lock, anyone who has the preimage does, and only the payee takes less than all.\nExit code 0 means that the hold is settled with this amount.",
		example: "--payer nrv5c1e... --payment-id order-17", addFlags: addSettleFlags,
	},
	{
		name: "reject", usage: "--payer ADDRESS --payment-id ID", short: "Release a hold to its payer",
		help:    "The payee rejects a hold, or the resolver of one without a hash lock.\nExit code 0 means that the hold is rejected.",
		example: "--payer nrv5c1e... --payment-id order-17 --reason AC04", addFlags: addRejectFlags,
	},
}

// newCommand takes the names of the parent commands for the example.
func (o operationCommand) newCommand(parentNames string) *cobra.Command {
	command := &cobra.Command{Use: o.name + " --key FILE " + o.usage, Short: o.short, Long: o.short + ".\n\n" + o.help, Args: cobra.NoArgs}
	keyFiles, build := addSigningFlags(command), o.addFlags(command, false)
	command.Example = "  nerova " + parentNames + o.name + " --key alice.key " + o.example + command.Example
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		return signAndSubmit(command, ledger, *keyFiles, requireRecords(build))
	})
	return command
}

func (o operationCommand) newDraftCommand() *cobra.Command {
	command := &cobra.Command{Use: o.name + " --signer PUBLIC_KEY " + o.usage + " --output FILE", Short: "Write an unsigned transaction to " + strings.ToLower(o.short)}
	build := o.addFlags(command, true)
	command.Example = "  nerova transaction create " + o.name + " --signer nrvpub3b6a... " + o.example + command.Example + " --output " + o.name + ".json"
	return setAccountDraftAction(command, requireRecords(build))
}

func requireRecords(build buildOperationFunc) buildOperationFunc {
	return func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		if hasRecords, err := hasPaymentRecords(command, ledger); err != nil || !hasRecords {
			return nil, cmp.Or[error](err, protocol.NewRefusal(protocol.RefusalFeatureNotActive, "holds and returns need protocol version 6"))
		}
		return build(command, ledger, sender)
	}
}

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// addPaymentIDFlags adds the details of a hold or a return, which have no numbered keys.
func addPaymentIDFlags(command *cobra.Command, subject string) *detailFlags {
	f := &detailFlags{}
	command.Flags().StringVar(&f.paymentID, paymentIDFlag, "", "your `name` for this "+subject+", which makes repeating the command safe")
	command.Flags().StringVar(&f.reference, "reference", "", "payment reference `text` of at most 140 bytes")
	addCreatedAtFlag(command)
	markFlagsRequired(command, paymentIDFlag)
	return f
}

// buildPayment returns the details of a payment of sender. Its From is zero unless the user has named the account.
func (f *detailFlags) buildPayment(command *cobra.Command, sender protocol.Address) (client.Payment, error) {
	if !command.Flags().Changed(fromFlag) {
		sender = protocol.Address{}
	}
	return f.buildQuery(command, sender)
}

func addReserveFlags(command *cobra.Command, isDraft bool) buildOperationFunc {
	// In a transaction file, --expires is the expiry of the transaction.
	durationFlag, durationUsage := "expires", "`duration` of the hold, from 1s to 30d"
	if isDraft {
		durationFlag, durationUsage = "duration", durationUsage+", which counts from --expires"
	}
	contents, flags := &paymentFlags{kind: protocol.KindTransfer}, command.Flags()
	flags.StringVar(&contents.recipient, "to", "", "`address` of the payee")
	flags.StringVar(&contents.amount, "amount", "", "`decimal` amount, such as 12.50; it is never rounded")
	flags.StringVar(&contents.asset, "asset", "", "asset `code` or ID; optional if the network has one asset")
	contents.details = addPaymentIDFlags(command, "hold")
	durationText := flags.String(durationFlag, "", durationUsage)
	resolverText := flags.String("resolver", "", "`address` that settles the hold in place of the payee")
	lockText := flags.String("hash-lock", "", "`hexadecimal` SHA-256 of the preimage with which anyone, and nobody else, settles the hold")
	markFlagsRequired(command, "to", "amount", durationFlag)
	command.Example = " --" + durationFlag + " 20s"
	return func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		details, err := contents.details.buildPayment(command, sender)
		if err != nil {
			return nil, err
		}
		reservation := client.Reservation{ID: details.ID, From: details.From, Reference: details.Reference, CreatedAt: details.CreatedAt}
		if reservation.Duration, err = parseHoldDuration(durationFlag, *durationText); err != nil {
			return nil, err
		} else if reservation.HashLock, err = parseHashLock(*lockText, flags.Changed("hash-lock")); err != nil {
			return nil, err
		} else if reservation.Resolver, err = protocol.ParseRecipient(*resolverText); flags.Changed("resolver") && err != nil {
			return nil, newUsageError("--resolver: %w", err)
		} else if reservation.Transfer, _, err = contents.parseTransfer(command, ledger); err != nil {
			return nil, err
		}
		startTime := ledger.EstimateBlockTime(command.Context())
		if isDraft {
			expiryMs, _ := parseFutureTime("expires", command.Flag("expires").Value.String(), startTime.Add(-time.Second)) // The caller has checked it.
			startTime = time.UnixMilli(int64(expiryMs))
		}
		operation, err := reservation.BuildOperation(sender, startTime)
		return operation, convertToUsageError(err)
	}
}

func convertToUsageError(err error) error {
	if err != nil {
		return newUsageError("nothing was submitted: %w", err)
	}
	return nil
}

// parseHoldDuration also accepts whole days, which time.ParseDuration lacks.
func parseHoldDuration(flagName, text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if dayText, hasDays := strings.CutSuffix(text, "d"); hasDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(dayText, 10, 8)
		duration = time.Duration(dayCount) * 24 * time.Hour
	}
	if err != nil || duration < hold.MinDurationMs*time.Millisecond || duration > hold.MaxDurationMs*time.Millisecond {
		return 0, newUsageError("--%s is %q, expected a duration from 1s to 30d, such as 20s, 90m or 2d", flagName, text)
	}
	return duration, nil
}

// parseHashLock rejects an empty flag, or an unset shell variable would remove the lock.
func parseHashLock(text string, isSet bool) (lock protocol.Hash, _ error) {
	if !isSet {
		return lock, nil
	} else if err := lock.UnmarshalText([]byte(normalizeHex(text))); err != nil {
		return lock, newUsageError("--hash-lock: %w", err)
	} else if lock == (protocol.Hash{}) {
		return lock, newUsageError("--hash-lock is zero, expected a SHA-256")
	}
	return lock, nil
}

func normalizeHex(text string) string {
	return strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x")
}

// addHoldNameFlags returns the function that reads the hold which the flags name.
func addHoldNameFlags(command *cobra.Command) func(*client.Client) (client.HoldState, error) {
	command.Flags().String(payerFlag, "", "`address` of the account that has reserved the hold")
	id := command.Flags().String(paymentIDFlag, "", "payment `ID` of the hold")
	markFlagsRequired(command, payerFlag, paymentIDFlag)
	return func(ledger *client.Client) (client.HoldState, error) {
		payer, err := parsePayer(command)
		if _, idError := parsePaymentID(*id); err != nil || idError != nil {
			return client.HoldState{}, cmp.Or(err, idError)
		}
		return ledger.GetHold(command.Context(), payer, *id)
	}
}

func parsePayer(command *cobra.Command) (protocol.Address, error) {
	payer, err := protocol.ParseAddress(command.Flag(payerFlag).Value.String())
	if err != nil {
		return payer, newUsageError("--%s: %w", payerFlag, err)
	}
	return payer, nil
}

// parseAmountFlag parses a positive amount of the asset with assetID.
func parseAmountFlag(command *cobra.Command, ledger *client.Client, flagName string, assetID protocol.AssetID) (protocol.Amount, error) {
	assets, err := fetchAssets(command, ledger)
	if err != nil {
		return protocol.Amount{}, err
	} else if int(assetID) >= len(assets) {
		return protocol.Amount{}, fmt.Errorf("nothing was submitted: asset %d is not defined", assetID)
	}
	return parsePositiveAmount(flagName, command.Flag(flagName).Value.String(), assets[assetID])
}

func addSettleFlags(command *cobra.Command, _ bool) buildOperationFunc {
	readHold := addHoldNameFlags(command)
	command.Flags().String("amount", "", "`decimal` amount to pay (default: the whole hold)")
	preimageText := command.Flags().String("preimage", "", "`hexadecimal` preimage of the hash lock; the block shows it")
	return func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		preimage, err := hex.DecodeString(normalizeHex(*preimageText))
		if err != nil {
			return nil, newUsageError("--preimage: %w", err)
		}
		state, err := readHold(ledger)
		operation := hold.Settle{Hold: state.Hold, Amount: state.Amount, Preimage: preimage}
		if err == nil && command.Flags().Changed("amount") {
			operation.Amount, err = parseAmountFlag(command, ledger, "amount", state.Asset)
		}
		return operation, cmp.Or(err, convertToUsageError(operation.Validate(sender)))
	}
}

func addRejectFlags(command *cobra.Command, _ bool) buildOperationFunc {
	readHold := addHoldNameFlags(command)
	reason := command.Flags().String("reason", "", "`text` of at most 140 bytes, which the hold's record keeps")
	return func(_ *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		state, err := readHold(ledger)
		operation := hold.Reject{Hold: state.Hold, Reason: *reason}
		return operation, cmp.Or(err, convertToUsageError(operation.Validate(sender)))
	}
}

func newHoldStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --payer ADDRESS --payment-id ID",
		Short: "Print a hold and its verified status",
		Long: "Print a hold and its verified status: reserved, settled, rejected or expired. The exit code is 0\n" +
			"for each of these, and 1 if the payer has no such hold.",
		Example: "  nerova hold status --payer nrv5c1e... --payment-id order-17",
		Args:    cobra.NoArgs,
	}
	readHold := addHoldNameFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		state, err := readHold(ledger)
		if err != nil {
			return err
		}
		report := describeHoldState(command, ledger, state)
		if state.Status == client.HoldSettled && state.HasHashLock() {
			if settlement := findConsumer(command, ledger, state.Payer, state.ID, client.Resolution{Status: client.PaymentPaid}); settlement != nil {
				report.Preimage = hex.EncodeToString(decodeContents(settlement.Body).Preimage)
			}
		}
		return printResult(command, report, report.writeText)
	})
	return command
}

func newHoldFollowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "follow [ADDRESS...]",
		Short: "Follow the verified holds of any number of accounts, as JSON lines",
		Long: "Follow the holds whose payer, payee or resolver is one of the accounts. Each line is a JSON object\n" +
			"with a list \"holds\" of reservations and outcomes, which may be empty, and \"next\", the value of\n--from that resumes after it.",
		Example: "  nerova hold follow nrv7d2a... --from 1207",
	}
	return setFollowAction(command, "holds", func(ledger *client.Client, query client.CreditQuery, printBatch printBatchFunc) error {
		for batch, err := range ledger.StreamHolds(command.Context(), client.HoldQuery(query)) {
			if err == nil {
				err = printBatch(batch.Entries, batch.Next)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
