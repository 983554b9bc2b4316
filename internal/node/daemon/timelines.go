package daemon

import (
	"errors"
	"net/http"
	"strconv"

	"google.golang.org/protobuf/encoding/protodelim"

	"nerova.example/ledger/internal/consensus/timeline"
	"nerova.example/ledger/internal/node"
)

// maxListedTimelines bounds one reply.
const maxListedTimelines = 1000

// registerTimelines serves the held timelines of the committed heights above "after", as size-delimited
// GetTimelineResponse messages. The test runner reads them here, where no client load competes with it.
func registerTimelines(mux *http.ServeMux, running *node.Node) {
	mux.HandleFunc("GET /timelines", func(w http.ResponseWriter, request *http.Request) {
		height, err := strconv.ParseUint(request.FormValue("after"), 10, 63)
		if err != nil {
			http.Error(w, `parameter "after" must be a height`, http.StatusBadRequest)
			return
		}
		for range maxListedTimelines {
			height++
			response, err := running.GetTimeline(height)
			if notHeld, isNotHeld := errors.AsType[*timeline.NotHeldError](err); isNotHeld && height < notHeld.First {
				height = notHeld.First - 1
				continue
			}
			if !response.GetIsCommitted() {
				return
			}
			if _, err := protodelim.MarshalTo(w, response); err != nil {
				return
			}
		}
	})
}
