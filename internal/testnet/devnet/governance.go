package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/operations/governance"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
)

// enactmentTimeout bounds a proposal with its approvals, which may have to outlast a fault of the scenario.
const enactmentTimeout = 2 * time.Minute

// Enactment is a proposal of the runner that has taken effect.
type Enactment struct {
	Height uint64 `json:"height"`
	// AtMs is the block time of Height on the trace's clock.
	AtMs        int64  `json:"at_ms"`
	Description string `json:"description"`
	// BlockIntervalMs is 0 unless the proposal changed it.
	BlockIntervalMs uint64 `json:"block_interval_ms,omitzero"`
}

// buildRegions returns the regions of the genesis validators that the ledger should have from protocol version 6.
func (n *Network) buildRegions() protocol.Regions {
	var hostRegions []string
	if fleet := n.options.Fleet; fleet != nil {
		for _, location := range n.locations[:n.manifest.Scenario.Validators] {
			hostRegions = append(hostRegions, fleet.Machines[location.machineIndex].Region)
		}
	}
	return n.manifest.Scenario.BuildRegions(hostRegions)
}

// EnactActions proposes actions and approves them with the keys of the genesis
// validators, whether or not those run. It returns the header of the enacting block.
func (n *Network) EnactActions(ctx context.Context, ledger *client.Client, actions ...protocol.Action) (protocol.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, enactmentTimeout)
	defer cancel()
	keys, err := n.selectQuorumKeys(ctx, ledger)
	if err != nil {
		return protocol.Header{}, err
	}
	receipts := make([]*protocol.Receipt, len(keys))
	submitOperation := func(position int, operation protocol.Operation) error {
		transaction, err := ledger.Sign(operation, keys[position])
		if err == nil {
			receipts[position], err = ledger.Submit(ctx, transaction)
		}
		if err == nil && receipts[position].Result.Code != protocol.ResultSucceeded {
			return fmt.Errorf("transaction %s has result %s", transaction.ID(), receipts[position].Result.Code)
		}
		return err
	}
	if err := submitOperation(0, protocol.Propose{Actions: actions}); err != nil {
		return protocol.Header{}, fmt.Errorf("propose: %w", err)
	}
	approval := protocol.Approve{ProposalID: protocol.ComputeProposalID(receipts[0].Result.ID)}
	var group errgroup.Group
	for position := 1; position < len(keys); position++ {
		group.Go(func() error { return submitOperation(position, approval) })
	}
	if err := group.Wait(); err != nil {
		return protocol.Header{}, fmt.Errorf("approve: %w", err)
	}
	var last protocol.Header
	for _, receipt := range receipts {
		if receipt.Block.Header.Height > last.Height {
			last = receipt.Block.Header
		}
	}
	return last, nil
}

// selectQuorumKeys returns a quorum in which every key is needed, so that no approval follows the enactment.
func (n *Network) selectQuorumKeys(ctx context.Context, ledger *client.Client) (keys []*protocol.PrivateKey, _ error) {
	validators, err := ledger.GetValidators(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the validators: %w", err)
	}
	var power uint64
	getPower := func(key *protocol.PrivateKey) uint64 {
		if index, isValidator := validators.FindIndex(key.PublicKey()); isValidator {
			return validators.At(index).Power
		}
		return 0
	}
	for index := range n.Genesis.Validators {
		key := DeriveValidatorKey(n.manifest.Seed, index)
		keys, power = append(keys, key), power+getPower(key)
	}
	if !validators.IsQuorum(power) {
		return nil, fmt.Errorf("the genesis validators have power %d of %d, which is no quorum", power, validators.TotalPower())
	}
	return slices.DeleteFunc(keys, func(key *protocol.PrivateKey) bool {
		if !validators.IsQuorum(power - getPower(key)) {
			return false
		}
		power -= getPower(key)
		return true
	}), nil
}

// governsNetwork reports whether this machine submits the run's proposals. In a fleet that is the first client machine.
func (r *runner) governsNetwork() bool {
	return r.Fleet == nil || r.Fleet.listMachines(RoleClient)[0] == r.Fleet.MachineIndex
}

// runGovernance applies the scenario's changes of the block interval, and records the regions if
// protocol version 6 becomes active before endTime. It makes one proposal at a time.
func (r *runner) runGovernance(ctx context.Context, endTime time.Time) (enactments []Enactment, _ error) {
	events := slices.DeleteFunc(r.Scenario.ListEventsInOrder(), func(event scenario.Event) bool { return event.Action != scenario.SetBlockInterval })
	needsRegions := r.network.Genesis.Version < rules.FirstRegionsVersion && r.network.buildRegions().Names != nil
	if !r.governsNetwork() || len(events) == 0 && !needsRegions {
		return nil, nil
	}
	ledger, err := r.network.NewClient()
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	for len(events) > 0 || needsRegions && time.Now().Before(endTime) {
		wakeTime := time.Now().Add(monitorInterval)
		var enactment Enactment
		var header protocol.Header
		switch {
		case len(events) > 0 && addMilliseconds(r.startTime, events[0].AtMs).Before(wakeTime):
			enactment.BlockIntervalMs, enactment.Description = events[0].BlockIntervalMs, fmt.Sprintf("set block_interval_ms to %d", events[0].BlockIntervalMs)
			header, err = r.changeBlockInterval(ctx, ledger, events[0])
			events = events[1:]
		case needsRegions && hasRegionsVersion(ctx, ledger):
			needsRegions, enactment.Description = false, fmt.Sprintf("record the regions and prefer %v", r.network.buildRegions().Preferred)
			header, err = r.recordRegions(ctx, ledger)
		default:
			if err := sleepUntil(ctx, wakeTime); err != nil {
				return enactments, err
			}
			continue
		}
		if err != nil {
			return enactments, fmt.Errorf("%s: %w", enactment.Description, err)
		}
		enactment.Height, enactment.AtMs = header.Height, int64(header.TimeMs)-r.startTime.UnixMilli()
		r.network.logf("%s  enacted at height %d: %s", formatElapsed(r.startTime), header.Height, enactment.Description)
		enactments = append(enactments, enactment)
	}
	return enactments, nil
}

// hasRegionsVersion is false after an error, because a fault of the scenario may cause that.
func hasRegionsVersion(ctx context.Context, ledger *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_, block, err := ledger.GetState(ctx, protocol.ComputeSystemKey(protocol.KeyRules))
	return err == nil && block.Header.Version >= rules.FirstRegionsVersion
}

func (r *runner) changeBlockInterval(ctx context.Context, ledger *client.Client, event scenario.Event) (protocol.Header, error) {
	if err := sleepUntil(ctx, addMilliseconds(r.startTime, event.AtMs)); err != nil {
		return protocol.Header{}, err
	}
	readContext, cancel := context.WithTimeout(ctx, enactmentTimeout)
	defer cancel()
	state, err := governance.FetchState(readContext, ledger)
	if err != nil {
		return protocol.Header{}, err
	}
	action, err := state.NewParameterAction([]string{fmt.Sprint("block_interval_ms=", event.BlockIntervalMs)})
	if err != nil {
		return protocol.Header{}, err
	}
	return r.network.EnactActions(ctx, ledger, action)
}

func (r *runner) recordRegions(ctx context.Context, ledger *client.Client) (last protocol.Header, err error) {
	regions := r.network.buildRegions()
	var actions []protocol.Action
	for index, validator := range r.network.Genesis.Validators {
		actions = append(actions, protocol.SetRegion{PublicKey: validator.PublicKey, Region: regions.GetName(index)})
	}
	for chunk := range slices.Chunk(append(actions, protocol.SetPreferredRegions{Regions: regions.Preferred}), protocol.MaxProposalActions) {
		if last, err = r.network.EnactActions(ctx, ledger, chunk...); err != nil {
			return last, err
		}
	}
	return last, nil
}

// startGovernance returns a function that waits for the end of runGovernance, and adds its results to the summary.
func (r *runner) startGovernance(ctx context.Context, endTime time.Time) (finish func()) {
	var enactments []Enactment
	var group errgroup.Group
	group.Go(func() (err error) {
		enactments, err = r.runGovernance(ctx, endTime)
		return err
	})
	return func() {
		if err := group.Wait(); !errors.Is(err, context.Canceled) {
			r.summary.addFailure(err)
		}
		r.summary.Enactments = enactments
	}
}

// findBlockIntervalMs returns the interval at atMs on the trace's clock.
func findBlockIntervalMs(initialMs uint64, enactments []Enactment, atMs int64) uint64 {
	for _, enactment := range slices.Backward(enactments) {
		if enactment.BlockIntervalMs != 0 && enactment.AtMs <= atMs {
			return enactment.BlockIntervalMs
		}
	}
	return initialMs
}
