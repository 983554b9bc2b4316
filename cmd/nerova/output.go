package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const jsonFlag = "json"

// isJSONOutput reports whether --json is set.
func isJSONOutput(command *cobra.Command) bool {
	isSet, err := command.Root().PersistentFlags().GetBool(jsonFlag)
	return err == nil && isSet
}

// printResult writes value to standard output if --json is set, and otherwise
// the text that writeText produces. In the text, tabs separate aligned columns
// and terminal control characters are escaped.
func printResult(command *cobra.Command, value any, writeText func(w io.Writer)) error {
	if isJSONOutput(command) {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	return writeTable(command.OutOrStdout(), writeText)
}

// printNotice writes progress to standard error, unless --json is set.
func printNotice(command *cobra.Command, message string) {
	if !isJSONOutput(command) {
		fmt.Fprintln(command.ErrOrStderr(), escapeControlCharacters(message))
	}
}

// printWarning reports a failure that does not change the exit code.
func printWarning(command *cobra.Command, message string) {
	if printNotice(command, "nerova: warning: "+message); isJSONOutput(command) {
		_ = json.NewEncoder(command.ErrOrStderr()).Encode(map[string]string{"warning": message}) // There is no other channel.
	}
}

func writeTable(output io.Writer, writeText func(w io.Writer)) error {
	var text strings.Builder
	writeText(&text)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := io.WriteString(table, escapeControlCharacters(text.String()))
	return errors.Join(err, table.Flush())
}

// reportError writes err to standard error and returns its exit code.
func reportError(command *cobra.Command, err error) int {
	report := struct {
		Error         string                  `json:"error"`
		RefusalCode   protocol.RefusalCode    `json:"code,omitempty"`
		TransactionID protocol.TransactionID  `json:"transaction_id,omitzero"`
		Key           protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
		ExitCode      int                     `json:"exit_code"`
	}{Error: escapeControlCharacters(err.Error()), ExitCode: exitUsage}
	if explicit, found := errors.AsType[*exitError](err); found {
		report.ExitCode = explicit.code
	}
	report.RefusalCode = client.GetRefusalCode(err)
	if pending, found := errors.AsType[*pendingTransactionError](err); found {
		report.TransactionID, report.Key = pending.id, pending.key
	}
	stderr := command.ErrOrStderr()
	if isJSONOutput(command) {
		_ = json.NewEncoder(stderr).Encode(report) // There is no other channel for this error.
		return report.ExitCode
	}
	fmt.Fprintf(stderr, "nerova: %s\n", report.Error)
	if report.ExitCode == exitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return report.ExitCode
}

// escapeControlCharacters replaces every non-graphic character but newline and
// tab with its Go escape sequence, so that input cannot control a terminal.
func escapeControlCharacters(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) || character == '\n' || character == '\t' {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func writeWarnings(w io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintf(w, "Warning:\t%s\n", warning)
	}
}

func formatUnixMs(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}
