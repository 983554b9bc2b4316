package replica

import (
	"time"

	"nerova.example/ledger/internal/wire"
	"nerova.example/ledger/protocol"
)

// downloadDelay is how long voting may take on a proposal in hand before the
// block is downloaded from a peer that has committed it.
const downloadDelay = time.Second

func (r *Replica) handleBlock(sender *peer, message wire.Block) {
	if r.downloader.AddBlock(r.environment.Now(), sender.key, message) {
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
	firstHeight := h.number
	if hasDecidedBlock || (len(h.proposals) > 0 && r.networkHeight < h.number && !r.isDue(h.proposals[0].receivedAt+downloadDelay)) {
		firstHeight++
	}
	for _, request := range r.downloader.PlanRequests(r.environment.Now(), firstHeight) {
		r.environment.Send(wire.BlockRequest{Height: request.Height}, request.Peer)
	}
	if downloaded := r.downloader.PeekBlock(h.number); downloaded != nil && !hasDecidedBlock && !h.isVerifyingDownload {
		r.verifyDownload(downloaded)
	}
}

// verifyDownload takes the validator set and the version from the verified head,
// never from the peer.
func (r *Replica) verifyDownload(downloaded *wire.Block) {
	h, version := r.current, r.head.System.Version
	h.isVerifyingDownload = true
	var certificate *protocol.VerifiedCertificate
	var err error
	r.runAsync(func() error {
		certificate, err = downloaded.CertifiedHeader().Verify(r.genesis, version, h.validators)
		return nil
	}, func() {
		h.isVerifyingDownload = false
		if h != r.current {
			return
		}
		if err != nil {
			r.logger.Warn("rejected a downloaded block", "height", h.number, "peer", r.downloader.RejectBlock(h.number), "error", err)
			return
		}
		r.addCandidate(downloaded.Block)
		h.machine.AddCertificate(certificate)
		if following := r.downloader.PeekBlock(h.number + 1); following != nil {
			r.prefetch(following.Block.Transactions)
		}
	})
}
