package sigverify

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
)

func newSmallVerifier() *Verifier { return &Verifier{successes: newSuccessCache(16)} }

func deriveKey(account uint64) *protocol.PrivateKey {
	var seed [protocol.SeedSize]byte
	binary.BigEndian.PutUint64(seed[:], account)
	return protocol.NewKeyFromSeed(seed)
}

func signTransaction(t require.TestingT, nonce int, accounts ...uint64) *protocol.Transaction {
	body := protocol.Body{Nonce: uint64(nonce)}
	var keys []*protocol.PrivateKey
	for _, account := range accounts {
		key := deriveKey(account)
		keys, body.Signers = append(keys, key), append(body.Signers, key.PublicKey())
	}
	transaction, err := body.Sign(keys...)
	require.NoError(t, err)
	return transaction
}

// signSkewedTransactions draws senders log-uniformly from 10 million accounts,
// which approximates a Zipf distribution with exponent 1.
func signSkewedTransactions(t require.TestingT, count int) protocol.Transactions {
	random := rand.New(rand.NewPCG(1, 2))
	transactions := make(protocol.Transactions, count)
	for index := range transactions {
		transactions[index] = signTransaction(t, index, uint64(math.Pow(1e7, random.Float64())))
	}
	return transactions
}

// flipSignatureBit returns a copy with the same ID. bit counts from the first signature.
func flipSignatureBit(t require.TestingT, transaction *protocol.Transaction, bit int) *protocol.Transaction {
	encoded := slices.Clone(transaction.Bytes())
	encoded[len(encoded)-transaction.SignerCount()*protocol.SignatureSize+bit/8] ^= 1 << (bit % 8)
	corrupted, err := protocol.DecodeTransaction(encoded)
	require.NoError(t, err)
	return corrupted
}

// lowestResponseBit is a bit of s: flipping it leaves a signature that decodes but is invalid.
const lowestResponseBit = 256

func findInvalidIndividually(transactions protocol.Transactions) (invalidIndexes []int) {
	for index, transaction := range transactions {
		if !transaction.VerifySignatures() {
			invalidIndexes = append(invalidIndexes, index)
		}
	}
	return invalidIndexes
}

func TestFindInvalidMatchesIndividualVerification(t *testing.T) {
	// One small cache serves every case, so that hits and evictions both occur.
	verifier := newSmallVerifier()
	rapid.Check(t, func(t *rapid.T) {
		transactions := make(protocol.Transactions, rapid.IntRange(0, 60).Draw(t, "count"))
		hints := make([]Hints, len(transactions))
		corruptionPeriod := rapid.SampledFrom([]int{1, 3, 40, 1000}).Draw(t, "corruptionPeriod")
		for index := range transactions {
			accounts := rapid.SliceOfN(rapid.Uint64Range(0, 9), 1, 3).Draw(t, "accounts")
			transactions[index] = signTransaction(t, rapid.IntRange(0, 20).Draw(t, "nonce"), accounts...)
			hints[index] = drawHints(t, transactions[index])
			if rapid.IntRange(1, corruptionPeriod).Draw(t, "corruption") == corruptionPeriod {
				bit := rapid.IntRange(0, 8*len(accounts)*protocol.SignatureSize-1).Draw(t, "bit")
				transactions[index] = flipSignatureBit(t, transactions[index], bit)
			}
		}
		expected := findInvalidIndividually(transactions)
		require.Equal(t, expected, verifier.FindInvalid(transactions, hints))
		require.Equal(t, expected, verifier.FindInvalid(transactions, nil), "second call")
	})
}

func TestFindInvalidLocatesInvalidSignaturesAtEveryIndex(t *testing.T) {
	valid := signSkewedTransactions(t, 65)
	for first := range valid {
		for _, expected := range [][]int{{first}, {first / 2, first}, {first / 3, first / 2, first}} {
			expected = slices.Compact(expected)
			transactions := slices.Clone(valid)
			for _, index := range expected {
				transactions[index] = flipSignatureBit(t, valid[index], lowestResponseBit)
			}
			require.Equal(t, expected, newSmallVerifier().FindInvalid(transactions, nil))
		}
	}
}

func TestFindInvalidSupportsConcurrentCallsOfSeveralBatches(t *testing.T) {
	transactions := slices.Repeat(signSkewedTransactions(t, 1000), maxBatchSize/1000+1)
	expected := []int{0, 700, 701, len(transactions) - 1}
	for _, index := range expected {
		transactions[index] = flipSignatureBit(t, transactions[index], lowestResponseBit)
	}
	verifier := newSmallVerifier() // Its evictions run concurrently too.
	results := make([][]int, 3)
	var callers sync.WaitGroup
	for index := range results {
		callers.Go(func() { results[index] = verifier.FindInvalid(transactions, nil) })
	}
	callers.Wait()
	require.Equal(t, [][]int{expected, expected, expected}, results)
}

func TestCacheDistinguishesEverySignatureOfOneID(t *testing.T) {
	verifier := newSmallVerifier()
	valid := signTransaction(t, 0, make([]uint64, protocol.MaxSigners)...)
	for bit := 0; bit < 8*protocol.MaxSigners*protocol.SignatureSize; bit += 250 {
		transactions := protocol.Transactions{flipSignatureBit(t, valid, bit), valid}
		require.Equal(t, valid.ID(), transactions[0].ID())
		require.Equal(t, []int{0}, verifier.FindInvalid(transactions, nil))
		require.Empty(t, verifier.successes.findMisses(transactions[1:]))
		require.Len(t, verifier.successes.findMisses(transactions[:1]), 1)
	}
}

func TestCacheDistinguishesBodiesWithOneSignature(t *testing.T) {
	verifier := newSmallVerifier()
	valid := signTransaction(t, 0, 1)
	require.Nil(t, verifier.FindInvalid(protocol.Transactions{valid}, nil))
	forged, err := protocol.Body{Nonce: 1, Signers: valid.Body().Signers}.AttachSignatures(valid.Signature(0))
	require.NoError(t, err)
	require.Equal(t, []int{0}, verifier.FindInvalid(protocol.Transactions{forged}, nil))
}

func TestCacheEvictsOldestEntryOfFullSet(t *testing.T) {
	cache := newSuccessCache(1)
	transactions := signSkewedTransactions(t, 3*cacheSetSize)
	for count := 1; count <= len(transactions); count++ {
		cache.add(cache.findMisses(transactions[count-1 : count]))
		evictedCount := max(0, count-cacheSetSize)
		require.Empty(t, cache.findMisses(transactions[evictedCount:count]))
		require.Len(t, cache.findMisses(transactions[:evictedCount]), evictedCount)
	}
}

// The undecodable signatures start, interrupt and end the runs of a key.
func TestFindInvalidResolvesDenseAndUndecodableSignatures(t *testing.T) {
	const highestResponseBit = 511
	transactions := signSkewedTransactions(t, 768)
	for index := range transactions {
		if bits := []int{0, lowestResponseBit, highestResponseBit}; index%7 < len(bits) {
			transactions[index] = flipSignatureBit(t, transactions[index], bits[index%7])
		}
	}
	require.Equal(t, findInvalidIndividually(transactions), newSmallVerifier().FindInvalid(transactions, ComputeAllHints(transactions)))
}

func measureFindInvalid(b *testing.B, name string, transactions protocol.Transactions, hints []Hints) {
	b.Helper()
	b.Run(name, func(b *testing.B) {
		verifier := New()
		clear(verifier.successes.sets) // Takes the page faults before the timer starts.
		for b.Loop() {
			// A new salt makes every lookup miss.
			binary.LittleEndian.PutUint64(verifier.successes.salt[:], rand.Uint64())
			verifier.FindInvalid(transactions, hints)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(transactions)), "ns/signature")
	})
}

// After the first iteration, the square roots of all keys are cached.
func BenchmarkFindInvalid(b *testing.B) {
	valid := signSkewedTransactions(b, 16_000)
	hints := ComputeAllHints(valid)
	for _, count := range []int{1, 5, 20, 300, 1000, 2000, 4000, 8000, 16_000} {
		measureFindInvalid(b, fmt.Sprintf("hinted/count=%d", count), valid[:count], hints[:count])
		measureFindInvalid(b, fmt.Sprintf("plain/count=%d", count), valid[:count], nil)
	}
	for _, invalidCount := range []int{0, 1, 4, 20, 100, 200, 2000} {
		transactions := slices.Clone(valid[:2000])
		for index := range invalidCount {
			transactions[index] = flipSignatureBit(b, valid[index], lowestResponseBit)
		}
		measureFindInvalid(b, fmt.Sprintf("invalid=%d", invalidCount), transactions, hints[:len(transactions)])
	}
}
