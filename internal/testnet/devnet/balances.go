package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	addressBatchSize    = 1 << 16
	minAddressChunkSize = 64
	lockRetryInterval   = 100 * time.Millisecond
)

// PrepareBalances returns the path of the sorted opening balances of a trace in
// cacheDirectory, and creates the file if it is missing. The file depends only
// on accounts, so runs with any seed or scenario share it. Of concurrent calls, one creates it and the others wait.
func PrepareBalances(ctx context.Context, cacheDirectory string, accounts loadgen.TraceHeader) (string, error) {
	if err := accounts.Validate(); err != nil {
		return "", err
	}
	name := fmt.Sprintf("balances-%d-%d-%v.entries", accounts.Accounts, accounts.Assets, accounts.InitialBalance)
	path, err := filepath.Abs(filepath.Join(cacheDirectory, name))
	if err != nil || fileExists(path) {
		return path, err
	}
	// cacheDirectory may be that of the network, whose lock the runner holds.
	lockDirectory := path + ".lock"
	if err := vfs.OS.MkdirAll(lockDirectory); err != nil {
		return "", err
	}
	lock, err := waitForDirectoryLock(ctx, lockDirectory)
	if err != nil {
		return "", err
	}
	if !fileExists(path) {
		err = writeBalances(ctx, path, accounts)
	}
	return path, errors.Join(err, lock.Close())
}

func waitForDirectoryLock(ctx context.Context, directory string) (io.Closer, error) {
	for {
		if lock, err := vfs.OS.LockDirectory(directory); !errors.Is(err, vfs.ErrLocked) {
			return lock, err
		}
		if err := periodic.Sleep(ctx, lockRetryInterval); err != nil {
			return nil, fmt.Errorf("wait for the lock of %s: %w", directory, err)
		}
	}
}

func writeBalances(ctx context.Context, path string, accounts loadgen.TraceHeader) error {
	sorter := entryfile.NewSorter(path)
	for first := uint64(0); first < accounts.Accounts; first += addressBatchSize {
		addresses, err := deriveAddresses(ctx, first, min(addressBatchSize, accounts.Accounts-first))
		if err != nil {
			return err
		}
		for _, address := range addresses {
			for asset := range protocol.AssetID(accounts.Assets) {
				if err := sorter.Add(genesis.NewBalanceEntry(address, asset, accounts.InitialBalance)); err != nil {
					return err
				}
			}
		}
	}
	return sorter.Finish()
}

func deriveAddresses(ctx context.Context, firstAccount, count uint64) ([]protocol.Address, error) {
	addresses := make([]protocol.Address, count)
	return addresses, parallel.ForEachRange(len(addresses), minAddressChunkSize, func(start, end int) error {
		for index := start; index < end; index++ {
			addresses[index] = loadgen.DeriveKey(firstAccount + uint64(index)).PublicKey().Address()
		}
		return ctx.Err()
	})
}
