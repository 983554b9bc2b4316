package checker

import (
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/checker/model"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// probe holds one account's balance of asset 0, indexed by height.
type probe struct {
	key     protocol.Hash
	amounts []protocol.Amount
}

// modelReplay runs the chain through the ledger model.
type modelReplay struct {
	ledger     *model.Ledger
	governance *model.Governance
	probes     map[uint64]*probe
	summary    *HistorySummary
}

func newModelReplay(config Config, summary *HistorySummary) (*modelReplay, error) {
	assets := make([]model.Asset, len(config.Genesis.Assets))
	for index, asset := range config.Genesis.Assets {
		assets[index] = model.Asset{Issuer: asset.Issuer, Supply: asset.Supply}
	}
	ledger, err := model.NewLedger(assets, entryfile.Read(config.BalancesPath), config.FillerBalances)
	if err != nil {
		return nil, err
	}
	ledger.SetGenesisPolicy(config.Genesis.Version, config.Genesis.PaymentRetentionMs)
	replay := &modelReplay{ledger: ledger, probes: map[uint64]*probe{}, summary: summary}
	validators := config.Genesis.Checkpoint().NextValidators.Validators()
	replay.governance = model.NewGovernance(ledger, validators, config.Genesis.Parameters)
	replay.governance.SetGenesisRegions(validators, config.Genesis.GetRegions())
	for _, account := range loadgen.ListProbedAccounts() {
		replay.probes[account] = &probe{key: protocol.ComputeBalanceKey(loadgen.DeriveKey(account).PublicKey().Address(), 0)}
	}
	replay.recordState()
	return replay, nil
}

func (m *modelReplay) replayBlock(record *blocklog.Record) {
	if err := m.governance.CheckConfirmation(&record.Header); err != nil {
		m.summary.Violations.addf(KindEarlyActivation, "%v", err)
	}
	for index, transaction := range record.Transactions {
		if isValidatorOperation(transaction) && !isPruneOrExpiry(transaction) {
			if err := m.governance.ApplyResult(&record.Header, transaction, record.Results[index].Code); err != nil {
				m.summary.Violations.addf(KindWrongResult, "%s: %v", describeTransaction(record, index), err)
			}
			continue
		}
		expected, err := m.ledger.ExecuteTransaction(&record.Header, transaction)
		if err != nil {
			m.summary.Violations.addf(KindInvalidTransaction, "%s: %v", describeTransaction(record, index), err)
		} else if actual := record.Results[index].Code; actual != expected {
			m.summary.Violations.addf(KindWrongResult, "%s has result %s, expected %s", describeTransaction(record, index), actual, expected)
		}
	}
	m.recordState()
}

func (m *modelReplay) recordState() {
	m.summary.ModelDigests = append(m.summary.ModelDigests, m.ledger.Digest())
	for _, probe := range m.probes {
		probe.amounts = append(probe.amounts, m.ledger.GetAmount(probe.key))
	}
}

// checkBalanceRead requires that the read's height was replayed.
func (m *modelReplay) checkBalanceRead(read loadgen.BalanceRead) {
	if probe := m.probes[read.Account]; probe == nil {
		m.summary.Violations.addf(KindIncompleteCheck, "account %d was read, but the model does not track it", read.Account)
	} else if expected := probe.amounts[read.Height]; read.Amount != expected {
		m.summary.Violations.addf(KindWrongBalance, "account %d was read with balance %s at height %d, expected %s",
			read.Account, read.Amount, read.Height, expected)
	}
}
