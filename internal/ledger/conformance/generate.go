package conformance

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

const (
	generatedAccountCount = 200
	// unfundedAccountCount accounts after the funded ones start with no balance.
	unfundedAccountCount = 20
	// MinBlocksPerVersion suffices to signal, schedule and confirm a version.
	MinBlocksPerVersion = ActivationDelay + 1
	// MaxGeneratedTransactions bounds the memory of one version's blocks.
	MaxGeneratedTransactions = 100_000
)

// Options select a generated chain. Equal options yield the same chain in
// every release that supports LastVersion.
type Options struct {
	Seed uint64
	// LastVersion is the last version that the chain activates, starting from 1.
	LastVersion          protocol.Version
	BlocksPerVersion     int
	TransactionsPerBlock int
}

// Validate checks the options against the versions of registry.
func (o Options) Validate(registry *rules.Registry) error {
	if count := len(registry.Supported()); o.LastVersion == 0 || int(o.LastVersion) > count {
		return fmt.Errorf("protocol version is %d, this release supports 1 to %d", o.LastVersion, count)
	}
	if o.BlocksPerVersion < MinBlocksPerVersion {
		return fmt.Errorf("block count is %d, minimum is %d", o.BlocksPerVersion, MinBlocksPerVersion)
	}
	if o.TransactionsPerBlock < 1 || o.TransactionsPerBlock > MaxGeneratedTransactions/o.BlocksPerVersion {
		return fmt.Errorf("%d blocks of %d transactions are outside the range of 1 to %d transactions per version",
			o.BlocksPerVersion, o.TransactionsPerBlock, MaxGeneratedTransactions)
	}
	return nil
}

type generator struct {
	*Chain
	// The output of PCG is fixed, unlike the derived distributions of rand.Rand.
	random *rand.PCG
}

// transactionGenerators holds, for each version, a generator of the formats
// that it introduced or executes differently.
var transactionGenerators = map[protocol.Version]func(*generator) *protocol.Transaction{
	1: generatePayment,
	2: generateReferenceTransfer,
	3: generateSettlement,
	4: generateKeyedPayment,
	5: generateFrozenBurnStep,
	6: generateRecordOperation,
}

// GenerateChain returns a pseudorandom chain with successful and failed
// transactions, validator set changes, activations and invalid blocks.
func GenerateChain(registry *rules.Registry, options Options) (*Chain, error) {
	if err := options.Validate(registry); err != nil {
		return nil, err
	}
	chain, err := NewChain(registry, 1, []uint64{4, 3, 2, 1}, generatedAccountCount)
	if err != nil {
		return nil, err
	}
	g := &generator{Chain: chain, random: rand.NewPCG(options.Seed, 0)}
	for index := range int(options.LastVersion) * options.BlocksPerVersion {
		if err := g.offerInactiveFormat(); err != nil {
			return nil, err
		}
		input := g.generateInput(options.TransactionsPerBlock)
		if (index+MinBlocksPerVersion)%options.BlocksPerVersion == 0 {
			input.Transactions = append(input.Transactions, g.generateSystemTransactions(min(g.System.Version+1, options.LastVersion))...)
		}
		if _, err := g.AppendBlock("", input); err != nil {
			return nil, err
		}
	}
	return chain, nil
}

func (g *generator) generateInput(transactionCount int) rules.Input {
	input := g.NewInput()
	if target, isDue := g.System.FindDueUpgrade(g.Header.Height + 1); isDue {
		input.NextVersion = target.Version
	}
	for len(input.Transactions) < transactionCount {
		if generate := transactionGenerators[protocol.Version(1+g.drawIndex(int(g.System.Version)))]; generate != nil {
			input.Transactions = append(input.Transactions, generate(g))
		}
	}
	return input
}

// offerInactiveFormat records a block with a transaction of the next version.
func (g *generator) offerInactiveFormat() error {
	key := DeriveAccountKey(0)
	body := g.NewBody(g.drawTransfer(), key)
	body.Format.Version = g.System.Version + 1
	transaction, err := body.Sign(key)
	if err != nil {
		return err
	}
	if _, err := g.AppendBlock("inactive format", g.NewInput(transaction)); !errors.Is(err, rules.ErrInvalidBlock) {
		return fmt.Errorf("a block with a transaction of inactive version %d was not rejected", body.Format.Version)
	}
	return nil
}

// generateSystemTransactions signals readyVersion and changes one validator's power.
func (g *generator) generateSystemTransactions(readyVersion protocol.Version) protocol.Transactions {
	validators := g.System.NextValidators
	action := protocol.SetPower{PublicKey: validators.At(g.drawIndex(validators.Len())).PublicKey, Power: uint64(1 + g.drawIndex(9))}
	propose := g.SignOperation(protocol.Propose{Actions: []protocol.Action{action}}, DeriveValidatorKey(0))
	approve := protocol.Approve{ProposalID: protocol.ComputeProposalID(propose.ID())}
	signal := protocol.Signal{Counter: g.Header.Height, Versions: g.Registry.Supported()[:readyVersion]}
	transactions := protocol.Transactions{propose}
	for index := range validators.Len() {
		key := DeriveValidatorKey(index)
		transactions = append(transactions, g.SignOperation(approve, key), g.SignOperation(signal, key))
	}
	return transactions
}

func generatePayment(g *generator) *protocol.Transaction {
	transfer := g.drawTransfer()
	switch g.drawIndex(10) {
	case 0:
		return g.SignOperation(protocol.Mint(transfer), DeriveAccountKey(g.drawIndex(AssetCount)))
	case 1:
		return g.SignOperation(protocol.Burn{Asset: transfer.Asset, Amount: transfer.Amount}, DeriveAccountKey(g.drawIndex(AssetCount)))
	default:
		return g.SignOperation(transfer, DeriveAccountKey(g.drawAccountIndex()))
	}
}

func (g *generator) drawTransfer() protocol.Transfer {
	const edgeCasePeriod = 40
	transfer := protocol.Transfer{
		To: DeriveAddress(g.drawAccountIndex()), Asset: protocol.AssetID(g.drawIndex(AssetCount)),
		Amount: protocol.NewAmount(uint64(1 + g.drawIndex(OpeningBalance/2))),
	}
	if g.drawIndex(edgeCasePeriod) == 0 {
		transfer.Asset = AssetCount
	}
	if g.drawIndex(edgeCasePeriod) == 0 {
		transfer.Amount = protocol.MaxAmount()
	}
	return transfer
}

// drawAccountIndex favors low indexes, so that transactions conflict.
func (g *generator) drawAccountIndex() int {
	return g.drawIndex(1 + g.drawIndex(generatedAccountCount+unfundedAccountCount))
}

func (g *generator) drawIndex(count int) int { return int(g.random.Uint64() % uint64(count)) }
