package main

import (
	"cmp"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// rpcDriver calls the API directly and verifies as an integrator's own client would.
type rpcDriver struct {
	*benchmark
	service nerovav1connect.LedgerServiceClient
}

func (b *benchmark) newJSONDriver(token string) rpcDriver {
	return b.newRPCDriver(token, &http.Transport{MaxIdleConnsPerHost: 1024}, connect.WithProtoJSON())
}

func (b *benchmark) newGRPCDriver(token string) rpcDriver {
	return b.newRPCDriver(token, &http.Transport{ForceAttemptHTTP2: true}, connect.WithGRPC())
}

func (b *benchmark) newRPCDriver(token string, transport *http.Transport, option connect.ClientOption) rpcDriver {
	transport.TLSClientConfig = b.tls.Clone()
	return rpcDriver{b, nerovav1connect.NewLedgerServiceClient(authorizedClient{transport, token}, "https://"+b.address, option)}
}

type authorizedClient struct {
	transport *http.Transport
	token     string
}

// Do implements connect.HTTPClient.
func (c authorizedClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.token)
	return c.transport.RoundTrip(request)
}

func (d rpcDriver) readStatus() error {
	status, err := d.service.GetStatus(d.ctx, &nerovav1.GetStatusRequest{})
	return cmp.Or(err, requireEqual("mode", "voting", status.GetMode()))
}

func (d rpcDriver) readBalance(address protocol.Address, expected protocol.Amount) error {
	response, err := d.service.GetBalance(d.ctx, &nerovav1.GetBalanceRequest{Address: address.String()})
	if err != nil {
		return err
	}
	block, blockError := d.decodeBlock(response.GetProof().GetCertifiedHeader())
	proof, proofError := codec.Decode(response.GetProof().GetProof(), trie.ReadProof)
	if err := errors.Join(blockError, proofError); err != nil {
		return err
	}
	value, proofError := proof.Verify(block.Header.StateRoot, protocol.ComputeBalanceKey(address, 0))
	actual, err := protocol.DecodeBalance(value)
	return cmp.Or(proofError, err, requireEqual("balance", expected, actual))
}

func (d rpcDriver) submitOne(transaction *protocol.Transaction) error {
	response, err := d.service.Submit(d.ctx, &nerovav1.SubmitRequest{Transaction: transaction.Bytes()})
	if err != nil {
		return err
	}
	receipt, err := codec.Decode(response.GetReceipt(), protocol.ReadReceipt)
	if err != nil {
		return err
	}
	return cmp.Or(d.verifyBlock(receipt.Block), receipt.VerifyInclusion(), requireSuccess(transaction, receipt))
}

func (d rpcDriver) submitMany(transactions protocol.Transactions) error {
	response, err := d.service.SubmitBatch(d.ctx, &nerovav1.SubmitBatchRequest{Transactions: listEncodings(transactions)})
	var answer batchResponse = response
	for err == nil {
		pendingIndexes := answer.GetPendingEntryIndexes()
		if err := d.verifyOutcomes(transactions, answer.GetOutcomes(), len(pendingIndexes)); err != nil || len(pendingIndexes) == 0 {
			return err
		}
		// The receipts of these entries did not fit the reply.
		var pending protocol.Transactions
		request := &nerovav1.WaitForReceiptsRequest{}
		for _, index := range pendingIndexes {
			pending, request.TransactionIds = append(pending, transactions[index]), append(request.TransactionIds, transactions[index].ID().String())
		}
		transactions = pending
		answer, err = d.service.WaitForReceipts(d.ctx, request)
	}
	return err
}

type batchResponse interface {
	GetOutcomes() *nerovav1.Outcomes
	GetPendingEntryIndexes() []uint64
}

func (d rpcDriver) verifyOutcomes(transactions protocol.Transactions, outcomes *nerovav1.Outcomes, pendingCount int) error {
	receiptCount := 0
	for _, group := range outcomes.GetBlocks() {
		block, err := d.decodeBlock(group.GetCertifiedHeader())
		for _, message := range group.GetReceipts() {
			if err := cmp.Or(err, verifyReceipt(transactions[message.GetEntryIndex()], message, block)); err != nil {
				return err
			}
			receiptCount++
		}
	}
	if refusals := outcomes.GetRefusals(); len(refusals) > 0 {
		return protocol.NewRefusal(protocol.RefusalCode(refusals[0].GetCode()), "%s", refusals[0].GetMessage())
	}
	return requireEqual("receipt count", len(transactions)-pendingCount, receiptCount)
}

func (d rpcDriver) readBlocks(fromHeight, toHeight uint64) (transactionCount int, err error) {
	stream, err := d.service.StreamBlocks(d.ctx, &nerovav1.StreamBlocksRequest{FromHeight: fromHeight, ToHeight: toHeight})
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	for stream.Receive() {
		block, blockError := d.decodeBlock(stream.Msg().GetCertifiedHeader())
		transactions, payloadError := codec.Decode(stream.Msg().GetTransactions(), protocol.ReadTransactions)
		results, resultsError := codec.Decode(stream.Msg().GetResults(), protocol.ReadResults)
		if err := cmp.Or(blockError, payloadError, resultsError, requireEqual("payload hash", block.Header.PayloadHash, transactions.ComputeHash()),
			requireEqual("receipts root", block.Header.ReceiptsRoot, protocol.NewReceiptsTree(results).Root())); err != nil {
			return 0, err
		}
		transactionCount += len(transactions)
	}
	return transactionCount, stream.Err()
}

func (d rpcDriver) readStatement(address protocol.Address, pageSize int) (entryCount int, err error) {
	response, err := d.service.GetStatement(d.ctx, &nerovav1.GetStatementRequest{Address: address.String(), PageSize: uint32(pageSize)})
	for _, group := range response.GetBlocks() {
		block, blockError := d.decodeBlock(group.GetCertifiedHeader())
		for _, entry := range group.GetEntries() {
			transaction, err := protocol.DecodeTransaction(entry.GetTransaction())
			if err == nil {
				err = cmp.Or(blockError, verifyReceipt(transaction, entry.GetReceipt(), block))
			}
			if err != nil {
				return 0, err
			}
			entryCount++
		}
	}
	return entryCount, err
}

func (b *benchmark) decodeBlock(encoded []byte) (*protocol.CertifiedHeader, error) {
	block, err := codec.Decode(encoded, protocol.ReadCertifiedHeader)
	return &block, cmp.Or(err, b.verifyBlock(&block))
}

func (b *benchmark) verifyBlock(block *protocol.CertifiedHeader) (err error) {
	if _, isVerified := b.verifiedBlocks.LoadOrStore(block.Header.ComputeHash(), true); !isVerified {
		_, err = block.Verify(b.genesisHash, b.genesis.Header.NextVersion, b.genesis.NextValidators)
	}
	return err
}

func verifyReceipt(transaction *protocol.Transaction, message *nerovav1.Receipt, block *protocol.CertifiedHeader) error {
	result, err := codec.Decode(message.GetResult(), protocol.ReadResult)
	receipt := &protocol.Receipt{Result: result, Index: message.GetIndex(), Block: block}
	for path := message.GetPath(); len(path) >= protocol.HashSize; path = path[protocol.HashSize:] {
		receipt.Path = append(receipt.Path, protocol.Hash(path))
	}
	return cmp.Or(err, receipt.VerifyInclusion(), requireSuccess(transaction, receipt))
}

func requireSuccess(transaction *protocol.Transaction, receipt *protocol.Receipt) error {
	return cmp.Or(requireEqual("ID", transaction.ID(), receipt.Result.ID), requireEqual("result", protocol.ResultSucceeded, receipt.Result.Code))
}

func listEncodings(transactions protocol.Transactions) (encodings [][]byte) {
	for _, transaction := range transactions {
		encodings = append(encodings, transaction.Bytes())
	}
	return encodings
}
