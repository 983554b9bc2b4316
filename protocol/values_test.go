package protocol_test

import (
	"crypto/sha256"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func drawAmount(t *rapid.T) protocol.Amount {
	var w codec.Writer
	for range 2 {
		w.Uint64(uint64(rapid.Int64().Draw(t, "half")))
	}
	return protocol.NewAmountFromBytes([protocol.AmountSize]byte(w))
}

func TestAmountArithmeticMatchesBigInt(t *testing.T) {
	modulus := new(big.Int).Lsh(big.NewInt(1), 128)
	rapid.Check(t, func(t *rapid.T) {
		requireResult := func(expected *big.Int, actual protocol.Amount, ok bool) {
			require.Equal(t, expected.Sign() >= 0 && expected.Cmp(modulus) < 0, ok)
			require.Equal(t, expected.Mod(expected, modulus).String(), actual.String())
		}
		a, b, factor := drawAmount(t), drawAmount(t), rapid.Uint64().Draw(t, "factor")
		sum, ok := a.Add(b)
		requireResult(new(big.Int).Add(a.BigInt(), b.BigInt()), sum, ok)
		difference, ok := a.Sub(b)
		requireResult(new(big.Int).Sub(a.BigInt(), b.BigInt()), difference, ok)
		product, ok := a.Mul(factor)
		requireResult(new(big.Int).Mul(a.BigInt(), new(big.Int).SetUint64(factor)), product, ok)
		require.Equal(t, a.BigInt().Cmp(b.BigInt()), a.Compare(b))
	})
}

func TestParseDecimalNeverGuesses(t *testing.T) {
	for text, expected := range map[string]uint64{"12.5": 1250, "\t0.05\n": 5, "007": 700} {
		actual, err := protocol.ParseDecimal(text, 2)
		require.NoError(t, err)
		require.Equal(t, protocol.NewAmount(expected), actual)
	}
	for _, text := range []string{"", "1,000", "1.000", "1 000", "1_000", "-1", "+1", "1e3", "0x10", ".5", "5.", protocol.MaxAmount().String()} {
		_, err := protocol.ParseDecimal(text, 2)
		require.ErrorContains(t, err, fmt.Sprintf("amount %q", text))
	}
}

func FuzzParseDecimal(f *testing.F) {
	f.Add("0.05", uint8(18))
	f.Add(protocol.MaxAmount().String(), uint8(0))
	f.Fuzz(func(t *testing.T, text string, scale uint8) {
		scale %= protocol.MaxAssetScale + 1
		if expected, err := protocol.ParseDecimal(text, scale); err == nil {
			actual, err := protocol.ParseDecimal(expected.FormatDecimal(scale), scale)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestParseAddressDetectsEverySubstitutionAndTransposition(t *testing.T) {
	expected := deriveKey(0).PublicKey().Address()
	text := expected.String()
	actual, err := protocol.ParseAddress(" " + strings.ToUpper(text) + "\r\n")
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	candidates := []string{"", text[3:], text[:len(text)-1], deriveKey(0).PublicKey().String()}
	for offset := 1; offset < len(text); offset++ {
		candidates = append(candidates, text[:offset-1]+text[offset:offset+1]+text[offset-1:offset]+text[offset+1:])
		for _, digit := range "0123456789abcdefg" {
			candidates = append(candidates, text[:offset]+string(digit)+text[offset+1:])
		}
	}
	for _, candidate := range candidates {
		_, err := protocol.ParseAddress(candidate)
		require.Equal(t, candidate == text, err == nil, candidate)
	}
}

func TestComputeHashMatchesSHA256AtEveryLength(t *testing.T) {
	for input := []byte{byte(protocol.DomainHeader)}; len(input) < 400; input = append(input, byte(len(input))) {
		require.Equal(t, protocol.Hash(sha256.Sum256(input)), protocol.ComputeHash(protocol.DomainHeader, input[1:]))
	}
}

func TestFormattingPrivateKeyOmitsSeed(t *testing.T) {
	key := protocol.GenerateKey()
	for _, format := range []string{"%v", "%+v", "%#v", "%x", "%s"} {
		for _, value := range []any{key, *key} {
			require.Equal(t, "private key of "+key.PublicKey().String(), fmt.Sprintf(format, value))
		}
	}
}

func TestParametersValidateNamesField(t *testing.T) {
	require.NoError(t, protocol.NewDefaultParameters("main").Validate())
	for expected, modify := range map[string]func(*protocol.Parameters){
		"network_name":               func(p *protocol.Parameters) { p.NetworkName = "" },
		"block_interval_ms is 0":     func(p *protocol.Parameters) { p.BlockIntervalMs = 0 },
		"activation_delay is 0":      func(p *protocol.Parameters) { p.ActivationDelay = 0 },
		"readiness_numerator is 4":   func(p *protocol.Parameters) { p.ReadinessNumerator = 4 },
		"readiness_numerator is 7":   func(p *protocol.Parameters) { p.ReadinessNumerator = 7 },
		"readiness_denominator is 0": func(p *protocol.Parameters) { p.ReadinessDenominator = 0 },
		"proposal_lifetime_ms is 1":  func(p *protocol.Parameters) { p.ProposalLifetimeMs = 1 },
	} {
		parameters := protocol.NewDefaultParameters("main")
		modify(&parameters)
		require.ErrorContains(t, parameters.Validate(), expected)
	}
}
