package daemon

import (
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/nodeinfo"
)

// recoveringService stands for a Synchronizer: it is not a Node.
type recoveringService struct{ service }

func (recoveringService) GetStatus() nodeinfo.Status {
	return nodeinfo.Status{Storage: &nodeinfo.Storage{}}
}

func TestRecoveringNodeServesStorageWarnings(t *testing.T) {
	home := t.TempDir()
	defer serveAdministration(node.Options{Home: home, Logger: slog.New(slog.DiscardHandler)}, recoveringService{}, http.NotFoundHandler())()
	require.Eventually(t, func() bool {
		_, err := CallAdministration(t.Context(), home, storageWarningsPath, nil)
		return !errors.Is(err, ErrNotRunning)
	}, time.Minute, time.Millisecond)

	_, err := FetchStorageWarnings(t.Context(), home)
	require.NoError(t, err)
}
