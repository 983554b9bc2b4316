package daemon

import (
	"context"
	"encoding/json"
	"net/http"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/history"
)

// Other releases call this path, so its encoding, a JSON array of strings, never changes.
const storageWarningsPath = "/storage/warnings"

func registerStorageWarnings(mux *http.ServeMux, running service) {
	mux.HandleFunc("POST "+storageWarningsPath, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(running.GetStatus().Storage.ListWarnings()) // The caller detects a truncated response.
	})
}

// FetchStorageWarnings returns the warnings about disk space and archives of the node that runs in home.
func FetchStorageWarnings(ctx context.Context, home string) (warnings []string, err error) {
	body, err := CallAdministration(ctx, home, storageWarningsPath, nil)
	if err == nil {
		err = json.Unmarshal(body, &warnings)
	}
	return warnings, err
}

// CheckSpace returns an error if this release would pause payments on the volumes of home.
func CheckSpace(home string) error {
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{ReadOnly: true, ForRepair: true})
	if err != nil {
		return err
	}
	defer log.Close()
	volumes, err := node.ListVolumes(home)
	if err != nil {
		return err
	}
	return history.CheckSpace(log, volumes)
}
