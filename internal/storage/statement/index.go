// Package statement indexes committed transactions by account.
//
// The index follows the block log on a goroutine of its own and stores only
// positions. It is derived data: a crash loses its last heights and a deleted
// directory loses all, and either way they are indexed again.
package statement

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

const (
	retryDelay = 250 * time.Millisecond
	// memtableSize holds about 400,000 keys, or a minute at 3,000 tx/s.
	memtableSize = 32 << 20
	// minAvailableSize is the disk space that the index leaves to the node.
	minAvailableSize = 1 << 30
)

// progressKey maps to the genesis hash and the last indexed height. Its length
// differs from that of every position key.
var progressKey = []byte("progress")

// Source is the chain to index. Its methods are called concurrently.
type Source interface {
	GetGenesis() protocol.Checkpoint
	GetLastHeader() *protocol.CertifiedHeader
	GetEarliestHeight() uint64
	WaitForHeight(ctx context.Context, height uint64) error
	ReadEncodedBlock(height uint64) ([]byte, error)
	ReadResults(height uint64) ([]protocol.Result, error)
}

// Index maps accounts to the positions of their transactions.
type Index struct {
	directory     string
	source        Source
	genesis       protocol.Hash
	logger        *slog.Logger
	database      *pebble.DB
	indexedHeight atomic.Uint64
	blocks        *blockCache
	stop          context.CancelFunc
	stopped       chan struct{}
}

// Start opens the index in directory and keeps it current until Close.
func Start(directory string, source Source, logger *slog.Logger) (*Index, error) {
	x := &Index{
		directory: directory, source: source, genesis: source.GetGenesis().Header.ComputeHash(), logger: logger,
		blocks: newBlockCache(source), stopped: make(chan struct{}),
	}
	if err := x.openDatabase(); err != nil {
		logger.Warn("rebuilding the statement index", "error", err)
		if err := errors.Join(os.RemoveAll(directory), x.openDatabase()); err != nil {
			return nil, fmt.Errorf("open the statement index in %s: %w", directory, err)
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	x.stop = stop
	go x.followChain(ctx)
	return x, nil
}

// Close must follow the last call of ReadPage.
func (x *Index) Close() error {
	x.stop()
	<-x.stopped
	// On a full disk a flush never ends, and it only saves indexing again.
	if flushed, err := x.database.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-time.After(time.Second):
		}
	}
	return x.database.Close()
}

func (x *Index) openDatabase() (err error) {
	// The block log is the write-ahead log. Memtables are flushed whole and in
	// order, so the stored progress never exceeds the stored positions.
	x.database, err = pebble.Open(x.directory, &pebble.Options{
		DisableWAL: true, MemTableSize: memtableSize, Logger: databaseLogger{x.logger},
		// By default, a corrupt table ends the process.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			x.logger.Error("the statement index is corrupt: stop the node and delete its directory", "directory", x.directory, "file", info.Path)
		}},
	})
	if err != nil {
		return err
	}
	if err := x.loadProgress(); err != nil {
		return errors.Join(err, x.database.Close())
	}
	return nil
}

func (x *Index) loadProgress() error {
	value, closer, err := x.database.Get(progressKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	height, isSameNetwork := bytes.CutPrefix(value, x.genesis[:])
	if !isSameNetwork || len(height) != 8 {
		return errors.New("the index belongs to another network")
	}
	x.indexedHeight.Store(binary.BigEndian.Uint64(height))
	return nil
}

// followChain repeats a height that fails: skipping it would omit payments silently.
func (x *Index) followChain(ctx context.Context) {
	defer close(x.stopped)
	var loggedHeight uint64
	for ctx.Err() == nil {
		height := max(x.indexedHeight.Load()+1, x.source.GetEarliestHeight())
		err := x.source.WaitForHeight(ctx, height)
		if err == nil {
			if err = x.indexBlock(height); err != nil && height != loggedHeight {
				loggedHeight = height
				x.logger.Error("the statement index cannot advance", "height", height, "error", err)
			}
		}
		if err != nil {
			select {
			case <-ctx.Done():
			case <-time.After(retryDelay):
			}
		}
	}
}

func (x *Index) indexBlock(height uint64) error {
	if usage, err := pebblevfs.Default.GetDiskUsage(x.directory); err == nil && usage.AvailBytes < minAvailableSize {
		return fmt.Errorf("disk has %d bytes available, minimum is %d", usage.AvailBytes, minAvailableSize)
	}
	_, transactions, err := readBlock(x.source, height)
	if err != nil {
		return err
	}
	keys, err := listKeys(height, transactions)
	if err != nil {
		return err
	}
	batch := x.database.NewBatch()
	defer batch.Close()
	for index := range keys {
		if err := batch.Set(keys[index][:], nil, nil); err != nil {
			return err
		}
	}
	progress := binary.BigEndian.AppendUint64(bytes.Clone(x.genesis[:]), height)
	if err := errors.Join(batch.Set(progressKey, progress, nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	x.indexedHeight.Store(height)
	return nil
}

// positionKey is an address, a height and a transaction index.
type positionKey [protocol.HashSize + 8 + 4]byte

func encodeKey(address protocol.Address, height uint64, index uint32) (key positionKey) {
	copy(key[:], address[:])
	binary.BigEndian.PutUint64(key[protocol.HashSize:], height)
	binary.BigEndian.PutUint32(key[protocol.HashSize+8:], index)
	return key
}

func decodeKey(key []byte) (height uint64, index uint32) {
	return binary.BigEndian.Uint64(key[protocol.HashSize:]), binary.BigEndian.Uint32(key[protocol.HashSize+8:])
}

// listKeys returns the distinct keys of a block in order.
func listKeys(height uint64, transactions protocol.Transactions) ([]positionKey, error) {
	keys := make([]positionKey, 0, 2*len(transactions))
	for index, transaction := range transactions {
		decoded, err := payment.Decode(transaction.Body())
		if err != nil {
			return nil, fmt.Errorf("transaction %s: %w", transaction.ID(), err)
		}
		for _, leg := range decoded.Legs {
			for _, address := range [...]*protocol.Address{leg.From, leg.To} {
				if address != nil {
					keys = append(keys, encodeKey(*address, height, uint32(index)))
				}
			}
		}
	}
	slices.SortFunc(keys, func(a, b positionKey) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keys), nil
}

func readBlock(source Source, height uint64) (*protocol.CertifiedHeader, protocol.Transactions, error) {
	encoded, err := source.ReadEncodedBlock(height)
	if err != nil {
		return nil, nil, err
	}
	r := codec.NewReader(encoded)
	header, transactions := protocol.ReadCertifiedHeader(r), protocol.ReadTransactions(r)
	return &header, transactions, r.Finish()
}

// databaseLogger implements pebble.Logger.
type databaseLogger struct{ logger *slog.Logger }

func (l databaseLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("statement index", "message", fmt.Sprintf(format, arguments...))
}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("statement index", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return, by Pebble's contract.
func (databaseLogger) Fatalf(format string, arguments ...any) {
	panic("statement index (delete data/statements to rebuild it): " + fmt.Sprintf(format, arguments...))
}
