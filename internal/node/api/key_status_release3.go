//go:build release1 || release2 || release3

package api

import (
	"context"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

// GetKeyStatuses fails, because idempotency keys need protocol version 4.
func (*service) GetKeyStatuses(ctx context.Context, request *nerovav1.GetKeyStatusesRequest) (*nerovav1.GetKeyStatusesResponse, error) {
	return nerovav1connect.UnimplementedLedgerServiceHandler{}.GetKeyStatuses(ctx, request)
}
