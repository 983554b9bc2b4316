package main

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"syscall"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
)

const (
	// openingBalance is what an account holds before its first use.
	openingBalance       = 1_000_000_000
	verificationInterval = 100 * time.Millisecond
	// Beyond maxUnverifiedCount, a transaction is first verified in its block.
	maxUnverifiedCount = 1 << 16
	// A transfer's payload is an address, an asset u32 and an amount u128.
	transferPayloadBytes = 32 + 4 + 16
)

// outcomeCode is both the ABCI result code and the answer to a client.
type outcomeCode uint8

const (
	codeSucceeded outcomeCode = iota
	codeInsufficientFunds
	codeInvalid
	codeReplayed
	codeNotAdmitted
)

// application is an in-memory ledger of one asset, with no state commitment.
type application struct {
	abci.BaseApplication
	startTime   time.Time
	sendOutcome func(nonce uint64, code outcomeCode)
	unverified  chan *protocol.Transaction

	// mutex also keeps a block from verifying what a background batch is verifying.
	mutex    sync.Mutex
	verifier *sigverify.Verifier
	// netCredits holds each balance minus openingBalance.
	netCredits map[protocol.Address]int64
	executed   map[protocol.Hash]struct{}
	blocks     []blockRecord
}

func newApplication(startTime time.Time, sendOutcome func(uint64, outcomeCode)) *application {
	return &application{
		startTime: startTime, sendOutcome: sendOutcome,
		unverified: make(chan *protocol.Transaction, maxUnverifiedCount), verifier: sigverify.New(),
		netCredits: map[protocol.Address]int64{}, executed: map[protocol.Hash]struct{}{},
	}
}

// CheckTx serves the mempool type "flood".
func (a *application) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if _, isValid := a.admitTransfer(request.Tx); !isValid {
		return &abci.ResponseCheckTx{Code: uint32(codeInvalid)}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

// admitTransfer accepts a transaction before its signature is verified. ABCI presents
// transactions one at a time, so this is what lets CometBFT use batch verification.
func (a *application) admitTransfer(encoded []byte) (*protocol.Transaction, bool) {
	transaction, isValid := decodeTransfer(encoded)
	if isValid {
		select {
		case a.unverified <- transaction:
		default:
		}
	}
	return transaction, isValid
}

func decodeTransfer(encoded []byte) (transaction *protocol.Transaction, isValid bool) {
	transaction, err := protocol.DecodeTransaction(encoded)
	return transaction, err == nil && transaction.Format() == protocol.Transfer{}.Format() && len(transaction.Payload()) == transferPayloadBytes
}

// verifyInBackground fills the verifier's cache ahead of FinalizeBlock.
func (a *application) verifyInBackground(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(verificationInterval)
		batch := make(protocol.Transactions, len(a.unverified))
		for index := range batch {
			batch[index] = <-a.unverified
		}
		a.mutex.Lock()
		a.verifier.FindInvalid(batch, nil)
		a.mutex.Unlock()
	}
}

// FinalizeBlock answers clients at once, without waiting for Commit.
func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	results := make([]*abci.ExecTxResult, len(request.Txs))
	var transfers protocol.Transactions
	var transferResults []*abci.ExecTxResult
	for index, encoded := range request.Txs {
		results[index] = &abci.ExecTxResult{Code: uint32(codeInvalid)}
		if transaction, isValid := decodeTransfer(encoded); isValid {
			transfers, transferResults = append(transfers, transaction), append(transferResults, results[index])
		}
	}
	invalidIndexes := a.verifier.FindInvalid(transfers, nil)
	for index, transaction := range transfers {
		code := codeInvalid
		if _, isInvalid := slices.BinarySearch(invalidIndexes, index); !isInvalid {
			code = a.executeTransfer(transaction)
		}
		transferResults[index].Code = uint32(code)
		a.sendOutcome(transaction.Nonce(), code)
	}

	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return nil, err
	}
	a.blocks = append(a.blocks, blockRecord{
		AtMs: time.Since(a.startTime).Milliseconds(), ExecutedCount: len(a.executed),
		CPUMs: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Milliseconds(), ParentRound: int(request.DecidedLastCommit.Round),
	})
	return &abci.ResponseFinalizeBlock{TxResults: results}, nil
}

func (a *application) executeTransfer(transaction *protocol.Transaction) outcomeCode {
	digest := transaction.ID().Digest()
	if _, isReplay := a.executed[digest]; isReplay {
		return codeReplayed
	}
	a.executed[digest] = struct{}{}
	payload, sender := transaction.Payload(), transaction.Signer(0).Address()
	amountHigh, amount := binary.BigEndian.Uint64(payload[36:]), binary.BigEndian.Uint64(payload[44:])
	if amountHigh != 0 || amount > uint64(openingBalance+a.netCredits[sender]) {
		return codeInsufficientFunds
	}
	a.netCredits[sender] -= int64(amount)
	a.netCredits[protocol.Address(payload[:32])] += int64(amount)
	return codeSucceeded
}

func (a *application) listBlocks() []blockRecord {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.blocks)
}
