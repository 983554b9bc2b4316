package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/datadir"
)

func newMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move",
		Short: "Move an intact home to another disk or machine without a fence",
		Long: "A validator treats a copy of its home as a restored backup, and waits for a fence.\n" +
			"To avoid that, stop the node, copy the home with any tool, and run 'move prepare' on the\n" +
			"copy, 'move begin' on the original and 'move finish' on the copy.",
	}
	command.AddCommand(newMovePrepareCommand(), newMoveBeginCommand(), newMoveFinishCommand())
	return command
}

func newMovePrepareCommand() *cobra.Command {
	command := &cobra.Command{Use: "prepare", Short: "Print the destination ID of a copied home", Args: cobra.NoArgs}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		destinationID, err := datadir.PrepareMove(*home)
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"destination_id": destinationID}, func(w io.Writer) { fmt.Fprintln(w, destinationID) })
	}
	return command
}

func newMoveBeginCommand() *cobra.Command {
	command := &cobra.Command{Use: "begin DESTINATION_ID", Short: "Retire the home of a stopped node and print the move code of one copy", Args: cobra.ExactArgs(1)}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		code, err := datadir.BeginMove(*home, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"move_code": code}, func(w io.Writer) { fmt.Fprintln(w, code) })
	}
	return command
}

func newMoveFinishCommand() *cobra.Command {
	command := &cobra.Command{Use: "finish MOVE_CODE", Short: "Make the copy of a retired home the one that signs", Args: cobra.ExactArgs(1)}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := datadir.FinishMove(*home, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"public_key": key, "is_moved": true}, func(w io.Writer) {
			fmt.Fprintf(w, "Node %s has moved to %s. Delete the previous home, and start the node.\n", key, *home)
		})
	}
	return command
}
