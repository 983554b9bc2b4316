//go:build ignore

// Command main compares general compressors on lists of transfers: go run experiments/compression/main.go
package main

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func createList(count int, isSkewed bool) []byte {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	zipf := rand.NewZipf(random, 1.0001, 1, 10_000_000)
	drawAccount := func(role string) [32]byte {
		if isSkewed {
			return sha256.Sum256(fmt.Append(nil, role, zipf.Uint64()))
		}
		return sha256.Sum256(fmt.Append(nil, role, random.Uint64()))
	}
	list := make(protocol.Transactions, count)
	for index := range list {
		var signature protocol.Signature
		source.Read(signature[:])
		transfer := protocol.Transfer{To: drawAccount("to"), Amount: protocol.NewAmount(1 + random.Uint64N(1e7))}
		body := protocol.NewBody(sha256.Sum256(nil), 1_800_000_000_000+random.Uint64N(1000), random.Uint64(), transfer, drawAccount("from"))
		list[index], _ = body.AttachSignatures(signature)
	}
	return codec.Encode(list)
}

func measureBest(work func()) time.Duration {
	best := time.Hour
	for range 30 {
		startedAt := time.Now()
		work()
		best = min(best, time.Since(startedAt))
	}
	return best
}

func main() {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithNoEntropyCompression(true), zstd.WithEncoderCRC(false))
	decoder, _ := zstd.NewReader(nil)
	for _, method := range []struct {
		name   string
		encode func(destination, source []byte) []byte
		decode func(destination, source []byte) ([]byte, error)
	}{
		{"s2", s2.Encode, s2.Decode},
		{"s2 better", s2.EncodeBetter, s2.Decode},
		{"zstd", func(d, s []byte) []byte { return encoder.EncodeAll(s, d[:0]) }, func(d, s []byte) ([]byte, error) { return decoder.DecodeAll(s, d[:0]) }},
	} {
		for _, count := range []int{300, 8000} {
			for _, isSkewed := range []bool{false, true} {
				plain := createList(count, isSkewed)
				encoded, decoded := make([]byte, 2*len(plain)), make([]byte, len(plain))
				encoding := measureBest(func() { encoded = method.encode(encoded[:cap(encoded)], plain) })
				decoding := measureBest(func() { decoded, _ = method.decode(decoded, encoded) })
				fmt.Printf("%-10s count=%-5d skewed=%-5t %d bytes, encode %d ns, decode %d ns\n",
					method.name, count, isSkewed, len(encoded)/count, int(encoding)/count, int(decoding)/count)
			}
		}
	}
}
