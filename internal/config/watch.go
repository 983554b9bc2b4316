package config

import (
	"bytes"
	"context"
	"os"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
)

const watchInterval = 500 * time.Millisecond

// Watch passes the result of Load to handle, once at first and again after each
// change of the file, until ctx ends. It waits for two equal reads, so that it
// does not report a file that an editor has only partly written.
func Watch(ctx context.Context, home string, handle func(*Config, error)) {
	var previous, reported []byte
	periodic.RunTask(ctx, watchInterval, func() {
		contents, err := os.ReadFile(FilePath(home))
		if err == nil && bytes.Equal(contents, previous) && !bytes.Equal(contents, reported) {
			reported = contents
			handle(Load(home))
		}
		previous = contents
	})
}
