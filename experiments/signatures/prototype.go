package main

import (
	"bytes"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"nerova.example/ledger/protocol"
)

// prototype is a batch verifier for well-formed input whose optimizations can be enabled one at a time.
type prototype struct {
	batchSize  int
	mergesKeys bool
	sortsKeys  bool
	// keyCache is direct-mapped and has no lock, so its gain is an upper bound.
	keyCache []cachedKey
}

type cachedKey struct {
	key   protocol.PublicKey
	point curve.EdwardsPoint
}

func (p prototype) verifyAll(transactions protocol.Transactions) bool {
	if p.sortsKeys {
		transactions = slices.SortedFunc(slices.Values(transactions), func(a, b *protocol.Transaction) int {
			left, right := a.Signer(0), b.Signer(0)
			return bytes.Compare(left[:], right[:])
		})
	}
	return verifyChunks(transactions, p.batchSize, p.verifyBatch)
}

func (p prototype) decodeKey(point *curve.EdwardsPoint, key protocol.PublicKey) {
	entry := &cachedKey{}
	if len(p.keyCache) > 0 {
		entry = &p.keyCache[binary.LittleEndian.Uint64(key[:])%uint64(len(p.keyCache))]
	}
	if entry.key != key {
		entry.key = key
		_, _ = entry.point.SetCompressedY((*curve.CompressedEdwardsY)(&key))
	}
	*point = entry.point
}

func (p prototype) verifyBatch(transactions protocol.Transactions) bool {
	scalarStorage := make([]scalar.Scalar, 2*len(transactions)+1)
	pointStorage := make([]curve.EdwardsPoint, len(scalarStorage))
	scalars, points := make([]*scalar.Scalar, 0, len(scalarStorage)), make([]*curve.EdwardsPoint, 0, len(scalarStorage))
	addTerm := func() int {
		term := len(scalars)
		scalars, points = append(scalars, &scalarStorage[term]), append(points, &pointStorage[term])
		return term
	}
	baseTerm := addTerm()
	points[baseTerm] = curve.ED25519_BASEPOINT_POINT
	keyTerms := make(map[protocol.PublicKey]int, len(transactions))
	for _, transaction := range transactions {
		key, digest, signature := transaction.Signer(0), transaction.ID().Digest(), transaction.Signature(0)
		keyTerm, isKnown := keyTerms[key]
		if !isKnown {
			keyTerm = addTerm()
			p.decodeKey(points[keyTerm], key)
			if p.mergesKeys {
				keyTerms[key] = keyTerm
			}
		}
		var random [scalar.ScalarSize]byte
		rand.Read(random[:16])
		term := addTerm()
		weight, _ := scalars[term].SetBits(random[:])
		_, _ = points[term].SetCompressedY((*curve.CompressedEdwardsY)(signature[:32]))
		var challenge, response scalar.Scalar
		hash := sha512.Sum512(slices.Concat(signature[:32], key[:], digest[:]))
		_, _ = challenge.SetBytesModOrderWide(hash[:])
		_, _ = response.SetCanonicalBytes(signature[32:])
		scalars[keyTerm].Add(scalars[keyTerm], challenge.Mul(&challenge, weight))
		scalars[baseTerm].Sub(scalars[baseTerm], response.Mul(&response, weight))
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points).IsSmallOrder()
}
