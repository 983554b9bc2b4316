package daemon

import (
	"context"
	"errors"
	"net/http"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/operations/datadir"
)

const repairPath = "/repair"

func registerMaintenance(mux *http.ServeMux, running *node.Node) {
	mux.HandleFunc("POST "+repairPath, func(w http.ResponseWriter, _ *http.Request) {
		// The repair closes this server, so the complete response goes first.
		w.Header().Set("Content-Length", "0")
		_ = http.NewResponseController(w).Flush()
		running.RequestRepair()
	})
}

// RequestRepair starts a repair of the node in home, now if it runs and otherwise at its next start.
func RequestRepair(ctx context.Context, home string) (isRunning bool, err error) {
	if _, err := CallAdministration(ctx, home, repairPath, nil); !errors.Is(err, ErrNotRunning) {
		return true, err
	}
	return false, datadir.RequestRepair(home)
}
