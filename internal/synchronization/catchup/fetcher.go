package catchup

import (
	"log/slog"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// downloadDelay is how long voting may take on a proposal in hand before the
// block is downloaded from a peer that has committed it. A node that has just downloaded the parent
// does not wait: it learns the network's height late, and the votes of a height that has ended never arrive.
const downloadDelay = time.Second

// Fetched reports the child of the head with its verified commit certificate.
// The caller executes and commits it through the same code as a proposed block.
type Fetched struct {
	Block       *protocol.Block
	Certificate *protocol.VerifiedCertificate
	// Successors can form a chain.Range with Block.
	Successors []chain.CertifiedBlock
}

// Position is how far the node is with the child of Head. It comes from verified history, never from a peer.
type Position struct {
	Head *chain.Head
	// CheckpointHeight is where the operator requires a set and a block, or zero. No range continues past either check.
	CheckpointHeight uint64
	// IsVotingLive means that the network is still deciding a proposal that arrived at ProposalReceivedAt.
	IsVotingLive       bool
	ProposalReceivedAt time.Duration
	// Until DeliveryDeadline, the rest of a certified proposal is expected without a download.
	DeliveryDeadline time.Duration
	// HasDecidedBlock means that the node holds the block and its commit certificate.
	HasDecidedBlock bool
	// Committing is the last of the blocks that are being made durable, or nil.
	Committing *chain.Executed
}

// Fetcher downloads the committed blocks that peers claim to have, and verifies their certificates.
type Fetcher struct {
	downloader     *Downloader
	canExtendRange func([]*protocol.Block) bool
	logger         *slog.Logger
	readAhead      readAhead
	// verified holds the uncommitted blocks whose certificates are valid, by height.
	verified    map[uint64]chain.CertifiedBlock
	isVerifying bool
	// finishedHeight is the argument of the last FinishHeight.
	finishedHeight uint64
	// offered is the first and the last height of the latest Fetched with successors. Blocks up to singleHeight get none.
	offered      heightRange
	singleHeight uint64
	// wasHeadFetched means that the last commit was of a downloaded block.
	wasHeadFetched bool
}

// NewFetcher returns a Fetcher without peers. NewDownloader describes isBusy.
func NewFetcher(target *chain.Chain, isBusy func() bool, logger *slog.Logger) *Fetcher {
	return &Fetcher{
		downloader: NewDownloader(isBusy), canExtendRange: target.CanExtendRange, logger: logger,
		readAhead: readAhead{target: target}, verified: map[uint64]chain.CertifiedBlock{},
	}
}

// SetValidatorCount is Downloader.SetValidatorCount. It must precede the first HandleStatus.
func (f *Fetcher) SetValidatorCount(count int, nonce uint64) {
	f.downloader.SetValidatorCount(count, nonce)
}

// HandleStatus records the heights that a peer claims to hold.
func (f *Fetcher) HandleStatus(peer protocol.PublicKey, status wire.Status, roundTrip time.Duration) {
	f.downloader.SetPeerRange(peer, status.EarliestHeight, status.Height, roundTrip)
}

// HandleBlock buffers a block if it was requested from sender.
func (f *Fetcher) HandleBlock(now time.Duration, sender protocol.PublicKey, block wire.Block) effect.List {
	if !f.downloader.AddBlock(now, sender, block) {
		return nil
	}
	return effect.WakeAt(now)
}

// HandleUnavailable records that sender does not hold a height that it claimed.
func (f *Fetcher) HandleUnavailable(now time.Duration, sender protocol.PublicKey, height uint64) {
	f.downloader.MarkUnavailable(now, sender, height)
}

// FinishHeight closes the download of a committed height, and reports whether it had delivered the block.
func (f *Fetcher) FinishHeight(now time.Duration, height uint64) (wasFetched bool) {
	wasFetched = f.HasFetched(height)
	f.wasHeadFetched, f.finishedHeight = wasFetched, height
	delete(f.verified, height)
	f.readAhead.finishHeight(height)
	f.downloader.MarkCommitted(now, height)
	return wasFetched
}

// WasHeadFetched returns the result of the last FinishHeight.
func (f *Fetcher) WasHeadFetched() bool { return f.wasHeadFetched }

// HasFetched reports whether the block at height is downloaded and its certificate verified.
func (f *Fetcher) HasFetched(height uint64) bool {
	return f.verified[height].Block != nil
}

// Advance fills the download window, verifies the buffered blocks, reads their state ahead and reports the next one.
func (f *Fetcher) Advance(now time.Duration, position Position) effect.List {
	head := position.Head
	effects := f.requestBlocks(now, position)
	system, height := head.System, head.Header.Height+1
	if position.Committing != nil {
		system, height = position.Committing.System, position.Committing.Header.Height+1
	} else if position.HasDecidedBlock && !f.HasFetched(height) {
		return effects // The decided block may be a transition.
	}
	verified := f.listVerified(height)
	effects.Add(f.verifyBlocks(system, height, verified, position.CheckpointHeight)...)
	effects.Add(f.readAhead.startTasks(system, head.Header.Height+1, verified)...)
	switch {
	case position.Committing != nil || position.HasDecidedBlock || len(verified) == 0:
	case verified[0].Block.Header.ParentHash != head.Hash:
		second := protocol.CertifiedHeader{Header: verified[0].Block.Header, Certificate: verified[0].Certificate.Certificate()}
		effects.Add(ConflictFound{Conflict: &ConflictError{First: *head.CertifiedHeader, Second: second}})
	default:
		effects.Add(f.offerRange(verified), effect.Wake{At: now})
	}
	return effects
}

func (f *Fetcher) requestBlocks(now time.Duration, position Position) (effects effect.List) {
	// A peer that holds blocks of this version runs a release that accepts the additional requests.
	if system := position.Head.System; system.Version >= rules.FirstBlockTimeVersion {
		f.downloader.SetBlockInterval(time.Duration(system.Parameters.BlockIntervalMs) * time.Millisecond)
	}
	firstHeight := position.Head.Header.Height + 1
	if position.HasDecidedBlock {
		firstHeight++
	} else if now < position.DeliveryDeadline {
		firstHeight++
		effects.Add(effect.Wake{At: position.DeliveryDeadline})
	} else if deadline := position.ProposalReceivedAt + downloadDelay; position.IsVotingLive && !f.wasHeadFetched && now < deadline {
		firstHeight++
		effects.Add(effect.Wake{At: deadline})
	}
	for _, request := range f.downloader.PlanRequests(now, firstHeight) {
		effects.Send(wire.BlockRequest{Height: request.Height}, request.Peer)
	}
	if f.downloader.IsAwaitingClaims() {
		effects.Add(effect.Wake{At: now + claimPollInterval})
	}
	return effects
}

// listVerified returns the consecutive verified blocks from height on. Only the last can end a range.
func (f *Fetcher) listVerified(height uint64) (verified []chain.CertifiedBlock) {
	for ; f.HasFetched(height); height++ {
		verified = append(verified, f.verified[height])
	}
	return verified
}

// endsRange reports whether the blocks after block must wait until it is executed.
func endsRange(block *protocol.Block, checkpointHeight uint64) bool {
	return block.Header.IsTransition() || block.Header.Height == checkpointHeight || block.Header.Height+1 == checkpointHeight
}

// offerRange returns the first of verified with those that can form a chain.Range with it. If only
// the first block of a range was committed, the range may have failed. Its other blocks are then
// offered singly, which reports a divergence at its height after one more execution of each.
func (f *Fetcher) offerRange(verified []chain.CertifiedBlock) Fetched {
	height := verified[0].Block.Header.Height
	if height == f.offered.earliest+1 {
		f.singleHeight = f.offered.latest
	}
	blocks := []*protocol.Block{verified[0].Block}
	for height > f.singleHeight && len(blocks) < len(verified) && f.canExtendRange(blocks) {
		blocks = append(blocks, verified[len(blocks)].Block)
	}
	if len(blocks) > 1 {
		f.offered = heightRange{height, height + uint64(len(blocks)) - 1}
	}
	return Fetched{Block: verified[0].Block, Certificate: verified[0].Certificate, Successors: verified[1:len(blocks)]}
}

// verifyBlocks verifies the certificates of the buffered blocks that follow earlier, which start at height.
// system governs height, and so every later one up to the first transition.
func (f *Fetcher) verifyBlocks(system *rules.System, height uint64, earlier []chain.CertifiedBlock, checkpointHeight uint64) effect.List {
	if f.isVerifying || len(earlier) > 0 && endsRange(earlier[len(earlier)-1].Block, checkpointHeight) {
		return nil
	}
	height += uint64(len(earlier))
	downloaded := f.listDownloaded(height, checkpointHeight)
	if len(downloaded) == 0 {
		return nil
	}
	f.isVerifying = true
	var verified []chain.CertifiedBlock
	var err error
	return effect.List{effect.Run{Name: "verify certificate", Work: func() error {
		verified, err = verifyCertificates(system, downloaded)
		return nil
	}, Done: func(now time.Duration) effect.List {
		f.isVerifying = false
		for _, block := range verified {
			if block.Block.Header.Height > f.finishedHeight {
				f.verified[block.Block.Header.Height] = block
			}
		}
		if rejectedHeight := height + uint64(len(verified)); err != nil && f.downloader.PeekBlock(rejectedHeight) == downloaded[len(verified)] {
			sender := f.downloader.RejectBlock(now, rejectedHeight)
			f.logger.Warn("rejected a downloaded block", "height", rejectedHeight, "peer", sender, "error", err)
		}
		return nil
	}}}
}

// listDownloaded returns the buffered blocks from height on that can form a chain.Range.
func (f *Fetcher) listDownloaded(height, checkpointHeight uint64) (downloaded []*wire.Block) {
	for blocks := []*protocol.Block(nil); f.canExtendRange(blocks) && f.downloader.PeekBlock(height) != nil; height++ {
		block := f.downloader.PeekBlock(height)
		if downloaded, blocks = append(downloaded, block), append(blocks, block.Block); endsRange(block.Block, checkpointHeight) {
			break
		}
	}
	return downloaded
}

// verifyCertificates also returns the blocks before the first invalid one.
func verifyCertificates(system *rules.System, downloaded []*wire.Block) (verified []chain.CertifiedBlock, err error) {
	for _, block := range downloaded {
		certificate, err := block.CertifiedHeader().Verify(system.Genesis, system.Version, system.Validators)
		if err != nil {
			return verified, err
		}
		verified = append(verified, chain.CertifiedBlock{Block: block.Block, Certificate: certificate})
	}
	return verified, nil
}
