package daemon

import (
	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/setup"
)

// addRevocationMarkers lets a revocation during a later rollback apply to the tokens of release 4.
// It runs only at the start, because a reload could replace a file that an editor is still writing.
// A failure does not stop the node, whose home may be read-only.
func addRevocationMarkers(options node.Options) {
	path := options.Config.API.TokensFile
	if path == "" || !credentials.LacksRevocationMarkers(path) {
		return
	}
	if err := setup.EditHome(options.Home, func() error { return credentials.AddRevocationMarkers(path) }); err != nil {
		options.Logger.Warn("cannot add revocation markers to api.tokens_file, so releases 1 to 3 cannot revoke the tokens of release 4", "path", path, "error", err)
	}
}
