package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/privilege"
)

const defaultTokenLifetime = 365 * 24 * time.Hour

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Create, limit, revoke and list the tokens of API clients",
		Long:  "Create, limit, revoke and list the tokens of API clients. A running node applies a change within a second.",
	}
	create := &cobra.Command{
		Short: "Create a token for a client; the node stores only its hash",
		Long: "Create a token for a client; the node stores only its hash. Every scope shows the node's status.\n\n" +
			"  submit   send transactions, and all that read permits\n" +
			"  read     read balances, receipts, statements and blocks\n" +
			"  monitor  read the metrics",
		Example: "  nerova token create --output bank.token bank\n  nerova token create --scope monitor prometheus",
	}
	addTokenCommands(command, create, addLimitFlags(create), setTokenAction)
	command.AddCommand(newTokenLimitCommand())
	return command
}

// setTokenActionFunc makes command call run with the path of a tokens file.
type setTokenActionFunc func(command *cobra.Command, run func(path string, arguments []string) error)

// addTokenCommands completes create, and adds it, 'revoke' and 'list' to parent. limit is nil for a server without rate limits.
func addTokenCommands(parent, create *cobra.Command, limit *limitFlags, setAction setTokenActionFunc) {
	revoke := &cobra.Command{Use: "revoke CLIENT|ID", Short: "Revoke every token of a client, or one token", Args: cobra.ExactArgs(1)}
	setAction(revoke, func(path string, arguments []string) error {
		count, err := credentials.RevokeTokens(path, arguments[0])
		if err != nil {
			return err
		}
		return printResult(revoke, map[string]int{"revoked_count": count}, func(w io.Writer) { fmt.Fprintf(w, "Revoked tokens:\t%d\n", count) })
	})

	list := &cobra.Command{Use: "list", Short: "Print each token's client, ID and permissions", Args: cobra.NoArgs}
	setAction(list, func(path string, _ []string) error { return listTokens(list, path, limit != nil) })

	completeTokenCreateCommand(create, limit, setAction)
	parent.AddCommand(create, revoke, list)
}

// setTokenAction makes command call run with the path of the home's tokens file.
func setTokenAction(command *cobra.Command, run func(path string, arguments []string) error) {
	home := addHomeFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		settings, err := config.Load(*home)
		if err != nil {
			return err
		}
		if settings.API.TokensFile == "" {
			return fmt.Errorf("%s does not set api.tokens_file, so the node admits every local client", config.FilePath(*home))
		}
		return setup.EditHome(*home, func() error { return run(settings.API.TokensFile, arguments) })
	}
}

func completeTokenCreateCommand(command *cobra.Command, limit *limitFlags, setAction setTokenActionFunc) {
	command.Use, command.Args = "create CLIENT", cobra.ExactArgs(1)
	flags := command.Flags()
	outputPath := flags.String("output", "", "write the token to this new `file`, of mode 0600, instead of printing it")
	scopeNames := flags.StringSlice("scope", []string{"submit"}, "permitted `scopes`: submit, read or monitor")
	lifetime := flags.Duration("expires-in", defaultTokenLifetime, "lifetime of the token; with 0 it never expires")
	accounts := flags.StringSlice("account", nil, "limit the token to these `addresses`, and hide every other account from it")
	setAction(command, func(path string, arguments []string) error {
		scopes, err := credentials.ParseScopes(strings.Join(*scopeNames, ","))
		grant := credentials.Grant{Client: arguments[0], Scopes: scopes}
		switch {
		case err != nil:
			return newUsageError("--scope: %w", err)
		case *lifetime < 0:
			return newUsageError("--expires-in is %s, expected 0 or more", *lifetime)
		case *lifetime > 0:
			grant.Expiry = time.Now().Add(*lifetime).Add(time.Second - 1).Truncate(time.Second).UTC()
		}
		if flags.Changed("account") {
			if grant.Accounts, err = credentials.ParseAccountLimit(*accounts); err != nil {
				return newUsageError("--account: %w", err)
			}
		}
		return createToken(command, grant, *outputPath, func(token string) error {
			if err := credentials.RegisterGrant(path, token, grant); err != nil || limit == nil || !limit.isChanged() {
				return err
			}
			_, err := credentials.UpdateClientLimit(path, grant.Client, limit.applyChanges)
			return err
		})
	})
}

func createToken(command *cobra.Command, grant credentials.Grant, outputPath string, register func(token string) error) error {
	token := credentials.GenerateToken()
	result := struct {
		credentials.Grant
		Token     string `json:"token,omitempty"`
		TokenFile string `json:"token_file,omitempty"`
	}{Grant: grant, TokenFile: outputPath}
	if outputPath == "" {
		if err := register(token); err != nil {
			return err
		}
		result.Token = token
		return printResult(command, result, func(w io.Writer) { fmt.Fprintln(w, token) })
	}
	if err := privilege.RunAsCaller(func() error { return credentials.SaveToken(outputPath, token) }); err != nil {
		return err
	}
	if err := register(token); err != nil {
		return errors.Join(err, privilege.RunAsCaller(func() error { return os.Remove(outputPath) }))
	}
	return printResult(command, result, func(w io.Writer) {
		fmt.Fprintf(w, "Token file:\t%s\nScopes:\t%s\nExpiry:\t%s\n", outputPath, grant.Scopes, formatTokenExpiry(grant))
	})
}

func formatTokenExpiry(grant credentials.Grant) string {
	switch {
	case grant.Expiry.IsZero():
		return "never"
	case grant.IsExpired(time.Now()):
		return grant.Expiry.Format(time.RFC3339) + " (expired)"
	default:
		return grant.Expiry.Format(time.RFC3339)
	}
}

func listTokens(command *cobra.Command, path string, hasLimits bool) error {
	entries, err := credentials.ListTokens(path)
	if entries == nil {
		return err
	}
	return errors.Join(err, printResult(command, entries, func(w io.Writer) {
		writeRow := func(cells ...string) {
			if !hasLimits {
				cells = cells[:len(cells)-2]
			}
			fmt.Fprintln(w, strings.Join(cells, "\t"))
		}
		writeRow("CLIENT", "ID", "SCOPES", "EXPIRY", "ACCOUNTS", "RATE", "FAILURE RATE")
		for _, entry := range entries {
			writeRow(entry.Client, entry.ID, entry.Scopes.String(), formatTokenExpiry(entry.Grant),
				cmp.Or(entry.Accounts.String(), "all"), formatRate(entry.Limit.Rate), formatRate(entry.Limit.FailureRate))
		}
	}))
}
