package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/setup"
)

func init() { registerCommand(newTokenCommand) }

func newTokenCommand() *cobra.Command {
	create := &cobra.Command{Use: "create CLIENT", Short: "Create a token for a client; the node stores only its hash", Args: cobra.ExactArgs(1)}
	outputPath := create.Flags().String("output", "", "write the token to this new `file`, of mode 0600, instead of printing it")
	setTokenAction(create, func(path string, arguments []string) error {
		return createToken(create, path, arguments[0], *outputPath)
	})

	revoke := &cobra.Command{Use: "revoke CLIENT|ID", Short: "Revoke every token of a client, or one token", Args: cobra.ExactArgs(1)}
	setTokenAction(revoke, func(path string, arguments []string) error {
		count, err := credentials.RevokeTokens(path, arguments[0])
		if err != nil {
			return err
		}
		return printResult(revoke, map[string]int{"revoked_count": count}, func(w io.Writer) { fmt.Fprintf(w, "Revoked tokens:\t%d\n", count) })
	})

	list := &cobra.Command{Use: "list", Short: "Print the client and the ID of each token", Args: cobra.NoArgs}
	setTokenAction(list, func(path string, _ []string) error { return listTokens(list, path) })

	command := &cobra.Command{
		Use:   "token",
		Short: "Create, revoke and list the tokens of API clients",
		Long:  "Create, revoke and list the tokens of API clients. A running node applies a change within a second.",
	}
	command.AddCommand(create, revoke, list)
	return command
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

func createToken(command *cobra.Command, path, clientName, outputPath string) error {
	if outputPath != "" {
		if err := credentials.CreateTokenFile(path, clientName, outputPath); err != nil {
			return err
		}
		return printResult(command, map[string]string{"token_file": outputPath}, func(w io.Writer) { fmt.Fprintf(w, "Token file:\t%s\n", outputPath) })
	}
	token, err := credentials.AddToken(path, clientName)
	if err != nil {
		return err
	}
	return printResult(command, map[string]string{"token": token}, func(w io.Writer) { fmt.Fprintln(w, token) })
}

func listTokens(command *cobra.Command, path string) error {
	entries, err := credentials.ListTokens(path)
	if entries == nil {
		return err
	}
	return errors.Join(err, printResult(command, entries, func(w io.Writer) {
		fmt.Fprintln(w, "CLIENT\tID")
		for _, entry := range entries {
			fmt.Fprintf(w, "%s\t%s\n", entry.Client, entry.ID)
		}
	}))
}
