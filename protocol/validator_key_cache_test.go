package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol/codec"
)

// It replaces a field of validatorKeys, so it must not run in parallel.
func TestRotationsValidateEachKeyOnce(t *testing.T) {
	const validatorCount = 150
	validationCount, validate := 0, validatorKeys.validate
	validatorKeys.validKeys, validatorKeys.validate = nil, func(key PublicKey) error {
		validationCount++
		return validate(key)
	}
	defer func() { validatorKeys.validate = validate }()
	validators := make([]Validator, validatorCount)
	for index := range validators {
		validators[index] = Validator{PublicKey: GenerateKey().PublicKey(), Power: 1, Operator: "alpha"}
	}
	for index := range validators {
		set, err := NewValidatorSet(validators)
		require.NoError(t, err)
		_, err = codec.Decode(codec.Encode(set), ReadValidatorSet)
		require.NoError(t, err)
		validators[index].PublicKey = GenerateKey().PublicKey()
	}
	require.Equal(t, 2*validatorCount-1, validationCount)
}

func TestKeyCacheIsBoundedAndNeverAcceptsAnInvalidKey(t *testing.T) {
	cache := keyCache{capacity: 4, validate: PublicKey.Validate}
	for range 3 * cache.capacity {
		require.NoError(t, cache.validateKey(GenerateKey().PublicKey()))
		require.LessOrEqual(t, len(cache.validKeys), cache.capacity)
		for _, key := range listSmallOrderKeys() {
			require.Error(t, cache.validateKey(key))
		}
	}
}
