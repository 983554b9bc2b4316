package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/protocol"
)

const (
	acceptRiskFlag = "accept-double-signing-risk"
	abandonFlag    = "abandon-blocks-after"
	nodeHeightFlag = "node-height"
	fenceWarning   = `WARNING: this validator may have signed votes that its disk no longer records.
After an override it can contradict them, so it counts as faulty. If faulty
validators hold a third of the power, two blocks can commit at one height.

Override only if the network has lost its quorum and starting other validators
cannot restore it, and on as little power as restores it. While blocks commit,
a fence ends by itself. See docs/runbooks/lost-quorum.md.`
)

func newFenceCommand() *cobra.Command {
	override := &cobra.Command{
		Use:   "override",
		Short: "Let a stopped, fenced validator sign again, at the risk of conflicting votes",
		Long:  "Let a stopped, fenced validator sign again.\n\n" + fenceWarning,
		Args:  cobra.NoArgs,
	}
	home := addHomeFlag(override)
	isRiskAccepted := override.Flags().Bool(acceptRiskFlag, false, "confirm the override; without it nothing changes")
	lastHeight := override.Flags().Uint64(abandonFlag, 0,
		"also sign the heights after this `height` again, whose committed blocks no node or backup holds; their payments are lost")
	nodeHeight := override.Flags().Uint64(nodeHeightFlag, 0, "for a signer's home: the `height` that this command prints for its node's home")
	override.MarkFlagsMutuallyExclusive(abandonFlag, nodeHeightFlag)
	override.RunE = func(command *cobra.Command, _ []string) error {
		if !*isRiskAccepted {
			return newUsageError("nothing was changed, because --%s is not set.\n\n%s", acceptRiskFlag, fenceWarning)
		}
		overrideFence := datadir.OverrideFence
		if command.Flags().Changed(abandonFlag) {
			overrideFence = func(home string) (protocol.PublicKey, error) { return datadir.AbandonBlocks(home, *lastHeight) }
		} else if isSigner := remotesigner.IsSignerHome(*home); isSigner != command.Flags().Changed(nodeHeightFlag) {
			return newUsageError("--%s is required for a signer's home, and only for that; run this command on the node's home first", nodeHeightFlag)
		} else if isSigner {
			overrideFence = func(home string) (protocol.PublicKey, error) { return datadir.OverrideSignerFence(home, *nodeHeight) }
		}
		key, err := overrideFence(*home)
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"public_key": key, "is_overridden": true}, func(w io.Writer) {
			fmt.Fprintf(w, "%s\n\nThe fence of validator %s is overridden. Start the node.\n", fenceWarning, key)
		})
	}
	command := &cobra.Command{Use: "fence", Short: "Manage the guard against double signing after a restore or a wipe"}
	command.AddCommand(override)
	return command
}
