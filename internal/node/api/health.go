package api

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

const healthWatchInterval = 250 * time.Millisecond

// EnableHealth serves grpc.health.v1 without a token, which probes cannot send.
// The status is SERVING while isReady returns true.
func (s *Server) EnableHealth(isReady func(context.Context) bool) {
	s.publicMux.Handle(grpchealth.NewHandler(healthChecker(isReady), s.service.listHandlerOptions(), connect.WithReadMaxBytes(maxPublicRequestSize)))
}

type healthChecker func(context.Context) bool

// Check implements grpchealth.Checker.
func (isReady healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case request.Service != "" && request.Service != nerovav1connect.LedgerServiceName:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service is %q, expected %s or none", request.Service, nerovav1connect.LedgerServiceName))
	case isReady(ctx):
		return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
	default:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
}

// Watch implements grpchealth.Watcher. The library sends only the statuses that differ.
func (healthChecker) Watch(ctx context.Context, _ *grpchealth.CheckRequest, checkAgain func()) (stop func(), err error) {
	ctx, stop = context.WithCancel(ctx)
	go periodic.RunTask(ctx, healthWatchInterval, checkAgain)
	return stop, nil
}
