package daemon

import (
	"context"
	"errors"
	"net/http"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/protocol"
)

const repairPath = "/repair"

func registerMaintenance(mux *http.ServeMux, running *node.Node) {
	mux.HandleFunc("POST "+repairPath, func(w http.ResponseWriter, _ *http.Request) {
		if isNeededForQuorum(running.GetStatus(), running.GetSystem().NextValidators) {
			http.Error(w, "nothing was changed: this validator is voting, and the network has no quorum without it; "+
				"to halt the network for the repair, stop the node first", http.StatusConflict)
			return
		}
		// The repair closes this server, so the complete response goes first.
		w.Header().Set("Content-Length", "0")
		_ = http.NewResponseController(w).Flush()
		running.RequestRepair()
	})
}

func isNeededForQuorum(status nodeinfo.Status, validators *protocol.ValidatorSet) bool {
	isVoting := status.Mode == nodeinfo.ModeVoting && status.IsCurrent
	status.Mode = nodeinfo.ModeDraining
	return isVoting && !nodeinfo.BuildTopology(validators.Validators(), status).ComputeQuorumStatus().HasQuorum()
}

// RequestRepair starts a repair of the node in home, now if it runs and otherwise at its next start.
func RequestRepair(ctx context.Context, home string) (isRunning bool, err error) {
	if _, err := CallAdministration(ctx, home, repairPath, nil); !errors.Is(err, ErrNotRunning) {
		return true, err
	}
	return false, datadir.RequestRepair(home)
}
