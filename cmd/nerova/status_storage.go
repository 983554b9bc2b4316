package main

import (
	"fmt"
	"io"

	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// archiveAdvice is printed where a network has no archives yet.
const archiveAdvice = "at least two operators must each run an archive (`nerova init --archive`); until then no node prunes old blocks"

// writeStorage prints nothing for a node of a release before 4.
func writeStorage(w io.Writer, storage *nerovav1.Storage) {
	if storage == nil {
		return
	}
	decoded := nodeinfo.Storage{
		Retention: nodeinfo.Retention(storage.GetRetention()), EarliestHeight: storage.GetEarliestHeight(),
		LogSize: int64(storage.GetBlockLogBytes()), AvailableSize: int64(storage.GetAvailableBytes()), DaysLeft: storage.GetDaysLeft(),
	}
	for _, message := range storage.GetArchives() {
		archive := nodeinfo.Archive{Operator: message.GetOperator(), EarliestHeight: message.GetEarliestHeight(), Height: message.GetHeight()}
		_ = archive.PublicKey.UnmarshalText([]byte(message.GetPublicKey())) // An invalid key is printed as zeros.
		decoded.Archives = append(decoded.Archives, archive)
	}
	for _, field := range decoded.ListFields() {
		fmt.Fprintf(w, "%s:\t%s\n", field.Name, field.Value)
	}
	writeWarnings(w, storage.GetWarnings())
}
