package releases_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/settlement"
)

const (
	// mutantBlockCount spreads the cost of starting a process over many inputs.
	mutantBlockCount     = 1500
	maxSamplePayloadSize = 256
	// boundaryIntervalMs exceeds the longest proposal lifetime, so open proposals never reach their limit.
	boundaryIntervalMs = 1 << 35
)

var boundaryBytes = []byte{0, 1, ' ', 0x7F, 0x80, 0xFF}

func decodeVectors(t testing.TB, definition rules.Definition) (vectors rules.Vectors) {
	require.NoError(t, json.Unmarshal(definition.Vectors, &vectors))
	return vectors
}

// encodeUnsigned appends zeros as signatures, which the vector runner does not verify.
func encodeUnsigned(body protocol.Body) []byte {
	return append(codec.Encode(body), make([]byte, len(body.Signers)*protocol.SignatureSize)...)
}

// generateBoundaryChain sets each payload byte of each sample of frozen to each
// of boundaryBytes, in a block of its own.
func generateBoundaryChain(frozen rules.Vectors) rules.Vectors {
	header := protocol.ReadHeader(codec.NewReader(frozen.GenesisHeader))
	var blocks []rules.BlockVector
	for _, original := range listSampleBodies(frozen) {
		for index := range original.Payload {
			for _, value := range boundaryBytes {
				body := original
				body.ExpiryMs, body.Payload = header.TimeMs+boundaryIntervalMs*uint64(len(blocks)+1), slices.Clone(original.Payload)
				body.Payload[index] = value
				blocks = append(blocks, rules.BlockVector{
					TimeMs: body.ExpiryMs, NextVersion: header.Version, Transactions: []rules.HexBytes{encodeUnsigned(body)},
				})
			}
		}
	}
	frozen.Blocks = blocks
	return frozen
}

// listSampleBodies returns one successful transaction of each format and payload
// size. The size distinguishes the actions of proposals.
func listSampleBodies(frozen rules.Vectors) (bodies []protocol.Body) {
	for _, block := range frozen.Blocks {
		for index, result := range block.Expected.Results {
			body := protocol.ReadBody(codec.NewReader(block.Transactions[index]))
			isSimilar := func(other protocol.Body) bool {
				return other.Format == body.Format && len(other.Payload) == len(body.Payload)
			}
			hasSucceeded := protocol.ResultCode(result[protocol.TransactionIDSize]) == protocol.ResultSucceeded
			if hasSucceeded && len(body.Payload) <= maxSamplePayloadSize && !slices.ContainsFunc(bodies, isSimilar) {
				bodies = append(bodies, body)
			}
		}
	}
	return bodies
}

type corpus struct {
	// chains holds the frozen vectors and a generated chain of each version.
	chains []rules.Vectors
	// bodies holds the transactions of each of chains.
	bodies [][]protocol.Body
}

func loadCorpus(t testing.TB) *corpus {
	c := new(corpus)
	for _, definition := range release.ListDefinitions() {
		c.addChain(decodeVectors(t, definition))
		generated, err := conformance.GenerateChain(release.NewRegistry(), conformance.Options{
			LastVersion: definition.Version, BlocksPerVersion: conformance.MinBlocksPerVersion, TransactionsPerBlock: 30,
		})
		require.NoError(t, err)
		c.addChain(generated.Vectors)
	}
	return c
}

func (c *corpus) addChain(chain rules.Vectors) {
	var bodies []protocol.Body
	for _, block := range chain.Blocks {
		for _, encoded := range block.Transactions {
			bodies = append(bodies, protocol.ReadBody(codec.NewReader(encoded)))
		}
	}
	c.chains, c.bodies = append(c.chains, chain), append(c.bodies, bodies)
}

// generateChain returns a prefix of a corpus chain, followed by mutantBlockCount
// blocks of mutated transactions of all versions.
func (c *corpus) generateChain(seed uint64) rules.Vectors {
	chain := c.chains[seed%uint64(len(c.chains))]
	header := protocol.ReadHeader(codec.NewReader(chain.GenesisHeader))
	m := mutator{corpus: c, Rand: rand.New(rand.NewPCG(seed, 0)), genesis: header.ComputeHash()}
	chain.Blocks = slices.Clone(chain.Blocks[:m.IntN(len(chain.Blocks))])
	outcomes, _ := release.NewRegistry().ExecuteVectors(&chain) // The caller's execution reports any error.
	for _, outcome := range outcomes {
		if outcome.Rejection == "" {
			header = protocol.ReadHeader(codec.NewReader(outcome.Header))
		}
	}
	for timeMs, index := header.TimeMs, 0; index < mutantBlockCount; index++ {
		timeMs += 1 << m.IntN(30) // Up to six days, so that proposals expire.
		chain.Blocks = append(chain.Blocks, m.drawBlock(timeMs, header.NextVersion))
	}
	return chain
}

type mutator struct {
	*corpus
	*rand.Rand
	genesis protocol.Hash
}

func (m mutator) drawBlock(timeMs uint64, version protocol.Version) rules.BlockVector {
	block := rules.BlockVector{TimeMs: timeMs, NextVersion: version, Transactions: []rules.HexBytes{m.drawTransaction(timeMs)}}
	switch m.IntN(40) {
	case 0:
		block.ProposerIndex = uint16(m.IntN(8) - 1)
	case 1:
		block.NextVersion = protocol.Version(m.IntN(release.Number + 1))
	case 2:
		block.TimeMs -= uint64(m.IntN(3))
	case 3, 4, 5, 6:
		block.Transactions = append(block.Transactions, m.drawTransaction(timeMs), m.drawTransaction(timeMs))
	case 7:
		block.Transactions = m.drawAmountSeries(timeMs)
	}
	return block
}

// drawAmountSeries repeats a payment with the amounts 2^127, 2^126 and so on down
// to 1. Those that succeed reach exactly a zero balance or the maximum supply,
// whatever the state.
func (m mutator) drawAmountSeries(timeMs uint64) (series []rules.HexBytes) {
	// Each of these payloads ends in an amount.
	operations := []protocol.Operation{protocol.Transfer{}, protocol.Mint{}, protocol.Burn{}, settlement.Settlement{}}
	format, body := operations[m.IntN(len(operations))].Format(), m.drawBody()
	for body.Format != format || len(body.Payload) < protocol.AmountSize {
		body = m.drawBody()
	}
	body.Genesis, body.ExpiryMs, body.Payload = m.genesis, timeMs, slices.Clone(body.Payload)
	amount := body.Payload[len(body.Payload)-protocol.AmountSize:]
	for bitIndex := range 8 * protocol.AmountSize {
		clear(amount)
		amount[bitIndex/8] = 0x80 >> (bitIndex % 8)
		series = append(series, encodeUnsigned(body))
	}
	return series
}

func (m mutator) drawBody() protocol.Body {
	bodies := m.bodies[m.IntN(len(m.bodies))]
	return bodies[m.IntN(len(bodies))]
}

// drawTransaction leaves some transactions unchanged, so that the state evolves.
func (m mutator) drawTransaction(timeMs uint64) []byte {
	body := m.drawBody()
	body.Genesis, body.ExpiryMs = m.genesis, timeMs
	switch choice := m.IntN(20); {
	case choice == 0:
		body.Format.Version = protocol.Version(m.IntN(release.Number + 2))
	case choice == 1:
		body.Format = m.drawBody().Format
	case choice == 2:
		body.ExpiryMs += uint64(m.IntN(2)*protocol.MaxValidityMs + m.IntN(3) - 1)
	case choice < 5:
		body.Signers = m.drawBody().Signers
	case choice < 16:
		body.Payload = m.mutateBytes(body.Payload)
	}
	encoded := encodeUnsigned(body)
	if m.IntN(10) == 0 {
		return m.mutateBytes(encoded)
	}
	return encoded
}

func (m mutator) mutateBytes(original []byte) []byte {
	if len(original) == 0 {
		return []byte{0}
	}
	data, index := slices.Clone(original), m.IntN(len(original))
	if m.IntN(2) == 0 {
		// Most payloads end in the low bytes of an integer, or in text.
		index = max(0, len(data)-1-m.IntN(4))
	}
	switch m.IntN(12) {
	case 0:
		return data[:index]
	case 1:
		return slices.Insert(data, index+1, 0)
	case 2:
		return slices.Delete(data, index, index+1)
	case 3:
		clear(data[index:])
	case 4:
		copy(data[index:], m.drawBody().Payload)
	case 5, 6:
		data[index] = boundaryBytes[m.IntN(len(boundaryBytes))]
	case 7, 8:
		data[index] += byte(2*m.IntN(2) - 1)
	default:
		data[index] = byte(m.Uint32())
	}
	return data
}
