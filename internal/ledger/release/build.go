package release

import (
	"runtime/debug"
	"strings"
	"sync"
)

// shortCommitLength is the number of digits by which peers and the status name a build.
const shortCommitLength = 12

const unknownCommit = "unknown"

// GetCommit returns the commit of this binary, with "+modified" if its tree had changes. Without .git it is "unknown".
var GetCommit = sync.OnceValue(func() string {
	commit, suffix := unknownCommit, ""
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
})

// GetBuild is GetCommit with an abbreviated hash, or "" if it is unknown.
func GetBuild() string {
	if GetCommit() == unknownCommit {
		return ""
	}
	commit, _, _ := strings.Cut(GetCommit(), "+")
	return commit[:min(len(commit), shortCommitLength)] + strings.TrimPrefix(GetCommit(), commit)
}
