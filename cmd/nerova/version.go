package main

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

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
			}{release.Number, readBuildCommit(), runtime.Version(), release.NewRegistry().Supported(), min(release.Number, release.LastFrozenVersion)}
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

// readBuildCommit returns "unknown" for a binary that was built without .git.
func readBuildCommit() string {
	commit, suffix := "unknown", ""
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				suffix = "+modified"
			}
		}
	}
	return commit + suffix
}
