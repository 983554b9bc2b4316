package dashboard

import (
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"
)

// timelineDetail has either a GetTimelineResponse or the reason why there is none.
type timelineDetail struct {
	Timeline      json.RawMessage `json:"timeline,omitempty"`
	TimelineError string          `json:"timeline_error,omitempty"`
}

func (s *server) describeTimeline(height uint64) (detail timelineDetail) {
	response, err := s.Ledger.GetTimeline(height)
	if err == nil {
		detail.Timeline, err = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(response)
	}
	if err != nil {
		return timelineDetail{TimelineError: err.Error()}
	}
	return detail
}
