package main

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
)

const (
	accountCount = 10_000_000
	// startTimeMs gives expiries the digits of a real clock.
	startTimeMs = 1_800_000_000_000
)

var genesis = protocol.Hash(sha256.Sum256([]byte("genesis")))

func newRandom(seed uint64, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(seed, uint64(stream)))
}

// load generates one origin's Poisson arrivals of transfers between accounts that follow Zipf's law with exponent 1.
type load struct {
	scenario *scenario
	random   *rand.Rand
	share    float64
	// nextAt is the time of the next arrival.
	nextAt time.Duration
	// isSigned selects real signatures instead of random bytes, which pack to the same size.
	isSigned bool
}

func newLoad(s *scenario, index int, isSigned bool) *load {
	generator := &load{scenario: s, random: newRandom(s.seed, index+1), share: s.computeLoadShare(index), isSigned: isSigned}
	generator.drawArrival()
	return generator
}

func (l *load) drawArrival() {
	rate := l.scenario.rate
	if l.nextAt < l.scenario.warmup {
		rate = l.scenario.baseRate
	}
	l.nextAt += time.Duration(min(1e3, l.random.ExpFloat64()/(float64(rate)*l.share)) * float64(time.Second))
	if l.nextAt >= l.scenario.getLoadEnd() {
		l.nextAt = math.MaxInt64
	}
}

func (l *load) drawAccount() [sha256.Size]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(math.Pow(accountCount, l.random.Float64()))))
}

// createTransfer returns a transfer with a random nonce and amount.
func (l *load) createTransfer(at time.Duration) sigverify.Hinted {
	transfer := protocol.Transfer{To: l.drawAccount(), Asset: 1, Amount: protocol.NewAmount(1 + l.random.Uint64N(1_000_000))}
	sender, expiryMs := l.drawAccount(), startTimeMs+uint64((at+time.Minute).Milliseconds())
	if l.isSigned {
		key := protocol.NewKeyFromSeed(sender)
		transaction := mustSucceed(protocol.NewBody(genesis, expiryMs, l.random.Uint64(), transfer, key.PublicKey()).Sign(key))
		if l.scenario.hasHints {
			return sigverify.AttachHints(transaction)[0]
		}
		return sigverify.Hinted{Transaction: transaction}
	}
	var noise []byte
	for len(noise) < protocol.SignatureSize+sigverify.HintSize {
		noise = binary.BigEndian.AppendUint64(noise, l.random.Uint64())
	}
	body := protocol.NewBody(genesis, expiryMs, l.random.Uint64(), transfer, sender)
	return sigverify.Hinted{Transaction: mustSucceed(body.AttachSignatures(protocol.Signature(noise))), Hints: noise[protocol.SignatureSize:]}
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
