package daemon

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"nerova.example/ledger/internal/node/api"
)

// reloadOnHangup reloads the server's credentials at each SIGHUP.
func reloadOnHangup(server *api.Server, logger *slog.Logger) (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			server.ReloadCredentials()
			logger.Info("read the API certificate and the tokens file again after SIGHUP")
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}
