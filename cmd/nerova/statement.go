package main

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const (
	// maxStatementLimit bounds the entries that one run holds in memory.
	maxStatementLimit = 100_000
	// heightProbeTimeout bounds the delay that an unreachable node adds to a statement.
	heightProbeTimeout = time.Second
)

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement ADDRESS",
		Short: "List an account's transactions, oldest first, each with a verified receipt",
		Long: "List an account's transactions, oldest first, each with a verified receipt. It needs\n" +
			"a node with statements.enabled that holds the requested heights, and fails if no\n" +
			"listed node does. That no entry is omitted is that node's claim: 'nerova reconcile' checks it.",
		Example: "  nerova statement nrv5c1e...\n  nerova statement nrv5c1e... --from 1207:16 --limit 1000 --json",
		Args:    cobra.ExactArgs(1),
	}
	var query client.StatementQuery
	from := command.Flags().String("from", "1", "first `position`, as HEIGHT or HEIGHT:INDEX")
	command.Flags().Uint64Var(&query.ToHeight, "to-height", 0, "last `height` (default: the latest)")
	command.Flags().StringVar(&query.Reference, "reference", "", "list only the transactions whose reference is exactly this `text`")
	command.Flags().StringVar(&query.PaymentID, paymentIDFlag, "", "list only the transactions with this payment `ID`; needs protocol version 6")
	limit := command.Flags().Int("limit", 100, "maximum `count` of transactions")
	var network *networkFlags
	network = setClientAction(command, func(ledger *client.Client, arguments []string) (err error) {
		if query.Address, err = protocol.ParseAddress(arguments[0]); err != nil {
			return newUsageError("%w", err)
		} else if *limit < 1 || *limit > maxStatementLimit {
			return newUsageError("--limit is %d, expected 1 to %d", *limit, maxStatementLimit)
		} else if query.From, err = parsePosition(*from); err != nil {
			return err
		}
		if query.ToHeight == 0 && len(network.nodes) > 1 {
			verifyLatestHeight(command.Context(), ledger, query.Address, len(network.nodes))
		}
		report, err := readStatement(command, ledger, query, *limit)
		if err != nil {
			return err
		}
		return printResult(command, report, report.writeText)
	})
	return command
}

func parsePosition(text string) (client.Position, error) {
	heightText, indexText, _ := strings.Cut(text, ":")
	height, heightError := strconv.ParseUint(heightText, 10, 64)
	index, indexError := strconv.ParseUint(cmp.Or(indexText, "0"), 10, 32)
	if heightError != nil || indexError != nil {
		return client.Position{}, newUsageError("--from is %q, expected HEIGHT or HEIGHT:INDEX", text)
	}
	return cmp.Or(client.Position{Height: height, Index: uint32(index)}, client.Position{Height: 1}), nil
}

// verifyLatestHeight raises the client's verified height to that of each node that
// answers, so the statement includes a receipt that any of them has just returned.
func verifyLatestHeight(ctx context.Context, ledger *client.Client, address protocol.Address, nodeCount int) {
	ctx, cancel := context.WithTimeout(ctx, heightProbeTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index := range nodeCount {
		group.Go(func() { _, _ = ledger.GetBalance(ctx, address, 0, client.WithOnlyEndpoint(index)) })
	}
	group.Wait()
}

func readStatement(command *cobra.Command, ledger *client.Client, query client.StatementQuery, limit int) (*statementReport, error) {
	assets, err := fetchAssetsByID(command.Context(), ledger)
	if err != nil {
		return nil, err
	}
	report := &statementReport{Address: query.Address, From: formatPosition(query.From), Entries: []statementEntryReport{}, HasMore: true}
	for report.HasMore && len(report.Entries) < limit {
		query.PageSize = uint32(limit - len(report.Entries))
		page, err := ledger.GetStatement(command.Context(), query)
		if err != nil {
			return nil, err
		}
		report.addPage(page, assets)
		query.From = page.Next
	}
	return report, nil
}
