package replica

import (
	"fmt"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

// downloadDelay is how long voting may take on a proposal in hand before the
// block is downloaded from a peer that has committed it.
const downloadDelay = time.Second

// download is a height's block from a peer. certificate is set once it is verified.
type download struct {
	block       *protocol.Block
	certificate *protocol.VerifiedCertificate
}

func (r *Replica) handleBlock(sender *peer, message wire.Block) {
	if r.downloader.AddBlock(r.environment.Now(), sender.Key(), message) {
		r.requestAdvance()
	}
}

// advanceDownloads requests the committed blocks that peers claim to have. A
// downloaded block becomes a candidate like any other, so catch-up executes and
// commits through the same code as consensus.
func (r *Replica) advanceDownloads() {
	h := r.current
	certificate := h.machine.CommitCertificate()
	hasDecidedBlock := certificate != nil && h.findCandidate(certificate.Ballot().BlockHash) != nil
	firstHeight := h.Height()
	if hasDecidedBlock || (len(h.proposals) > 0 && r.table.NetworkHeight() < h.Height() && !r.isDue(h.proposals[0].receivedAt+downloadDelay)) {
		firstHeight++
	}
	for _, request := range r.downloader.PlanRequests(r.environment.Now(), firstHeight) {
		r.environment.Send(wire.BlockRequest{Height: request.Height}, request.Peer)
	}
	switch {
	case h.isCommitting:
		decided := h.findCandidate(certificate.Ballot().BlockHash).executed
		r.verifyDownload(r.next, decided.System.Version)
	case hasDecidedBlock:
	case h.download.certificate != nil && h.download.block.Header.ParentHash != r.head.Hash:
		child := protocol.CertifiedHeader{Header: h.download.block.Header, Certificate: h.download.certificate.Certificate()}
		r.stopOnConflict(&catchup.ConflictError{First: *r.head.CertifiedHeader, Second: child})
	case h.download.certificate != nil:
		r.addCandidate(h.download.block)
		h.machine.AddCertificate(h.download.certificate)
		r.requestAdvance()
	default:
		r.verifyDownload(h, r.head.System.Version)
	}
}

// verifyDownload takes the validator set and the version from verified history,
// never from the peer.
func (r *Replica) verifyDownload(h *height, version protocol.Version) {
	downloaded := r.downloader.PeekBlock(h.Height())
	if downloaded == nil || h.download.block != nil {
		return
	}
	h.download.block = downloaded.Block
	var certificate *protocol.VerifiedCertificate
	var err error
	r.runAsync(func() error {
		certificate, err = downloaded.CertifiedHeader().Verify(r.genesis, version, h.Validators())
		return nil
	}, func() {
		h.download.certificate = certificate
		if err != nil && r.downloader.PeekBlock(h.Height()) == downloaded {
			r.logger.Warn("rejected a downloaded block", "height", h.Height(), "peer", r.downloader.RejectBlock(h.Height()), "error", err)
		}
		if err != nil {
			h.download.block = nil
		}
	})
	if following := r.downloader.PeekBlock(h.Height() + 1); following != nil {
		r.prefetch(following.Block.Transactions)
	}
}

// compareWithCheckpoint stops a node that has replayed a history which a retired quorum forged.
func (r *Replica) compareWithCheckpoint() {
	if h, expected := r.current, r.config.CheckpointValidatorsHash; h.Height() == r.config.CheckpointHeight && h.Validators().Hash() != expected {
		r.halt(nodeinfo.ModeDiverged, fmt.Sprintf("height %d has validator set %s, but sync.checkpoint_validators_hash is %s",
			h.Height(), h.Validators().Hash(), expected))
	}
}
