package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/operations/datadir"
)

const (
	backupStreamPath = "/backup/stream"
	// errorTrailer reports why the node ended a stream early.
	errorTrailer = "Nerova-Error"
	// backupWriteTimeout keeps a suspended command from holding up pruning.
	backupWriteTimeout = time.Minute
	backupWriteSize    = 1 << 20
)

func registerBackup(mux *http.ServeMux, running *node.Node) {
	mux.HandleFunc("POST "+backupStreamPath, func(w http.ResponseWriter, request *http.Request) {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(running.SendBackup(request.Context(), request.Body, writer)) }()
		w.Header().Set("Trailer", errorTrailer)
		var err error
		for err == nil {
			if err = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(backupWriteTimeout)); err == nil {
				_, err = io.CopyN(w, reader, backupWriteSize)
			}
		}
		if err != io.EOF { //nolint:errorlint // A wrapped io.EOF reports a truncated file.
			w.Header().Set(errorTrailer, err.Error())
		}
	})
}

// FetchBackup writes a backup of a running node, and returns the height of the node's
// state. The calling process writes the files, so the directory means what it
// means to the caller, and a write error cannot reach the node.
func FetchBackup(ctx context.Context, backup datadir.Backup) (uint64, error) {
	response := &http.Response{Body: http.NoBody}
	defer func() { _ = response.Body.Close() }()
	height, err := backup.Receive(ctx, func(request io.Reader) (io.Reader, error) {
		_ = response.Body.Close()
		next, err := postAdministration(ctx, backup.Home, backupStreamPath, nil, request) //nolint:bodyclose // The next call or the deferred one closes it.
		if err != nil {
			return nil, err
		}
		response = next
		return response.Body, nil
	})
	if cause := response.Trailer.Get(errorTrailer); err != nil && cause != "" {
		err = fmt.Errorf("%w; the node reports: %s", err, cause)
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w; the node stopped, or this command read nothing for %s", err, backupWriteTimeout)
	}
	return height, err
}
