package main

import (
	"encoding/gob"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBackupDeletesItsFilesWhenItsTerminalCloses(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("runs under nohup")
	}
	t.Chdir(t.TempDir())
	listener, err := net.Listen("unix", "admin.sock")
	require.NoError(t, err)
	sendHeaderAndHangUp := func(w http.ResponseWriter, request *http.Request) {
		_, err := io.ReadAll(request.Body) // The server notices a closed connection only afterwards.
		assert.NoError(t, err)
		assert.NoError(t, gob.NewEncoder(w).Encode(struct{ StateHeight uint64 }{1}))
		assert.NoError(t, http.NewResponseController(w).Flush())
		assert.EventuallyWithT(t, func(t *assert.CollectT) { assert.DirExists(t, "backup/data/state") }, time.Minute, time.Millisecond)
		for range 2 {
			assert.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		}
		<-request.Context().Done()
	}
	node := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(sendHeaderAndHangUp), ReadHeaderTimeout: time.Minute}}
	node.Start()
	defer node.Close()

	require.Equal(t, exitInterrupted, runCommandLine(t.Context(), []string{"backup", "--home", ".", "backup"}, io.Discard, t.Output()))
	require.NoDirExists(t, "backup")
}
