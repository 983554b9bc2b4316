package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"nerova.example/ledger/internal/consensus/timeline"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// TimelineReader is a node that records the timelines of its heights.
type TimelineReader interface {
	// GetTimeline may return a *timeline.NotHeldError.
	GetTimeline(height uint64) (*nerovav1.GetTimelineResponse, error)
}

// GetTimeline implements nerovav1connect.LedgerServiceHandler. A token that is limited to
// accounts cannot call it, because the durations of the work measure other clients' traffic.
func (s *service) GetTimeline(ctx context.Context, request *nerovav1.GetTimelineRequest) (*nerovav1.GetTimelineResponse, error) {
	reader, hasTimelines := s.backend.(TimelineReader)
	if !hasTimelines {
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalUnavailable, "the node records no timelines while it loads a snapshot"))
	}
	response, err := reader.GetTimeline(request.GetHeight())
	if _, isNotHeld := errors.AsType[*timeline.NotHeldError](err); isNotHeld {
		return nil, connect.NewError(connect.CodeNotFound, err)
	} else if err != nil {
		return nil, s.convertError(ctx, err)
	}
	return response, nil
}
