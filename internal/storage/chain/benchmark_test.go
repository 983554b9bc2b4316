package chain

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// BenchmarkBlock reports the median wall time of each stage for 30,000 transfers
// between Zipf accounts, received in six segments.
func BenchmarkBlock(b *testing.B) {
	const segmentCount, segmentSize = 6, 5000
	random := rand.New(rand.NewPCG(1, 1))
	var balances []trie.Entry
	keys := make([]protocol.PublicKey, 2*segmentCount*segmentSize)
	for index := range keys {
		rank := int(math.Pow(1e7, random.Float64()))
		keys[index] = protocol.PublicKey{byte(rank), byte(rank >> 8), byte(rank >> 16)}
		balances = append(balances, genesis.NewBalanceEntry(keys[index].Address(), 0, protocol.NewAmount(1e9)))
	}
	f := newFixtureAtVersion(b, protocol.Version(release.Number), balances...)
	f.store.WarmUpCaches()
	var segments [][]byte
	for segmentKeys := range slices.Chunk(keys, 2*segmentSize) {
		segments = append(segments, f.encodeUnsignedTransfers(segmentKeys))
	}

	durations, evictionBuffer := map[string][]time.Duration{}, make([]byte, 64<<20)
	for b.Loop() {
		var transactions protocol.Transactions
		var decoding, prefetching time.Duration
		for _, encoded := range segments {
			startedAt := time.Now()
			decoded := protocol.ReadTransactions(codec.NewReader(encoded))
			decodedAt := time.Now()
			f.Prefetch(decoded)
			decoding, prefetching = decoding+decodedAt.Sub(startedAt), prefetching+time.Since(decodedAt)
			transactions = append(transactions, decoded...)
		}
		// On a validator, the processor's caches no longer hold the segments when the block closes.
		for offset := 0; offset < len(evictionBuffer); offset += 64 {
			evictionBuffer[offset]++
		}
		executed, err := f.Execute(f.Head(), f.reference.NewInput(transactions...))
		require.NoError(b, err)
		for unit, duration := range map[string]time.Duration{
			"decode-ms": decoding, "prefetch-ms": prefetching, "rules-ms": executed.RulesDuration, "state-ms": executed.HashingDuration,
		} {
			durations[unit] = append(durations[unit], duration)
		}
	}
	for unit, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds()*1000, unit)
	}
}

// encodeUnsignedTransfers takes a sender and a recipient from keys for each transfer.
func (f *fixture) encodeUnsignedTransfers(keys []protocol.PublicKey) []byte {
	var transactions protocol.Transactions
	for pair := range slices.Chunk(keys, 2) {
		body := f.reference.NewBody(protocol.Transfer{To: pair[1].Address(), Amount: protocol.NewAmount(5)})
		body.Genesis, body.Signers = f.Head().System.Genesis, pair[:1]
		transaction, err := body.AttachSignatures(protocol.Signature{})
		require.NoError(f.t, err)
		transactions = append(transactions, transaction)
	}
	return codec.Encode(transactions)
}
