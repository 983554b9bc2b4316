package laneplane

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// A validator that is far behind will download the blocks that the current batches form. On a narrow
// link it cannot receive both, and would never catch up. See journal/rejoin-over-narrow-links.md.
const (
	// Its batches resume once it is within both of these limits, of which the first exceeds the age of a heartbeat.
	arrivalLagDuration    = 2 * time.Second
	arrivalLagHeightCount = 2
	// They stop at departureFactor times that lag. A validator falls back briefly when they resume.
	departureFactor = 3
	// They stop only after it has been downloading for graceDuration. On a fast link it has then caught
	// up, and the batches of the meantime let it vote about a second earlier.
	graceDuration = 4 * time.Second
)

// subscriptions decides which validators get batches. A validator's claim can stop only its own.
type subscriptions struct {
	isLagging map[protocol.PublicKey]bool
	// downloads holds the validators that are far behind.
	downloads map[protocol.PublicKey]download
	// announcedHeight is the head in the last status that announced this node's arrival.
	announcedHeight uint64
}

// download is the first height that a validator claimed while it was far behind, and when it last did.
type download struct {
	firstHeight uint64
	startedAt   time.Duration
}

// beginHeight updates isLagging. A validator that is near the network's height but
// does not vote sends its status, so that the relays need not wait for its heartbeat.
func (s *subscriptions) beginHeight(now time.Duration, height dissemination.Height, blockInterval time.Duration) effect.List {
	view, headHeight := height.Current, height.Current.Height()-1
	arrivalLag := max(arrivalLagHeightCount, uint64(arrivalLagDuration/blockInterval))
	wasLagging, earlierDownloads := s.isLagging, s.downloads
	s.isLagging, s.downloads = map[protocol.PublicKey]bool{}, map[protocol.PublicKey]download{}
	for index := range view.Len() {
		key, status, maxLag := view.At(index).Key(), view.At(index).Status(), departureFactor*arrivalLag
		if wasLagging[key] {
			maxLag = arrivalLag
		}
		// The height is unknown from the start of a session until its first status.
		if status.Versions == nil || status.Height+maxLag >= headHeight || view.HasVotedRecently(index) {
			continue
		}
		current, isKnown := earlierDownloads[key]
		if !isKnown || status.Height <= current.firstHeight {
			current = download{firstHeight: status.Height, startedAt: now}
		}
		s.downloads[key], s.isLagging[key] = current, now >= current.startedAt+graceDuration
	}
	isArriving := headHeight < height.NetworkHeight && height.NetworkHeight <= headHeight+arrivalLag
	if !isArriving || !view.IsValidator() || view.HasVotedAtParent(view.SelfIndex()) || headHeight < s.announcedHeight+arrivalLag/2 {
		return nil
	}
	s.announcedHeight = headHeight
	return effect.SendTo(view.Self().Status(), view.OtherKeys()...)
}
