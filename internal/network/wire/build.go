package wire

import (
	"regexp"

	"nerova.example/ledger/protocol/codec"
)

// buildPattern keeps a peer's claim from being anything but text in logs, terminals and labels.
var buildPattern = regexp.MustCompile(`^[0-9a-z+.-]{1,64}$`)

// Build follows the first Status of a session. It is a claim, and only for display.
type Build struct {
	// Commit identifies the source of the sender's binary.
	Commit string
}

// Kind implements Message.
func (Build) Kind() Kind { return KindBuild }

// EncodeTo implements Message.
func (m Build) EncodeTo(w *codec.Writer) { w.ShortBytes([]byte(m.Commit)) }

func readBuild(r *codec.Reader) Message {
	commit := string(r.ShortBytes())
	if !buildPattern.MatchString(commit) {
		r.Failf("build %q does not match %s", commit, buildPattern)
	}
	return Build{Commit: commit}
}
