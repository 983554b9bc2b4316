//go:build ignore

// Command send_operations sends what a trace cannot express to a running devnet: changes of the validator
// set, the transfer on which defective builds diverge, and a format of version 5. It prints each answer as JSON.
//
//	go run experiments/audit/send_operations.go -directory DIRECTORY -seed SEED -start-time START ENDPOINT...
//
// DIRECTORY holds the output of generate_long_scenario.py, and a client machine's genesis.json, api.crt and client.token.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	defectiveAmount = 666
	// unprobedAccount and its successor are accounts whose balances no check of check_history.py depends on.
	unprobedAccount = 9000
	pollInterval    = 100 * time.Millisecond
)

var (
	ctx    = context.Background()
	logger = slog.New(slog.NewJSONHandler(os.Stdout, nil))
)

type operation struct {
	AtMs                int64            `json:"at_ms"`
	PowerChanges        []map[int]uint64 `json:"power_changes"`
	IsAtActivation      bool             `json:"is_at_activation"`
	DivergingValidators []int            `json:"diverging_validators"`
}

type sender struct {
	*client.Client
	seed          uint64
	endpointCount int
	// validators is in genesis order, with the powers after every prepared change.
	validators []protocol.Validator
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	directory, seed, startTime := flag.String("directory", ".", "input directory"), flag.Uint64("seed", 0, "seed of the run"), flag.Int64("start-time", 0, "Unix seconds")
	flag.Parse()
	var operations []operation
	requireValue(0, os.Chdir(*directory))
	requireValue(0, json.Unmarshal(requireValue(os.ReadFile("operations.json")), &operations))
	document := requireValue(genesis.Load("genesis.json"))
	s := sender{seed: *seed, endpointCount: flag.NArg(), validators: slices.Clone(document.Checkpoint().NextValidators.Validators())}
	s.Client = requireValue(client.New(client.Config{
		Endpoints: flag.Args(), Genesis: document.Hash(), TLS: requireValue(client.LoadTLSConfig("api.crt")),
		Token: strings.TrimSpace(string(requireValue(os.ReadFile("client.token")))),
	}))
	time.Sleep(time.Until(time.Unix(*startTime, 0)))
	go s.probeVersion5()
	for _, next := range operations {
		time.Sleep(time.Until(time.UnixMilli(*startTime*1000 + next.AtMs)))
		if next.DivergingValidators != nil {
			transfer := protocol.Transfer{To: loadgen.DeriveKey(unprobedAccount + 1).PublicKey().Address(), Amount: protocol.NewAmount(defectiveAmount)}
			s.settleOperation("defective_transfer", transfer, loadgen.DeriveKey(unprobedAccount))
		} else {
			s.changePowers(next)
		}
	}
}

// submitTransaction returns nil unless a random validator answers with a receipt.
func (s *sender) submitTransaction(label string, transaction *protocol.Transaction) *protocol.Receipt {
	receipt, err := s.Submit(ctx, transaction, client.WithEndpoint(rand.IntN(s.endpointCount)))
	if err != nil {
		logger.Info(label, "id", transaction.ID(), "error", err)
		return nil
	}
	logger.Info(label, "id", transaction.ID(), "height", receipt.Block.Header.Height, "version", receipt.Block.Header.Version, "code", receipt.Result.Code)
	return receipt
}

func (s *sender) settleOperation(label string, operation protocol.Operation, key *protocol.PrivateKey) protocol.TransactionID {
	transaction := requireValue(s.Sign(operation, key))
	for s.submitTransaction(label, transaction) == nil {
		time.Sleep(time.Second)
	}
	return transaction.ID()
}

// probeVersion5 sends a new transaction of version 5 each second, until one has a receipt.
func (s *sender) probeVersion5() {
	key := devnet.DeriveValidatorKey(s.seed, len(s.validators)-1)
	proposal := protocol.Propose{Actions: []protocol.Action{protocol.AuthorizeBurn{Holder: key.PublicKey().Address(), Amount: protocol.NewAmount(1)}}}
	for s.submitTransaction("version_5_format", requireValue(s.Sign(proposal, key))) == nil {
		time.Sleep(time.Second)
	}
}

// changePowers aims the first change at the block that confirms the next version, if next.IsAtActivation.
func (s *sender) changePowers(next operation) {
	var enactments []func()
	current := slices.Clone(s.validators)
	for _, change := range next.PowerChanges {
		enactments = append(enactments, s.prepareChange(change, current, len(enactments)))
	}
	for next.IsAtActivation {
		requestContext, cancel := context.WithTimeout(ctx, 5*pollInterval)
		status, err := s.GetUpgradeStatus(requestContext, client.WithEndpoint(rand.IntN(s.endpointCount/5)))
		cancel()
		if err == nil && status.GetScheduledHeight() != 0 && status.GetHeight()+1 >= status.GetScheduledHeight() {
			break
		} else if err == nil && status.GetScheduledHeight() != 0 {
			logger.Info("scheduled", "remaining_blocks", status.GetScheduledHeight()-status.GetHeight())
		}
		time.Sleep(pollInterval)
	}
	for _, enactChange := range enactments {
		enactChange()
	}
}

// prepareChange opens a proposal with nearly a quorum of current, and returns a function that adds the remaining approvals.
func (s *sender) prepareChange(powers map[int]uint64, current []protocol.Validator, proposerOffset int) func() {
	var actions []protocol.Action
	// The last validator is reserved for probeVersion5.
	var approvers []int
	for index := len(current) - 2 - proposerOffset; !holdsQuorum(s.validators, approvers); index = (index + len(current) - 1) % len(current) {
		if current[index].Power > 0 && s.validators[index].Power > 0 {
			approvers = append(approvers, index)
		}
	}
	earlyCount := len(approvers) - 1
	for holdsQuorum(current, approvers[:earlyCount]) {
		earlyCount--
	}
	for _, index := range slices.Sorted(maps.Keys(powers)) {
		validator, previousPower := &s.validators[index], s.validators[index].Power
		switch validator.Power = powers[index]; {
		case validator.Power == 0:
			actions = append(actions, protocol.RemoveValidator{PublicKey: validator.PublicKey})
		case previousPower == 0:
			actions = append(actions, protocol.AddValidator{Validator: *validator})
		default:
			actions = append(actions, protocol.SetPower{PublicKey: validator.PublicKey, Power: validator.Power})
		}
	}
	id := s.settleOperation("propose", protocol.Propose{Actions: actions}, devnet.DeriveValidatorKey(s.seed, approvers[0]))
	settleApprovals := func(label string, indexes []int) {
		var group sync.WaitGroup
		for _, index := range indexes {
			key := devnet.DeriveValidatorKey(s.seed, index)
			group.Go(func() { s.settleOperation(label, protocol.Approve{ProposalID: protocol.ComputeProposalID(id)}, key) })
		}
		group.Wait()
	}
	settleApprovals("approve", approvers[1:earlyCount])
	return func() { settleApprovals("enact", approvers[earlyCount:]) }
}

func holdsQuorum(validators []protocol.Validator, indexes []int) bool {
	var totalPower, heldPower uint64
	for index, validator := range validators {
		if totalPower += validator.Power; slices.Contains(indexes, index) {
			heldPower += validator.Power
		}
	}
	return 3*heldPower > 2*totalPower
}
