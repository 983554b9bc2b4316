package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/node/daemon"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func newPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make a standby the node that votes",
		Long: "Run it on the standby. It waits up to 30 s until the standby has caught up, holds any locked block and reaches the\n" +
			"validators, and switches between two heights. The other node becomes the standby, and keeps serving its clients.",
		Args: cobra.NoArgs,
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		promotion, err := daemon.Promote(command.Context(), *home)
		if err != nil {
			return err
		}
		return printResult(command, promotion, func(w io.Writer) {
			outcome := "is now"
			if promotion.WasActive {
				outcome = "was already"
			}
			fmt.Fprintf(w, "This node %s the active node: %s at height %d, on release %d.\n", outcome, promotion.Mode, promotion.Height, promotion.Release)
		})
	}
	return command
}

// writePair prints nothing for a node with an embedded signer.
func writePair(w io.Writer, pair *nerovav1.Pair) {
	if pair == nil {
		return
	}
	role := "standby"
	if pair.GetIsActive() {
		role = "active node"
	}
	fmt.Fprintf(w, "Role:\t%s\n", role)
	switch state := pair.GetPartnerState(); {
	case state == string(nodeinfo.PartnerNone):
	case pair.GetPartnerName() == "":
		fmt.Fprintf(w, "Partner:\t%s\n", state)
	default:
		fmt.Fprintf(w, "Partner:\t%s is %s, on release %d at height %d\n", pair.GetPartnerName(), state, pair.GetPartnerRelease(), pair.GetPartnerHeight())
	}
}
