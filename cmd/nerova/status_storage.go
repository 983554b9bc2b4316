package main

import (
	"fmt"
	"io"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// archiveAdvice is printed where a network has no archives yet.
const archiveAdvice = "at least two operators must each run an archive (`nerova init --archive`); until then no node prunes old blocks"

// writeStorage prints nothing for a node of a release before 4.
func writeStorage(w io.Writer, storage *nerovav1.Storage) {
	if storage == nil {
		return
	}
	const gigabyte = 1e9
	fmt.Fprintf(w, "Block log:\t%.3f GB from height %d; retention is %s\n",
		float64(storage.GetBlockLogBytes())/gigabyte, storage.GetEarliestHeight(), storage.GetRetention())
	fmt.Fprintf(w, "Disk space:\t%.3f GB available, for %.1f days without pruning\n", float64(storage.GetAvailableBytes())/gigabyte, storage.GetDaysLeft())
	for _, archive := range storage.GetArchives() {
		fmt.Fprintf(w, "Archive:\t%.16s of operator %s, heights %d to %d\n",
			archive.GetPublicKey(), archive.GetOperator(), archive.GetEarliestHeight(), archive.GetHeight())
	}
	writeWarnings(w, storage.GetWarnings())
}
