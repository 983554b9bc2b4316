package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"

	"github.com/cometbft/cometbft/mempool"
)

// A client sends a u8 length and a transaction. The node answers with the
// transaction's u64 nonce, which is its trace line, and an outcomeCode.
const (
	maxTransactionBytes = math.MaxUint8
	outcomeBytes        = 8 + 1
)

// submissionServer replaces JSON-RPC, so that the client interface is not what is measured.
type submissionServer struct {
	// submitters maps the nonce of a transaction in the mempool to its client's *batchWriter.
	submitters sync.Map
}

func (s *submissionServer) serveClients(ctx context.Context, listener net.Listener, pool mempool.Mempool) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go s.readSubmissions(ctx, connection, pool)
	}
}

// readSubmissions closes the connection at the first malformed transaction.
func (s *submissionServer) readSubmissions(ctx context.Context, connection net.Conn, pool mempool.Mempool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := bufio.NewReaderSize(connection, 64<<10), startBatchWriter(ctx, connection)
	for {
		length, err := reader.ReadByte()
		if err != nil {
			return
		}
		encoded := make([]byte, length)
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return
		}
		transaction, isValid := decodeTransfer(encoded)
		if !isValid {
			return
		}
		s.submitters.Store(transaction.Nonce(), writer)
		if err := insertTransaction(pool, encoded); err != nil {
			s.sendOutcome(transaction.Nonce(), codeNotAdmitted)
		}
	}
}

func insertTransaction(pool mempool.Mempool, encoded []byte) error {
	if applicationPool, isApplicationPool := pool.(*mempool.AppMempool); isApplicationPool {
		return applicationPool.InsertTx(encoded) // Its CheckTx would start a goroutine for each.
	}
	return pool.CheckTx(encoded, nil, mempool.TxInfo{})
}

func (s *submissionServer) hasSubmitter(nonce uint64) bool {
	_, isFound := s.submitters.Load(nonce)
	return isFound
}

func (s *submissionServer) sendOutcome(nonce uint64, code outcomeCode) {
	if writer, isFound := s.submitters.LoadAndDelete(nonce); isFound {
		writer.(*batchWriter).enqueueMessage(binary.BigEndian.AppendUint64(nil, nonce), []byte{byte(code)})
	}
}
