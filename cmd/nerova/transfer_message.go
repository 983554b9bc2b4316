package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const (
	accountsFlag      = "accounts"
	accountsFlagUsage = "CSV `file` with the columns identifier and address, which maps the IBANs and BICs of ISO 20022 messages"
	maxListedFailures = 20
)

// messageFileFlags are the arguments of 'transfer' for a pain.001.
type messageFileFlags struct {
	accountsPath, reportPath string
}

func addMessageFileFlags(command *cobra.Command) *messageFileFlags {
	f, flags := &messageFileFlags{}, command.Flags()
	flags.StringVar(&f.accountsPath, accountsFlag, "", accountsFlagUsage)
	flags.StringVar(&f.reportPath, "report", "", "`file` for the pain.002 (default: beside the pain.001)")
	return f
}

func hasXMLExtension(path string) bool { return strings.EqualFold(filepath.Ext(path), ".xml") }

// payMessage pays the pain.001 at path. It stores nothing but the report, because the ledger decides every outcome.
func (f *messageFileFlags) payMessage(command *cobra.Command, ledger *client.Client, keyFiles []string, path string, isDryRun bool) error {
	signers, err := loadDebtors(command, ledger, keyFiles)
	if err != nil {
		return err
	}
	summary := messageSummary{}
	if !isDryRun {
		if summary.ReportPath, err = f.selectReportPath(path); err != nil {
			return err
		}
	}
	message, err := f.readInitiation(path)
	if message == nil {
		return err
	}
	// The first report replaces that of an earlier run, whose rejections this run may turn into payments.
	if err = errors.Join(err, summary.writeReport(message)); err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	service := gateway.NewService(gateway.Config{Ledger: ledger, Accounts: signers, Logger: slog.New(slog.DiscardHandler)})
	defer service.Close()
	err = service.ExecuteMessage(command.Context(), message, gateway.MessageOptions{IsDryRun: isDryRun, ReportProgress: func(doneCount, totalCount int) {
		printNotice(command, fmt.Sprintf("%d of %d transactions processed", doneCount, totalCount))
	}})
	if err != nil && gateway.ConvertError(err).Code == gateway.CodeUnavailable {
		return &exitError{code: exitNoAnswer, cause: fmt.Errorf("nothing was sent: %w", err)}
	} else if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	summary.addTransactions(message.Transactions)
	reportError := summary.writeReport(message)
	if err := printResult(command, summary, summary.writeText); err != nil {
		printWarning(command, "the summary was not printed: "+err.Error()) // The exit code must report the payments.
	}
	return errors.Join(summary.explainFailures(command), reportError)
}

// loadDebtors returns the signers of each account that may pay: with --from, all keys sign for that account, and otherwise each for its own.
func loadDebtors(command *cobra.Command, ledger *client.Client, keyFiles []string) (map[protocol.Address][]protocol.Signer, error) {
	if command.Flags().Changed(fromFlag) || len(keyFiles) == 0 {
		account, signers, err := loadSender(command, ledger, keyFiles)
		return map[protocol.Address][]protocol.Signer{account: signers}, err
	}
	signers, err := loadSigners(command.Context(), keyFiles)
	debtors := map[protocol.Address][]protocol.Signer{}
	for _, signer := range signers {
		debtors[signer.PublicKey().Address()] = []protocol.Signer{signer}
	}
	return debtors, err
}

// selectReportPath refuses to replace any file but an earlier report.
func (f *messageFileFlags) selectReportPath(messagePath string) (string, error) {
	if hasXMLExtension(messagePath) {
		messagePath = strings.TrimSuffix(messagePath, filepath.Ext(messagePath))
	}
	path := cmp.Or(f.reportPath, messagePath+".pain.002.xml")
	if info, err := os.Stat(path); err == nil && info.Size() == 0 && info.Mode().IsRegular() || errors.Is(err, os.ErrNotExist) {
		return path, nil
	} else if err != nil || !info.Mode().IsRegular() {
		return "", newUsageError("the report %s must be a regular file: name another in --report", path)
	}
	earlier, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer earlier.Close()
	if !iso20022.IsCustomerReport(earlier) {
		return "", newUsageError("%s exists and is no pain.002: name another file in --report", path)
	}
	return path, nil
}

// readInitiation returns a message together with an error if the report must state that error.
func (f *messageFileFlags) readInitiation(path string) (*iso20022.Message, error) {
	accounts, err := iso20022.LoadAccounts(f.accountsPath)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", accountsFlag, err)
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	message, err := iso20022.ReadMessage(input, iso20022.Options{Accounts: accounts, Size: info.Size()})
	if _, isUnreadable := errors.AsType[*os.PathError](err); isUnreadable {
		return nil, err
	} else if message.Type != iso20022.TypeInitiation && message.Type != "" {
		return nil, fmt.Errorf("%s is a %s, expected a pain.001: 'nerova gateway' handles interbank messages", path, message.Type)
	} else if message.Type = iso20022.TypeInitiation; err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return message, err
}

type messageSummary struct {
	TransactionCount int `json:"transaction_count"`
	PaidCount        int `json:"paid_count"`
	NewlyPaidCount   int `json:"newly_paid_count"`
	// DueCount is 0 except in a dry run.
	DueCount      int `json:"due_count"`
	RejectedCount int `json:"rejected_count"`
	PendingCount  int `json:"pending_count"`
	// Totals has the sum of the paid and the due transactions in each currency.
	Totals map[string]string `json:"totals"`
	// Failures has the first transactions that are rejected or pending.
	Failures   []messageFailure `json:"failures,omitempty"`
	ReportPath string           `json:"report,omitempty"`

	hasConflict bool
}

type messageFailure struct {
	// Number counts the transactions of the message from 1.
	Number     int             `json:"number"`
	EndToEndID string          `json:"end_to_end_id"`
	Status     iso20022.Status `json:"status"`
	Code       string          `json:"code,omitempty"`
	Reason     string          `json:"reason"`
}

func (s *messageSummary) addTransactions(transactions []*iso20022.Transaction) {
	counts := iso20022.CountStatuses(transactions)
	s.TransactionCount, s.PaidCount, s.DueCount = len(transactions), counts[iso20022.StatusSettled], counts[iso20022.StatusAccepted]
	s.RejectedCount, s.PendingCount = counts[iso20022.StatusRejected], counts[iso20022.StatusPending]
	var accepted []*iso20022.Transaction
	for index, transaction := range transactions {
		outcome := transaction.Outcome
		if outcome.Status == iso20022.StatusSettled && outcome.Reason != iso20022.ReasonPaidEarlier {
			s.NewlyPaidCount++
		}
		if outcome.Status == iso20022.StatusSettled || outcome.Status == iso20022.StatusAccepted {
			accepted = append(accepted, transaction)
			continue
		}
		s.hasConflict = s.hasConflict || outcome.Reason.Code == iso20022.CodeDuplicate || outcome.Reason.Code == iso20022.CodeDuplicateMessage
		if len(s.Failures) < maxListedFailures {
			s.Failures = append(s.Failures, messageFailure{index + 1, transaction.EndToEndID, outcome.Status, outcome.Reason.Code, outcome.Reason.Text})
		}
	}
	s.Totals = iso20022.SumByCurrency(accepted)
}

func (s *messageSummary) writeReport(message *iso20022.Message) error {
	if s.ReportPath == "" {
		return nil
	}
	err := vfs.WriteOutputAtomically(vfs.OS, s.ReportPath, func(output io.Writer) error { return iso20022.WriteReport(output, message, time.Now()) })
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}

func (s *messageSummary) writeText(w io.Writer) {
	for _, failure := range s.Failures {
		fmt.Fprintf(w, "Transaction %d, %q: %s: %s\n", failure.Number, failure.EndToEndID, strings.TrimSpace(string(failure.Status)+" "+failure.Code), failure.Reason)
	}
	fmt.Fprintf(w, "Transactions:\t%d\nPaid:\t%d, of which %d in this run\n", s.TransactionCount, s.PaidCount, s.NewlyPaidCount)
	if s.ReportPath == "" {
		fmt.Fprintf(w, "Would be sent:\t%d\n", s.DueCount)
	}
	fmt.Fprintf(w, "Rejected:\t%d\nPending:\t%d\n", s.RejectedCount, s.PendingCount)
	for _, currency := range slices.Sorted(maps.Keys(s.Totals)) {
		fmt.Fprintf(w, "%s:\t%s\n", currency, s.Totals[currency])
	}
	if s.ReportPath != "" {
		fmt.Fprintf(w, "Report:\t%s\n", s.ReportPath)
	}
}

func (s *messageSummary) explainFailures(command *cobra.Command) error {
	pending, rejected := fmt.Errorf("%d transactions are pending: run the same command again; it pays none twice", s.PendingCount), fmt.Errorf("%d transactions are rejected", s.RejectedCount)
	switch {
	case s.PendingCount > 0 && command.Context().Err() != nil:
		return errors.Join(pending, command.Context().Err())
	case s.PendingCount > 0:
		return &exitError{code: exitNoAnswer, cause: pending}
	case s.hasConflict:
		return &exitError{code: exitConflict, cause: rejected}
	case s.RejectedCount > 0:
		return rejected
	default:
		return nil
	}
}
