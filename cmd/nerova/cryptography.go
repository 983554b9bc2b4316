package main

import (
	"cmp"
	"fmt"
	"os"

	"nerova.example/ledger/protocol/sha256batch"
	"nerova.example/ledger/protocol/zip215"
)

// cryptographyVariable is not a setting in the configuration file, so that it covers every
// command and does not prevent a rollback. "portable" and "library" take up to five times the
// CPU time, and serve only to exclude a suspected defect: see journal/vector-signatures.md.
const cryptographyVariable = "NEROVA_CRYPTOGRAPHY"

func selectCryptography() error {
	fastest := cmp.Or(zip215.Implementation(os.Getenv(cryptographyVariable)), zip215.Vector)
	if err := zip215.SelectImplementation(fastest); err != nil {
		return fmt.Errorf("%s: %w", cryptographyVariable, err)
	}
	if fastest == zip215.Portable || fastest == zip215.Library {
		sha256batch.DisableVectors()
	}
	return nil
}
