package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func init() { registerCommand(newStatementCommand) }

// maxStatementLimit bounds the entries that one run holds in memory.
const maxStatementLimit = 100_000

type statementReport struct {
	Address        protocol.Address  `json:"address"`
	EarliestHeight uint64            `json:"earliest_height"`
	LatestHeight   uint64            `json:"latest_height"`
	Entries        []committedReport `json:"entries"`
	HasMore        bool              `json:"has_more"`
	// Next is the value of --from that continues the statement.
	Next string `json:"next"`
}

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement ADDRESS",
		Short: "List an account's transactions, oldest first, each with a verified receipt",
		Long: "List an account's transactions, oldest first, each with a verified receipt. It needs\n" +
			"a node with statements.enabled. That no entry is omitted is that node's claim.",
		Example: "  nerova statement nrv5c1e...\n  nerova statement nrv5c1e... --from 1207:16 --limit 1000 --json",
		Args:    cobra.ExactArgs(1),
	}
	var query client.StatementQuery
	from := command.Flags().String("from", "0", "first `position`, as HEIGHT or HEIGHT:INDEX; 0 is the earliest that the node has")
	command.Flags().Uint64Var(&query.ToHeight, "to-height", 0, "last `height` (default: the latest)")
	limit := command.Flags().Int("limit", 100, "maximum `count` of transactions")
	setClientAction(command, func(ledger *client.Client, arguments []string) (err error) {
		if query.Address, err = protocol.ParseAddress(arguments[0]); err != nil {
			return newUsageError("%w", err)
		} else if *limit < 1 || *limit > maxStatementLimit {
			return newUsageError("--limit is %d, expected 1 to %d", *limit, maxStatementLimit)
		} else if query.From, err = parsePosition(*from); err != nil {
			return err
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
	return client.Position{Height: height, Index: uint32(index)}, nil
}

func readStatement(command *cobra.Command, ledger *client.Client, query client.StatementQuery, limit int) (*statementReport, error) {
	assetList, err := ledger.GetAssets(command.Context())
	if err != nil {
		return nil, err
	}
	assets := map[protocol.AssetID]protocol.Asset{}
	for id, asset := range assetList {
		assets[protocol.AssetID(id)] = asset
	}
	report := &statementReport{Address: query.Address, Entries: []committedReport{}, HasMore: true}
	for report.HasMore && len(report.Entries) < limit {
		query.PageSize = uint32(limit - len(report.Entries))
		page, err := ledger.GetStatement(command.Context(), query)
		if err == nil {
			err = report.addPage(page, assets)
		}
		if err != nil {
			return nil, err
		}
		query.From = page.Next
	}
	return report, nil
}

func (r *statementReport) addPage(page *client.StatementPage, assets map[protocol.AssetID]protocol.Asset) error {
	r.EarliestHeight, r.LatestHeight = cmp.Or(r.EarliestHeight, page.EarliestHeight), page.LatestHeight
	r.HasMore, r.Next = page.HasMore, fmt.Sprintf("%d:%d", page.Next.Height, page.Next.Index)
	for _, entry := range page.Entries {
		for _, id := range entry.Payment.ListAssets() {
			// A failed transaction may name an undefined asset, and must not block the statement.
			if _, isDefined := assets[id]; !isDefined {
				assets[id] = protocol.Asset{Code: fmt.Sprintf("units of asset %d", id)}
			}
		}
		described, err := describePayment(entry.Payment, assets)
		if err != nil {
			return err
		}
		r.Entries = append(r.Entries, committedReport{describeOutcome(entry.Receipt), described})
	}
	return nil
}

func (r *statementReport) writeText(w io.Writer) {
	fmt.Fprintln(w, "TIME\tPOSITION\tOPERATION\tRESULT\tAMOUNT\tCOUNTERPARTY\tREFERENCE")
	for _, entry := range r.Entries {
		for _, leg := range entry.Legs {
			r.writeLine(w, entry, "-"+leg.Amount+" "+leg.Asset, leg.From, leg.To)
			r.writeLine(w, entry, "+"+leg.Amount+" "+leg.Asset, leg.To, leg.From)
		}
	}
	fmt.Fprintf(w, "\nThe node covers heights %d to %d.\n", r.EarliestHeight, r.LatestHeight)
	if r.HasMore {
		fmt.Fprintf(w, "More entries follow: --from %s\n", r.Next)
	}
}

// writeLine writes one side of a leg, if account is that of the statement.
func (r *statementReport) writeLine(w io.Writer, entry committedReport, amount string, account, counterparty *protocol.Address) {
	if account == nil || *account != r.Address {
		return
	}
	counterpartyText, reference := "-", ""
	if counterparty != nil {
		counterpartyText = counterparty.String()
	}
	if entry.Reference != "" {
		reference = strconv.Quote(entry.Reference)
	}
	fmt.Fprintf(w, "%s\t%d:%d\t%s\t%s\t%s\t%s\t%s\n",
		formatUnixMs(entry.TimeMs), entry.Height, entry.Index, entry.Kind, entry.ResultCode, amount, counterpartyText, reference)
}
