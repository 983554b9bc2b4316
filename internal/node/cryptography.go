package node

import (
	"log/slog"

	"nerova.example/ledger/protocol/sha256batch"
	"nerova.example/ledger/protocol/zip215"
)

// logCryptography also runs the self-test of the vector arithmetic.
func logCryptography(logger *slog.Logger) {
	implementation, err := zip215.GetImplementation()
	if err != nil {
		logger.Error("the processor failed a self-test, so a slower library verifies signatures; replace this machine", "error", err)
	}
	logger.Info("selected the cryptography", "signatures", implementation, "vector_hashing", sha256batch.UsesVectors())
}
