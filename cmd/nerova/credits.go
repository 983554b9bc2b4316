package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func newCreditsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credits [ADDRESS...]",
		Short: "Follow the verified credits of any number of accounts, as JSON lines",
		Long: "Follow the verified credits of any number of accounts. Each line is a JSON object with a list\n" +
			"\"credits\", which may be empty, and \"next\", the value of --from that resumes after it.",
		Example: "  nerova credits nrv5c1e... --from 1207\n  nerova credits --accounts-file customers.txt --from 1207",
	}
	return setFollowAction(command, "credits", func(ledger *client.Client, query client.CreditQuery, printBatch printBatchFunc) error {
		for batch, err := range ledger.StreamCredits(command.Context(), query) {
			if err == nil {
				err = printBatch(batch.Credits, batch.Next)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

type printBatchFunc func(entries []client.StatementEntry, next client.Position) error

// setFollowAction makes command print the batches of follow as JSON lines, with their entries under listName.
func setFollowAction(command *cobra.Command, listName string, follow func(*client.Client, client.CreditQuery, printBatchFunc) error) *cobra.Command {
	var query client.CreditQuery
	flags := command.Flags()
	accountsPath := flags.String("accounts-file", "", "`file` with one address on each line")
	from := flags.String("from", "1", "first `position`, as HEIGHT or HEIGHT:INDEX")
	flags.Uint64Var(&query.ToHeight, "to-height", 0, "last `height` (default: follow the chain)")
	flags.BoolVar(&query.UsesIndex, "use-index", false, "read the accounts' statements instead of whole blocks; a node can then omit an entry")
	network := setClientAction(command, func(ledger *client.Client, arguments []string) (err error) {
		if query.From, err = parsePosition(*from); err != nil {
			return err
		} else if query.Accounts, err = loadAccounts(arguments, *accountsPath); err != nil {
			return newUsageError("%w", err)
		} else if len(query.Accounts) == 0 {
			return newUsageError("there is no account, expected ADDRESS or --accounts-file")
		}
		assets := map[protocol.AssetID]protocol.Asset{}
		return suggestIndex(follow(ledger, query, func(entries []client.StatementEntry, next client.Position) error {
			reports, err := describeEntries(command, ledger, entries, assets)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{listName: reports, "next": formatPosition(next)})
		}), query.UsesIndex)
	})
	network.isLongRunning = true
	return command
}

// suggestIndex explains a denial of whole blocks.
func suggestIndex(err error, usesIndex bool) error {
	if !usesIndex && connect.CodeOf(err) == connect.CodePermissionDenied {
		return fmt.Errorf("%w; a limited token needs --use-index", err)
	}
	return err
}

// addressFragmentPattern also matches a mistyped or truncated address, which must not be skipped as a heading.
var addressFragmentPattern = regexp.MustCompile(`(?i)nrv[[:xdigit:]]|[[:xdigit:]]{16}`)

func loadAccounts(arguments []string, path string) (map[protocol.Address]bool, error) {
	accounts := map[protocol.Address]bool{}
	if err := addAccounts(accounts, arguments); err != nil || path == "" {
		return accounts, err
	}
	text, err := readTextFile(path)
	if err != nil {
		return nil, err
	}
	// A spreadsheet may quote its cells, and end each row with empty ones.
	isSeparator := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`",;`, r) }
	isHeading := true
	for index, line := range strings.Split(text, "\n") {
		if isHeading = isHeading && !addressFragmentPattern.MatchString(line); isHeading {
			continue
		}
		if err := addAccounts(accounts, strings.FieldsFunc(line, isSeparator)); err != nil {
			return nil, fmt.Errorf("line %d of %s must hold only addresses: %w", index+1, path, err)
		}
	}
	if isHeading {
		return nil, fmt.Errorf("%s has no address", path)
	}
	return accounts, nil
}

func addAccounts(accounts map[protocol.Address]bool, texts []string) error {
	for _, text := range texts {
		address, err := protocol.ParseAddress(text)
		if err != nil {
			return err
		}
		accounts[address] = true
	}
	return nil
}

// describeEntries extends assets if an entry names one that it lacks.
func describeEntries(command *cobra.Command, ledger *client.Client, entries []client.StatementEntry, assets map[protocol.AssetID]protocol.Asset) ([]committedReport, error) {
	reports := []committedReport{}
	for _, entry := range entries {
		if entry.Payment.Legs = entry.MovedLegs; int(slices.Max(entry.Payment.ListAssets())) >= len(assets) {
			current, err := fetchAssetsByID(command.Context(), ledger, client.WithHaltTolerance())
			if err != nil {
				return nil, err
			}
			maps.Copy(assets, current)
		}
		reports = append(reports, committedReport{describeOutcome(entry.Receipt), describePayment(entry.Payment, assets)})
	}
	return reports, nil
}
