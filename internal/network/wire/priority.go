package wire

import "nerova.example/ledger/internal/network/sendqueue"

// GetPriority returns the priority with which message is sent.
func GetPriority(message Message) sendqueue.Priority {
	switch message := message.(type) {
	case Shard:
		return max(message.Priority, sendqueue.PriorityOrigin)
	case Batch:
		return max(message.Priority, sendqueue.PriorityOrigin)
	case LaneForward:
		return sendqueue.PriorityOrigin
	case BatchAcknowledgement:
		return sendqueue.PriorityRelay
	case Body, Results:
		return sendqueue.PriorityRepair
	case TunnelPacket:
		if message.Kind() == KindBulkPacket {
			return sendqueue.PriorityRelay
		}
	}
	return message.Kind().Lane().DefaultPriority()
}

// Subject describes a bulk message that is of use only until a block commits, so that its sender can
// cancel it. Unlike the message, it retains no transactions.
type Subject struct {
	Kind   Kind
	Height uint64
	// Round and ProposerIndex are those of a shard's segment.
	Round         uint32
	ProposerIndex uint16
	// Position is that of a lane's batch, which has no Height.
	Position Position
}

// FindSubject returns the subject of a shard, a batch, a Forward or a body. Packed messages have the Kind of plain ones.
func FindSubject(message Message) (subject Subject, found bool) {
	switch message := message.(type) {
	case Shard:
		subject = Subject{Kind: KindShard, Height: message.Header.Height, Round: message.Header.Round, ProposerIndex: message.Header.ProposerIndex}
	case Batch:
		subject = Subject{Kind: KindBatch, Position: message.Position}
	case Forward:
		subject = Subject{Kind: KindForward, Height: message.Height}
	case Body:
		subject = Subject{Kind: KindBody, Height: message.Header.Height}
	default:
		return subject, false
	}
	return subject, true
}
