package api

import (
	"strings"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

// route is what the middleware must know about a path.
type route struct {
	// scopes lists those of which a token needs one.
	scopes credentials.Scopes
	// isSettlement means that the call submits or awaits transactions, and so waits for no read.
	isSettlement bool
	// acceptsTransactions and isHeartbeat select the debt of a settlement call.
	acceptsTransactions, isHeartbeat bool
	// readClass applies unless isSettlement is set.
	readClass readClass
	// isPage means that the reply can take megabytes, and milliseconds of CPU time.
	isPage bool
	// isRequestStream means that the client may send several messages.
	isRequestStream bool
	// reservedSize is the memory of a handler that does not charge its replies.
	reservedSize int
}

// httpReplySize covers a reply of the metrics or the dashboard.
const httpReplySize = 256 << 10

var routes = map[string]route{
	nerovav1connect.LedgerServiceSubmitProcedure:      {scopes: credentials.ScopeSubmit, isSettlement: true, acceptsTransactions: true},
	nerovav1connect.LedgerServiceSubmitBatchProcedure: {scopes: credentials.ScopeSubmit, isSettlement: true, acceptsTransactions: true},
	// A Settle stream may only wait for IDs; its transactions need ScopeSubmit.
	nerovav1connect.LedgerServiceSettleProcedure:           {scopes: credentials.ScopeRead, isSettlement: true, acceptsTransactions: true, isRequestStream: true},
	nerovav1connect.LedgerServiceWaitForReceiptsProcedure:  {scopes: credentials.ScopeRead, isSettlement: true},
	nerovav1connect.LedgerServiceGetHeartbeatProcedure:     {scopes: credentials.ScopeRead, isSettlement: true, isHeartbeat: true},
	nerovav1connect.LedgerServiceStreamBlocksProcedure:     {scopes: credentials.ScopeRead, readClass: liveReads},
	nerovav1connect.LedgerServiceGetAssetsProcedure:        {scopes: credentials.ScopeRead, isPage: true, readClass: paymentReads},
	nerovav1connect.LedgerServiceGetBalancesProcedure:      {scopes: credentials.ScopeRead, isPage: true},
	nerovav1connect.LedgerServiceGetKeyStatusesProcedure:   {scopes: credentials.ScopeRead, isPage: true, readClass: paymentReads},
	nerovav1connect.LedgerServiceGetPaymentStatusProcedure: {scopes: credentials.ScopeRead, isPage: true, readClass: paymentReads},
	nerovav1connect.LedgerServiceGetHoldProcedure:          {scopes: credentials.ScopeRead, readClass: paymentReads},
	nerovav1connect.LedgerServiceGetStateProcedure:         {scopes: credentials.ScopeRead, readClass: paymentReads},
	nerovav1connect.LedgerServiceGetGenesisProcedure:       {scopes: credentials.AllScopes, readClass: paymentReads},
	nerovav1connect.LedgerServiceGetTransitionsProcedure:   {scopes: credentials.AllScopes, isPage: true, readClass: paymentReads},
	nerovav1connect.LedgerServiceGetStatusProcedure:        {scopes: credentials.AllScopes},
	nerovav1connect.LedgerServiceGetTimelineProcedure:      {scopes: credentials.AllScopes},
	nerovav1connect.LedgerServiceGetUpgradeStatusProcedure: {scopes: credentials.AllScopes},

	"/metrics":                {scopes: credentials.ScopeMonitor, reservedSize: httpReplySize},
	"/dashboard/api/overview": {scopes: credentials.AllScopes, reservedSize: httpReplySize},
	"/dashboard/api/evidence": {scopes: credentials.AllScopes, reservedSize: httpReplySize},
}

// findRoute treats a path that routes omits as a read of ledger data.
func findRoute(path string) route {
	if found, isListed := routes[path]; isListed {
		return found
	}
	switch {
	case strings.HasPrefix(path, "/grpc.reflection."):
		return route{scopes: credentials.AllScopes, isRequestStream: true, reservedSize: receiveWindowSize}
	case strings.HasPrefix(path, "/"+nerovav1connect.LedgerServiceName+"/"):
		return route{scopes: credentials.ScopeRead}
	default:
		return route{scopes: credentials.ScopeRead, reservedSize: httpReplySize}
	}
}
