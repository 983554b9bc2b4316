package node

import (
	"math/rand/v2"
	"time"

	"nerova.example/ledger/internal/node/retention"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

const (
	recordSweepInterval = 250 * time.Millisecond
	pruneValidityMs     = 60_000
)

// recordPruner submits this validator's share of the expired payment records for deletion.
type recordPruner struct {
	node    *Node
	signer  votingkey.Key
	sweeper retention.Sweeper
}

func (p *recordPruner) pruneRecords() {
	n := p.node
	if n.checkAvailability() != nil {
		return
	}
	transactions, err := p.buildTransactions()
	if err != nil {
		n.logger.Error("cannot find the expired payment records", "error", err)
		n.stopIfCorrupt(err)
	}
	if len(transactions) > 0 {
		// Without priority, the load that grows the state would also keep it from shrinking.
		cancel := n.Submit(transactions, func([]nodeinfo.Outcome) {}, nodeinfo.SubmitOptions{HasPriority: true})
		cancel()
	}
}

func (p *recordPruner) buildTransactions() (transactions [][]byte, _ error) {
	head, view := p.node.chain.AcquireView()
	defer view.Release()
	system := head.System
	index, isValidator := system.NextValidators.FindIndex(p.signer.PublicKey())
	if !isValidator || system.Version < record.Version {
		return nil, nil
	}
	operations, err := p.sweeper.Advance(retention.State{
		TimeMs: head.Header.TimeMs, Policy: system.PaymentPolicy, ValidatorIndex: index, ValidatorCount: system.NextValidators.Len(),
		Size: p.node.storage.state.GetStatistics().LiveSize, ListEntries: view.Entries,
	})
	for _, operation := range operations {
		body := protocol.NewBody(system.Genesis, head.Header.TimeMs+pruneValidityMs, rand.Uint64(), operation, p.signer.PublicKey())
		transaction, err := votingkey.SignTransaction(p.signer, body)
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, transaction.Bytes())
	}
	return transactions, err
}
