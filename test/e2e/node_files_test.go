package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/protocol"
)

func editConfig(tb testing.TB, home string, edit func(*config.Config)) {
	tb.Helper()
	settings, err := config.Load(home)
	require.NoError(tb, err)
	edit(settings)
	require.NoError(tb, settings.Save(home))
}

// openBlockLog opens the log of a running or stopped node for reading.
func openBlockLog(t *testing.T, home string) *blocklog.Log {
	t.Helper()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{ReadOnly: true})
	require.NoError(t, err)
	return log
}

func readStoredHeight(t *testing.T, home string) uint64 {
	t.Helper()
	log := openBlockLog(t, home)
	defer log.Close()
	return log.Height()
}

// logEntry holds the fields of a node's log that tests read.
type logEntry struct {
	Message string `json:"msg"`
	Height  uint64
	Error   string
}

// findLogEntries returns the entries of a validator's log whose message contains text.
func (n *testNetwork) findLogEntries(index int, text string) (entries []logEntry) {
	n.t.Helper()
	for line := range bytes.Lines(n.readLog(index)) {
		var entry logEntry
		if json.Unmarshal(line, &entry) == nil && strings.Contains(entry.Message, text) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (n *testNetwork) waitForLogEntries(index int, text string, minCount int) []logEntry {
	n.t.Helper()
	waitUntil(n.t, func() bool { return len(n.findLogEntries(index, text)) >= minCount })
	return n.findLogEntries(index, text)
}

func (n *testNetwork) readLog(index int) []byte {
	n.t.Helper()
	data, err := os.ReadFile(filepath.Join(n.getHome(index), devnet.LogFileName))
	require.NoError(n.t, err)
	return data
}

// readHeaders returns the headers and certificates that a validator stores, from height 1.
func (n *testNetwork) readHeaders(index int) []protocol.CertifiedHeader {
	n.t.Helper()
	log := openBlockLog(n.t, n.getHome(index))
	defer log.Close()
	var err error
	headers := make([]protocol.CertifiedHeader, log.Height())
	for position := range headers {
		headers[position], err = log.ReadHeader(uint64(position + 1))
		require.NoError(n.t, err)
	}
	return headers
}

func (n *testNetwork) countLogLines(index int, text string) int {
	contents, _ := os.ReadFile(filepath.Join(n.getHome(index), devnet.LogFileName)) // It is missing before the first start.
	return strings.Count(string(contents), text)
}

func (n *testNetwork) waitForLogLine(index int, text string) {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return n.countLogLines(index, text) > 0 }, waitTimeout, 2*time.Millisecond, text)
}
