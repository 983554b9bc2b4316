package devnet

import (
	"context"
	"fmt"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// clientKind distinguishes the clients of one machine. In a fleet each has its own token.
type clientKind string

const (
	mainClient  clientKind = "machine"
	lightClient clientKind = "light"
	stormClient clientKind = "storm"
)

func (k clientKind) formatName(machineIndex int) string { return fmt.Sprintf("%s-%d", k, machineIndex) }

// addCompetingClients applies HasLightClient and StormPollerCount. The pollers end with ctx.
func (r *runner) addCompetingClients(ctx context.Context, config *loadgen.Config) (err error) {
	if r.HasLightClient {
		config.LightClient, err = r.network.createClient(lightClient)
	}
	if err != nil || r.StormPollerCount == 0 {
		return err
	}
	storm, err := r.network.createClient(stormClient)
	if err != nil {
		return err
	}
	config.ResubmissionClient = storm
	for index := range int(r.StormPollerCount) {
		go pollStatus(ctx, storm, index%r.Scenario.Validators)
	}
	return nil
}

func pollStatus(ctx context.Context, source *client.Client, endpointIndex int) {
	for ctx.Err() == nil {
		if _, err := source.GetStatus(ctx, endpointIndex); err != nil {
			time.Sleep(time.Millisecond) // A stopped validator fails at once.
		}
	}
}
