package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/protocol"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release, the commit and the rules digest of each protocol version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := struct {
				Release           int                      `json:"release"`
				Commit            string                   `json:"commit"`
				GoVersion         string                   `json:"go_version"`
				Versions          []protocol.VersionDigest `json:"protocol_versions"`
				LastFrozenVersion int                      `json:"last_frozen_version"`
			}{release.Number, release.GetCommit(), runtime.Version(), release.NewRegistry().Supported(), min(release.Number, release.LastFrozenVersion)}
			return printResult(command, result, func(w io.Writer) {
				fmt.Fprintf(w, "Release:\t%d\nCommit:\t%s\nGo:\t%s\n", result.Release, result.Commit, result.GoVersion)
				for _, version := range result.Versions {
					fmt.Fprintf(w, "Protocol version %d:\trules digest %s\n", version.Version, version.Digest)
				}
				if reason := release.ExplainUnfrozen(release.Number); reason != "" {
					fmt.Fprintf(w, "Note:\t%s\n", reason)
				}
			})
		},
	}
}
