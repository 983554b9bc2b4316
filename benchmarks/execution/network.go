package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// network is the chain of one validator.
type network struct {
	*chain.Chain
	store     *state.Store
	directory string
	random    *rand.Rand
	// reserved has the holds that no transaction has settled yet, oldest first.
	reserved []reservedHold
}

// deriveKey returns an arbitrary public key, which suffices because no signature is checked.
func deriveKey(index int) (key protocol.PublicKey) {
	binary.BigEndian.PutUint64(key[:], uint64(index))
	return key
}

func createGenesis(directory string, accountCount int) (*genesis.Document, error) {
	document := genesis.New("benchmark", 1_800_000_000_000, release.NewRegistry().Supported()[*version-1])
	document.AddValidator(conformance.DeriveValidatorKey(0).PublicKey(), 1, "operator", "")
	document.AddAsset(protocol.Asset{Code: "EUR", Scale: 2, Issuer: conformance.DeriveAddress(0)}, protocol.Amount{})
	balances := make([]genesis.Balance, accountCount)
	for index := range balances {
		balances[index] = genesis.Balance{Address: deriveKey(index).Address(), Amount: protocol.NewAmount(1e9)}
	}
	entries, err := document.SealBalances(balances)
	if err == nil {
		_, err = state.Import(vfs.OS, filepath.Join(directory, "state"), 0, entryfile.IterateSlice(entries))
	}
	if err != nil {
		return nil, err
	}
	return document, document.Save(filepath.Join(directory, "genesis.json"))
}

// openNetwork starts from a copy of the genesis state in directory, which it creates if necessary.
func openNetwork(directory string, accountCount int) (*network, error) {
	genesisDirectory := filepath.Join(directory, fmt.Sprintf("genesis-%d-%d", *version, accountCount))
	document, err := genesis.Load(filepath.Join(genesisDirectory, "genesis.json"))
	if errors.Is(err, os.ErrNotExist) {
		document, err = createGenesis(genesisDirectory, accountCount)
	}
	if err != nil {
		return nil, err
	}
	n := &network{directory: filepath.Join(directory, fmt.Sprintf("run-%d", os.Getpid())), random: rand.New(rand.NewPCG(1, 1))}
	if err := os.CopyFS(n.directory, os.DirFS(genesisDirectory)); err != nil {
		return nil, err
	}
	if n.store, err = state.Open(vfs.OS, filepath.Join(n.directory, "state"), state.Options{}); err != nil {
		return nil, err
	}
	n.store.WarmUpCaches()
	log, err := blocklog.Open(vfs.OS, filepath.Join(n.directory, "blocks"), blocklog.Options{})
	if err == nil {
		n.Chain, err = chain.Open(document.Checkpoint(), release.NewRegistry(), n.store, log)
	}
	return n, err
}

func (n *network) close() error {
	return errors.Join(n.Log().Close(), n.store.Close(), os.RemoveAll(n.directory))
}

func (n *network) drawKey() protocol.PublicKey {
	if *isUniform {
		return deriveKey(n.random.IntN(*accountCount))
	}
	return deriveKey(int(math.Pow(float64(*accountCount+1), n.random.Float64())) - 1)
}

// generateSegment returns unsigned transfers, laid out in memory like a received segment.
func (n *network) generateSegment(count int) protocol.Transactions {
	head, transactions := n.Head(), make(protocol.Transactions, count)
	for index := range transactions {
		var transfer protocol.Operation = protocol.Transfer{To: n.drawKey().Address(), Amount: protocol.NewAmount(1 + n.random.Uint64N(1000))}
		if *hasIDs {
			transfer = record.Payment{Operation: transfer, Details: record.Details{ID: fmt.Sprintf("inv-%x", n.random.Uint64()), Reference: "Invoice of January 2027"}}
		}
		body := protocol.NewBody(head.System.Genesis, head.Header.TimeMs+120_000, n.random.Uint64(), transfer, n.drawKey())
		if *hasHolds {
			operation, signer := n.drawHoldOperation(head.Header.TimeMs)
			body = protocol.NewBody(body.Genesis, body.ExpiryMs, body.Nonce, operation, signer)
		}
		transactions[index], _ = body.AttachSignatures(protocol.Signature{}) // It has one signer.
	}
	return protocol.ReadTransactions(codec.NewReader(codec.Encode(transactions)))
}

type reservedHold struct {
	hold.Hold
	payeeKey protocol.PublicKey
}

// drawHoldOperation alternates between reservations and settlements, of which each comes about a block after its reservation.
func (n *network) drawHoldOperation(timeMs uint64) (protocol.Operation, protocol.PublicKey) {
	if len(n.reserved) > *transferCount/2 {
		oldest := n.reserved[0]
		n.reserved = n.reserved[1:]
		return hold.Settle{Hold: oldest.Hold, Amount: oldest.Amount}, oldest.payeeKey
	}
	payerKey, payeeKey := n.drawKey(), n.drawKey()
	for payeeKey == payerKey {
		payeeKey = n.drawKey()
	}
	operation := hold.Reserve{
		Terms:   hold.Terms{DeadlineMs: timeMs + 20_000 + n.random.Uint64N(1000), DurationMs: 20_000, Payee: payeeKey.Address(), Amount: protocol.NewAmount(1 + n.random.Uint64N(1000))},
		Details: record.Details{ID: fmt.Sprintf("inv-%x", n.random.Uint64()), Reference: "Invoice of January 2027"},
	}
	n.reserved = append(n.reserved, reservedHold{operation.BuildHold(payerKey.Address()), payeeKey})
	return operation, payerKey
}

// commitBlock returns once the cache reflects the block.
func (n *network) commitBlock(executed *chain.Executed) error {
	system := n.Head().System
	ballot := protocol.Ballot{Version: protocol.Version(*version), Height: executed.Header.Height, Type: protocol.VotePrecommit, BlockHash: executed.Hash}
	vote, err := protocol.Vote{Ballot: ballot, Signature: conformance.DeriveValidatorKey(0).Sign(ballot.ComputeDigest(system.Genesis))}.Verify(system.Genesis, system.Validators)
	if err != nil {
		return err
	}
	certificate, err := protocol.BuildCertificate(system.Validators, []protocol.VerifiedVote{vote})
	if err == nil {
		_, err = n.Commit(executed, certificate)
	}
	_, view := n.AcquireView()
	defer view.Release()
	_, readErr := view.GetMany([]protocol.Hash{{}})
	return errors.Join(err, readErr)
}
