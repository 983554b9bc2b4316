package daemon

import (
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/storage/statement"
)

// serveStatements starts the statement index if it is enabled and running has a
// block log. A failure does not keep the node from voting.
func serveStatements(options node.Options, running service, server *api.Server) (stop func()) {
	source, hasBlocks := running.(*node.Node)
	if !options.Config.Statements.IsEnabled || !hasBlocks {
		return func() {}
	}
	index, err := statement.Start(config.StatementsDirectory(options.Home), source, options.Logger)
	if err != nil {
		options.Logger.Error("statements are unavailable", "error", err)
		return func() {}
	}
	server.EnableStatements(index)
	return index.Close
}
