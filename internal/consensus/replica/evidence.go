package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// maxEvidencePerValidator bounds the stored pairs. One pair proves the fault.
const maxEvidencePerValidator = 4

func (r *Replica) loadEvidence() (err error) {
	r.evidence, err = vfs.ReadFile(r.config.FS, config.EvidencePath(r.config.Home))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *Replica) saveEvidence(evidence protocol.Evidence) {
	if bytes.Count(r.evidence, []byte(evidence.PublicKey.String())) >= maxEvidencePerValidator {
		return
	}
	r.logger.Error("a validator signed conflicting votes", "validator", evidence.PublicKey,
		"height", evidence.First.Height, "round", evidence.First.Round, "type", evidence.First.Type)
	line, err := json.Marshal(evidence)
	if err == nil {
		r.evidence = append(append(r.evidence, line...), '\n')
		err = vfs.WriteFileAtomically(r.config.FS, config.EvidencePath(r.config.Home), r.evidence)
	}
	if err != nil {
		r.logger.Error("cannot save evidence", "error", err)
	}
}
