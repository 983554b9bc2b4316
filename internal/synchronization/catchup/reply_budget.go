package catchup

import (
	"cmp"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// pullBytesPerSecond bounds what one peer can pull from memory.
	pullBytesPerSecond = 16 << 20
	// unpacedBytesPerSecond bounds what all can pull while the uplink is not paced.
	unpacedBytesPerSecond = 8 * pullBytesPerSecond
	// maxReplyBacklog of either rate may be queued. Further requests are ignored, and the peer asks another validator.
	maxReplyBacklog = time.Second
)

// replyBudget bounds the replies from memory. When a block is late, every validator
// asks its proposer, whose link would otherwise queue one copy for each of them.
type replyBudget struct {
	// totalBytesPerSecond is the rate of a paced uplink, or zero.
	totalBytesPerSecond, requesterCount int
	// servedUntil is when all replies end at the total rate.
	servedUntil time.Duration
	requesters  map[protocol.PublicKey]requesterUsage
}

// requesterUsage holds when a peer's replies end at pullBytesPerSecond, and at an equal share of the total rate.
type requesterUsage struct{ servedUntil, shareUsedUntil time.Duration }

func newReplyBudget() replyBudget {
	return replyBudget{requesters: map[protocol.PublicKey]requesterUsage{}}
}

// chargeReply counts a reply of size bytes, unless a limit is exceeded. A peer within its share may
// double the backlog, so faulty validators can keep it full only for their share of the time.
func (b *replyBudget) chargeReply(now time.Duration, requester protocol.PublicKey, size int) (isAllowed bool) {
	usage, maxTotalBacklog := b.requesters[requester], maxReplyBacklog
	if usage.shareUsedUntil <= now {
		maxTotalBacklog *= 2
	}
	if usage.servedUntil > now+maxReplyBacklog || b.servedUntil > now+maxTotalBacklog {
		return false
	}
	duration := time.Duration(size) * time.Second / time.Duration(cmp.Or(b.totalBytesPerSecond, unpacedBytesPerSecond))
	b.servedUntil = max(b.servedUntil, now) + duration
	b.requesters[requester] = requesterUsage{
		servedUntil:    max(usage.servedUntil, now) + time.Duration(size)*time.Second/pullBytesPerSecond,
		shareUsedUntil: max(usage.shareUsedUntil, now+time.Duration(b.requesterCount*int(duration))),
	}
	return true
}
