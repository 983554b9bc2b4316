package main

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	accountCount = 20_000
	// nodeSkew is the Zipf exponent over nodes, as in the reference workload.
	nodeSkew = 0.5
	// A transaction's nonce holds its arrival time above the index of its origin.
	originBitCount = 16
)

func deriveKey(role string, index int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, role, index)))
}

func getOrigin(transaction *protocol.Transaction) int { return int(uint16(transaction.Nonce())) }

func getArrivalTime(transaction *protocol.Transaction) time.Duration {
	return time.Duration(transaction.Nonce() >> originBitCount)
}

func (t *trial) computeLocalRate() float64 {
	if t.hasSingleOrigin {
		if t.index == 0 {
			return float64(t.rate)
		}
		return 0
	}
	totalWeight := 0.0
	for index := range t.keys {
		totalWeight += math.Pow(float64(index+1), -nodeSkew)
	}
	return float64(t.rate) * math.Pow(float64(t.index+1), -nodeSkew) / totalWeight
}

// generateLoad signs this validator's Poisson arrivals ahead of the measurement.
// They end one interval before the last cutoff, so that all of them can commit.
func (t *trial) generateLoad() error {
	rate, random := t.computeLocalRate(), rand.New(rand.NewPCG(uint64(t.index), 0))
	accounts := make([]*protocol.PrivateKey, accountCount)
	for seconds := random.ExpFloat64() / rate; seconds < t.getCutoff(t.blockCount-1).Seconds(); seconds += random.ExpFloat64() / rate {
		account := random.IntN(accountCount)
		if accounts[account] == nil {
			accounts[account] = deriveKey("account", account)
		}
		key, nonce := accounts[account], uint64(seconds*float64(time.Second))<<originBitCount|uint64(t.index)
		transfer := protocol.Transfer{Amount: protocol.NewAmount(1)}
		transaction, err := protocol.NewBody(genesis, uint64(t.startTime.UnixMilli()), nonce, transfer, key.PublicKey()).Sign(key)
		if err != nil {
			return err
		}
		t.unsent = append(t.unsent, transaction)
		if t.isMeasured(getArrivalTime(transaction)) {
			t.result.Latency.ExpectedCount++
		}
	}
	return nil
}

// takeArrivals returns the transactions that arrived since the last call.
func (t *trial) takeArrivals() (arrived protocol.Transactions) {
	now := time.Since(t.startTime)
	count := sort.Search(len(t.unsent), func(index int) bool { return getArrivalTime(t.unsent[index]) > now })
	arrived, t.unsent = t.unsent[:count:count], t.unsent[count:]
	return arrived
}
