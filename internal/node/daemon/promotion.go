package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/nodeinfo"
)

const promotionPath = "/promote"

// Promotion describes a node after its promotion.
type Promotion struct {
	// WasActive means that nothing was changed.
	WasActive bool          `json:"was_active"`
	Height    uint64        `json:"height"`
	Release   int           `json:"release"`
	Mode      nodeinfo.Mode `json:"mode"`
}

func registerPromotion(mux *http.ServeMux, running *node.Node) {
	mux.HandleFunc("POST "+promotionPath, func(w http.ResponseWriter, request *http.Request) {
		before := running.GetStatus().Pair
		if err := running.Promote(request.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		status := running.GetStatus()
		_ = json.NewEncoder(w).Encode(Promotion{WasActive: before != nil && before.IsActive, Height: status.Header.Height, Release: status.Release, Mode: status.Mode})
	})
}

// Promote makes the standby that runs in home the active node.
func Promote(ctx context.Context, home string) (promotion Promotion, _ error) {
	body, err := CallAdministration(ctx, home, promotionPath, nil)
	if errors.Is(err, ErrNotRunning) {
		return promotion, fmt.Errorf("%w: start the standby first", err)
	} else if err != nil {
		return promotion, err
	}
	return promotion, json.Unmarshal(body, &promotion)
}
