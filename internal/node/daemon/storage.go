package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

// FetchStorageWarnings returns the warnings about disk space and archives of the node that runs in
// home. For a release before 4, which knows no archives, it measures the block log itself.
func FetchStorageWarnings(ctx context.Context, home string) (warnings []string, err error) {
	if body, err := CallAdministration(ctx, home, storageWarningsPath, nil); err == nil {
		err = json.Unmarshal(body, &warnings)
		return warnings, err
	} else if !errors.Is(err, errNotServed) {
		return nil, err
	}
	log, err := openLogOfRunningNode(home)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	volume, err := vfs.GetVolume(config.BlocksDirectory(home))
	return []string{fmt.Sprintf("the volume has space for %.1f days of blocks, and pruning by default needs archives of two operators "+
		"(`nerova init --archive`); after the upgrade, `nerova status` lists them", history.EstimateDaysLeft(log, volume))}, err
}

func openLogOfRunningNode(home string) (*blocklog.Log, error) {
	return blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{ReadOnly: true, ForRepair: true})
}

// CheckSpace returns an error if this release would pause payments on the volumes of home.
func CheckSpace(home string) error {
	log, err := openLogOfRunningNode(home)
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
