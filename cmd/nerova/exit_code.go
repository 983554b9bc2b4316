package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"nerova.example/ledger/protocol"
)

// The exit codes of every command.
const (
	exitSuccess           = 0
	exitFailure           = 1
	exitUsage             = 2
	exitRefused           = 3
	exitTransactionFailed = 4
	exitNoAnswer          = 5
	exitKeyConsumed       = 6
	exitConflict          = 7
	exitInterrupted       = 130
)

const exitCodeHelp = `Exit codes:
    0  success
    1  an error, or a check that did not pass
    2  invalid command line
    3  the request was refused; for a transaction, it is proven that it never executes
    4  the transaction is committed with a failure result
    5  no verified answer, or a refusal without proof; a transaction may have executed or may still
    6  an earlier payment with the same payment ID or idempotency key succeeded
    7  the payment ID was paid with other contents, or belongs to a hold
  130  interrupted`

// exitError is an error with the exit code that reports it.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

// pendingTransactionError reports a transaction without a verified outcome.
type pendingTransactionError struct {
	id protocol.TransactionID
	// key is the idempotency key, or zero.
	key   protocol.IdempotencyKey
	cause error
}

func (e *pendingTransactionError) Error() string {
	if !e.key.IsZero() {
		return fmt.Sprintf("%v; the transaction may be committed or may still commit: it has idempotency key %s, "+
			"so run this command again or see 'nerova idempotency-key status'", e.cause, e.key)
	}
	return fmt.Sprintf("%v; the transaction may be committed or may still commit: run 'nerova receipt wait %s', "+
		"with an archive in --node if the nodes have pruned its blocks", e.cause, e.id)
}

func (e *pendingTransactionError) Unwrap() error { return e.cause }

// newUsageError reports an invalid flag or argument.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, cause: fmt.Errorf(format, arguments...)}
}

// assignExitCodes makes RunE of command and its subcommands return *exitError.
// Any other error then comes from cobra's validation of the command line.
func assignExitCodes(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		assignExitCodes(subcommand)
	}
	if !command.Runnable() {
		// Without RunE, cobra answers an unknown subcommand with exit code 0.
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := run(command, arguments); err != nil {
				return &exitError{code: selectExitCode(err), cause: err}
			}
			return nil
		}
	}
}

func selectExitCode(err error) int {
	if explicit, found := errors.AsType[*exitError](err); found {
		return explicit.code
	}
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	_, isPending := errors.AsType[*pendingTransactionError](err)
	switch {
	case errors.Is(err, context.Canceled):
		return exitInterrupted
	case isPending || errors.Is(err, context.DeadlineExceeded):
		return exitNoAnswer
	case !isRefusal:
		return exitFailure
	case refusal.Code == protocol.RefusalUnavailable || refusal.Code == protocol.RefusalUnknown:
		return exitNoAnswer
	default:
		return exitRefused
	}
}
