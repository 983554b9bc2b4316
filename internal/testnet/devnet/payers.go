package devnet

import (
	"context"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// maxPayerEndpoints bounds the nodes that one payer lists, because a machine has a payer for each node.
const maxPayerEndpoints = 8

// openPayer returns a client that lists the validator at firstIndex first, as its operator's bank would,
// because PayOnce takes no endpoint. The others are spread over the validators. It is closed when ctx ends.
func (n *Network) openPayer(ctx context.Context, firstIndex int) (loadgen.Payer, error) {
	settings, err := n.buildClientConfig(mainClient)
	if err != nil {
		return nil, err
	}
	all, count := settings.Endpoints, min(len(settings.Endpoints), maxPayerEndpoints)
	settings.Endpoints = nil
	for position := range count {
		settings.Endpoints = append(settings.Endpoints, all[(firstIndex+position*len(all)/count)%len(all)])
	}
	// No client of release 4 has paid an ID of the trace, so an account can migrate once protocol version 6 is active.
	settings.PlanMigration = func(protocol.Address) (release4IDs []string, mayMigrate bool) { return []string{}, true }
	payer, err := client.New(settings)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { payer.Close() })
	// A read opens the connection and fetches the validator set ahead of the first payment, which would otherwise do so.
	go func() { _, _ = payer.GetAssets(ctx) }()
	return payer, nil
}
