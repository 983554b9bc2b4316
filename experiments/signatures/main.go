// Command signatures compares Ed25519 libraries and batch optimizations for
// journal/signature-verification.md. Run it on one core: taskset -c 0 go run .
// Candidates take turns on the same input, so that noise affects all equally.
package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"regexp"
	"slices"
	"syscall"

	circl "github.com/cloudflare/circl/sign/ed25519"
	"github.com/hdevalence/ed25519consensus"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
)

type candidate struct {
	name   string
	verify func(protocol.Transactions) bool
}

func main() {
	filter := flag.String("filter", "", "regular expression that selects candidates by name")
	callSize := flag.Int("size", 5000, "transactions in each call")
	count := flag.Int("count", 40_000, "measured transactions")
	warmupCount := flag.Int("warmup", 0, "senders that pass through the key caches before the measurement")
	invalidShare := flag.Float64("invalid", 0, "share of invalid signatures")
	flag.Parse()

	// Exponent 1 is outside the domain of rand.Zipf.
	random := rand.New(rand.NewPCG(1, 2))
	senders := rand.NewZipf(random, 1.0001, 1, 10_000_000)
	smallCache, largeCache := make([]cachedKey, 1<<14), make([]cachedKey, 1<<17)
	warmKeyCaches(senders, *warmupCount, smallCache, largeCache)
	pattern := regexp.MustCompile(*filter)
	candidates := slices.DeleteFunc(listCandidates(smallCache, largeCache), func(c candidate) bool {
		return !pattern.MatchString(c.name)
	})

	microseconds := make([][]float64, len(candidates))
	for range *count / *callSize {
		transactions, expected := signTransactions(random, senders, *callSize, *invalidShare)
		for _, index := range random.Perm(len(candidates)) {
			start := readCPUMicroseconds()
			if actual := candidates[index].verify(transactions); actual != expected {
				log.Fatalf("%s returned %t, expected %t", candidates[index].name, actual, expected)
			}
			microseconds[index] = append(microseconds[index], (readCPUMicroseconds()-start)/float64(*callSize))
		}
	}
	for index, candidate := range candidates {
		samples, sum := slices.Sorted(slices.Values(microseconds[index])), 0.0
		for _, sample := range samples {
			sum += sample
		}
		fmt.Printf("%-32s mean %6.2f µs, median %6.2f µs\n", candidate.name, sum/float64(len(samples)), samples[len(samples)/2])
	}
}

func listCandidates(smallCache, largeCache []cachedKey) []candidate {
	zip215 := &voi.Options{Verify: voi.VerifyOptionsZIP_215}
	verifier := sigverify.New()
	createSingle := func(verify func(key, digest, signature []byte) bool) func(protocol.Transactions) bool {
		return func(transactions protocol.Transactions) bool { return visitSignatures(transactions, verify) }
	}
	return []candidate{
		{"library/standard", createSingle(func(k, d, s []byte) bool { return ed25519.Verify(k, d, s) })},
		{"library/circl", createSingle(func(k, d, s []byte) bool { return circl.Verify(k, d, s) })},
		{"library/ed25519consensus", createSingle(func(k, d, s []byte) bool { return ed25519consensus.Verify(k, d, s) })},
		{"library/voi-single", createSingle(func(k, d, s []byte) bool { return voi.VerifyWithOptions(k, d, s, zip215) })},
		{"library/ed25519consensus-batch", func(transactions protocol.Transactions) bool {
			batch := ed25519consensus.NewPreallocatedBatchVerifier(len(transactions))
			visitSignatures(transactions, func(k, d, s []byte) bool { batch.Add(k, d, s); return true })
			return batch.Verify()
		}},
		{"library/voi-batch", func(transactions protocol.Transactions) bool {
			return verifyChunks(transactions, 2048, func(chunk protocol.Transactions) bool {
				batch := voi.NewBatchVerifierWithCapacity(len(chunk)).ForceNoPublicKeyExpansion()
				visitSignatures(chunk, func(k, d, s []byte) bool { batch.AddWithOptions(k, d, s, zip215); return true })
				areAllValid, _ := batch.Verify(nil)
				return areAllValid
			})
		}},
		{"size/256", prototype{batchSize: 256}.verifyAll},
		{"size/1024", prototype{batchSize: 1024}.verifyAll},
		{"size/8192", prototype{batchSize: 8192}.verifyAll},
		{"size/256+merge+sort", prototype{batchSize: 256, mergesKeys: true, sortsKeys: true}.verifyAll},
		{"keys/baseline", prototype{batchSize: 2048}.verifyAll},
		{"keys/cache128k", prototype{batchSize: 2048, keyCache: slices.Clone(largeCache)}.verifyAll},
		{"keys/merge", prototype{batchSize: 2048, mergesKeys: true}.verifyAll},
		{"keys/merge+sort", prototype{batchSize: 2048, mergesKeys: true, sortsKeys: true}.verifyAll},
		{"keys/merge+sort+cache16k", prototype{2048, true, true, smallCache}.verifyAll},
		{"keys/merge+sort+cache128k", prototype{2048, true, true, largeCache}.verifyAll},
		{"sigverify", func(transactions protocol.Transactions) bool { return verifier.FindInvalid(transactions, nil) == nil }},
	}
}

func visitSignatures(transactions protocol.Transactions, visit func(key, digest, signature []byte) bool) bool {
	areAllValid := true
	for _, transaction := range transactions {
		key, digest, signature := transaction.Signer(0), transaction.ID().Digest(), transaction.Signature(0)
		areAllValid = visit(key[:], digest[:], signature[:]) && areAllValid
	}
	return areAllValid
}

// verifyChunks splits transactions into equal chunks of at most maxSize.
func verifyChunks(transactions protocol.Transactions, maxSize int, verify func(protocol.Transactions) bool) bool {
	chunkCount := (len(transactions) + maxSize - 1) / maxSize
	areAllValid := true
	for chunk := range slices.Chunk(transactions, (len(transactions)+chunkCount-1)/chunkCount) {
		areAllValid = verify(chunk) && areAllValid
	}
	return areAllValid
}

func drawKey(senders *rand.Zipf) *protocol.PrivateKey {
	var seed [protocol.SeedSize]byte
	binary.BigEndian.PutUint64(seed[:], senders.Uint64())
	return protocol.NewKeyFromSeed(seed)
}

func warmKeyCaches(senders *rand.Zipf, count int, caches ...[]cachedKey) {
	var decoded cachedKey
	for range count {
		key := drawKey(senders).PublicKey()
		for _, cache := range caches {
			prototype{keyCache: cache}.decodeKey(&decoded.point, key)
		}
	}
}

func signTransactions(
	random *rand.Rand, senders *rand.Zipf, count int, invalidShare float64,
) (transactions protocol.Transactions, areAllValid bool) {
	areAllValid = true
	for range count {
		key := drawKey(senders)
		body := protocol.Body{Nonce: random.Uint64(), Signers: []protocol.PublicKey{key.PublicKey()}, Payload: make([]byte, 52)}
		signature := key.Sign(body.ComputeID().Digest())
		if random.Float64() < invalidShare {
			signature[32] ^= 1
			areAllValid = false
		}
		transaction, err := body.AttachSignatures(signature)
		if err != nil {
			log.Fatal(err)
		}
		transactions = append(transactions, transaction)
	}
	return transactions, areAllValid
}

func readCPUMicroseconds() float64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}
