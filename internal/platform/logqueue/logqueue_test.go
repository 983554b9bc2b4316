package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestStalledReaderDoesNotBlockLogging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, stop := NewLogger(writer, slog.LevelInfo)
		logger.Info("entry")
		synctest.Wait()
		for range maxLineCount + 7 {
			logger.Info("entry")
		}
		stop()
		go func() {
			synctest.Wait()
			writer.CloseWithError(nil)
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, maxLineCount+1, bytes.Count(output, []byte(`"entry"`)))
		require.Equal(t, 1, bytes.Count(output, []byte(`"line_count":7}`)))
	})
}
