package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"nerova.example/ledger/protocol"
)

// The statuses of a record. Only statusPending changes.
const (
	statusPending = "pending"
	// statusPaid has a receipt of the record's transaction.
	statusPaid = "paid"
	// statusKeyConsumed means that an earlier transaction with the record's key
	// succeeded, and that its receipt is not at hand. It must not be paid again.
	statusKeyConsumed = "key_consumed"
	// statusCanceled means that the record was not paid and never will be.
	statusCanceled = "canceled"
)

// payer is the scope of an idempotency key. For any other, the same key is still open.
type payer struct {
	Genesis protocol.Hash    `json:"genesis"`
	Account protocol.Address `json:"account"`
}

// record is one row of the outbox. ID, Payer, Transfer and Key are written together and never change.
type record struct {
	ID       string                  `json:"id"`
	Payer    payer                   `json:"payer"`
	Transfer protocol.Transfer       `json:"transfer"`
	Key      protocol.IdempotencyKey `json:"idempotency_key"`
	Status   string                  `json:"status"`
	// Transaction is the latest signed copy. It is stored only to obtain its receipt.
	Transaction []byte `json:"transaction,omitempty"`
	Receipt     []byte `json:"receipt,omitempty"`
	// Failure is why the key was canceled.
	Failure string `json:"failure,omitempty"`
}

// database represents a table of the application's own database, as one JSON file.
type database struct {
	directory *os.File
	records   []*record
}

// openDatabase locks the directory at path until the process ends.
func openDatabase(path string) (*database, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	d := &database{directory: directory}
	contents, err := os.ReadFile(d.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return d, nil
	} else if err != nil {
		return nil, err
	}
	return d, json.Unmarshal(contents, &d.records)
}

func (d *database) getPath() string { return filepath.Join(d.directory.Name(), "outbox.json") }

// commitRecords replaces the file atomically and durably.
func (d *database) commitRecords() error {
	file, err := os.Create(d.getPath() + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(d.records), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), d.getPath()), d.directory.Sync())
}
