package reconciliation

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/vfs"
)

func (a Account) formatProofPrefix() string { return fmt.Sprintf("%s-%d-", a.Address, a.AssetID) }

// formatProofName returns names that sort in order of time.
func (a Account) formatProofName(timeMs uint64) string {
	return fmt.Sprintf("%s%015d.json", a.formatProofPrefix(), timeMs)
}

// SaveProof stores a proof of the current balance.
func (a Account) SaveProof(ctx context.Context) (*client.Balance, error) {
	balance, proof, err := a.Ledger.GetBalanceProof(ctx, a.Address, a.AssetID)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(proof)
	if err != nil {
		return nil, err
	} else if err := os.MkdirAll(a.ProofDirectory, 0o700); err != nil {
		return nil, err
	}
	return balance, vfs.WriteFileAtomically(vfs.OS, filepath.Join(a.ProofDirectory, a.formatProofName(balance.Block.Header.TimeMs)), encoded)
}

// loadProofs returns the last stored balance before the period, or else zero at genesis,
// and the first stored balance at or after its last millisecond.
func (a Account) loadProofs(ctx context.Context, period Period) (query client.ReconciliationQuery, err error) {
	files, err := os.ReadDir(a.ProofDirectory)
	if err != nil {
		return query, err
	}
	var openingName, closingName string
	prefix, firstName, lastName := a.formatProofPrefix(), a.formatProofName(period.StartMs), a.formatProofName(period.EndMs-1)
	for _, file := range files {
		switch name := file.Name(); {
		case !strings.HasPrefix(name, prefix) || len(name) != len(firstName):
		case name < firstName:
			openingName = name
		case name >= lastName && closingName == "":
			closingName = name
		}
	}
	query = client.ReconciliationQuery{Address: a.Address, Asset: a.AssetID, UsesIndex: a.UsesIndex}
	if query.Closing, err = a.loadProof(ctx, closingName); err == nil && openingName != "" {
		query.Opening, err = a.loadProof(ctx, openingName)
	}
	return query, err
}

func (a Account) loadProof(ctx context.Context, name string) (client.Balance, error) {
	path := filepath.Join(a.ProofDirectory, name)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return client.Balance{}, err
	}
	var proof client.BalanceProof
	if err := json.Unmarshal(encoded, &proof); err != nil {
		return client.Balance{}, fmt.Errorf("decode %s: %w", path, err)
	}
	balance, err := a.Ledger.VerifyBalanceProof(ctx, proof)
	if err != nil {
		return client.Balance{}, fmt.Errorf("verify %s: %w", path, err)
	} else if proof.Address != a.Address || proof.Asset != a.AssetID || name != a.formatProofName(balance.Block.Header.TimeMs) {
		return client.Balance{}, fmt.Errorf("%s proves another account, asset or time than its name states", path)
	}
	return *balance, nil
}
