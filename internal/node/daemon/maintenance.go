package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strconv"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/operations/datadir"
)

const (
	backupPath        = "/backup"
	repairPath        = "/repair"
	directoryArgument = "directory"
)

func registerMaintenance(mux *http.ServeMux, running *node.Node) {
	mux.HandleFunc("POST "+backupPath, func(w http.ResponseWriter, request *http.Request) {
		directory := request.FormValue(directoryArgument)
		if !filepath.IsAbs(directory) {
			http.Error(w, fmt.Sprintf("directory is %q, expected an absolute path", directory), http.StatusBadRequest)
		} else if height, err := running.WriteBackup(request.Context(), directory); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			fmt.Fprint(w, height)
		}
	})
	mux.HandleFunc("POST "+repairPath, func(w http.ResponseWriter, _ *http.Request) {
		// The repair closes this server, so the complete response goes first.
		w.Header().Set("Content-Length", "0")
		_ = http.NewResponseController(w).Flush()
		running.RequestRepair()
	})
}

// RequestBackup has the node that runs in home write a backup to directory, and
// returns the height of its state.
func RequestBackup(ctx context.Context, home, directory string) (uint64, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return 0, err
	}
	body, err := CallAdministration(ctx, home, backupPath, url.Values{directoryArgument: {directory}})
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(body), 10, 64)
}

// RequestRepair starts a repair of the node in home, now if it runs and otherwise at its next start.
func RequestRepair(ctx context.Context, home string) (isRunning bool, err error) {
	if _, err := CallAdministration(ctx, home, repairPath, nil); !errors.Is(err, ErrNotRunning) {
		return true, err
	}
	return false, datadir.RequestRepair(home)
}
