package protocol

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// Limits of a validator set. Six times the largest total power fits in 63
// bits, so threshold arithmetic cannot overflow.
const (
	MaxValidators     = 1024
	MaxValidatorPower = 1 << 40
)

// NamePattern is the regular expression that the name of an operator or a network must match.
const NamePattern = `^[a-z0-9][a-z0-9._-]{0,62}$`

var namePattern = regexp.MustCompile(NamePattern)

// Validator is one member of a ValidatorSet.
type Validator struct {
	PublicKey PublicKey `json:"public_key"`
	Power     uint64    `json:"power"`
	// Operator names the organization that runs the validator.
	Operator string `json:"operator"`
}

// Validate checks the key, the power and the operator name.
func (v Validator) Validate() error {
	if v.Power == 0 || v.Power > MaxValidatorPower {
		return fmt.Errorf("power is %d, expected 1 to %d", v.Power, uint64(MaxValidatorPower))
	}
	if !namePattern.MatchString(v.Operator) {
		return fmt.Errorf("operator %q does not match %s", v.Operator, namePattern)
	}
	return validatorKeys.validateKey(v.PublicKey)
}

// EncodeTo implements codec.Encoder.
func (v Validator) EncodeTo(w *codec.Writer) {
	v.PublicKey.EncodeTo(w)
	w.Uint64(v.Power)
	w.ShortBytes([]byte(v.Operator))
}

// ReadValidator decodes a Validator without validating it.
func ReadValidator(r *codec.Reader) Validator {
	return Validator{PublicKey: ReadPublicKey(r), Power: r.Uint64(), Operator: string(r.ShortBytes())}
}

// ValidatorSet is an immutable, valid, ordered list of validators. Votes name
// a validator by its index in the set of their height.
type ValidatorSet struct {
	validators []Validator
	indexes    map[PublicKey]int
	totalPower uint64
	hash       Hash
}

// NewValidatorSet validates and copies validators.
func NewValidatorSet(validators []Validator) (*ValidatorSet, error) {
	if len(validators) == 0 || len(validators) > MaxValidators {
		return nil, fmt.Errorf("validator count is %d, expected 1 to %d", len(validators), MaxValidators)
	}
	set := &ValidatorSet{validators: slices.Clone(validators), indexes: make(map[PublicKey]int, len(validators))}
	for index, validator := range validators {
		if err := validator.Validate(); err != nil {
			return nil, fmt.Errorf("validator %d: %w", index, err)
		}
		if previous, exists := set.indexes[validator.PublicKey]; exists {
			return nil, fmt.Errorf("validators %d and %d share public key %s", previous, index, validator.PublicKey)
		}
		set.indexes[validator.PublicKey] = index
		set.totalPower += validator.Power
	}
	set.hash = ComputeHash(DomainValidatorSet, codec.Encode(set))
	return set, nil
}

// ReadValidatorSet decodes and validates a set. It returns nil on error.
func ReadValidatorSet(r *codec.Reader) *ValidatorSet {
	set, err := NewValidatorSet(codec.ReadList(r, MaxValidators, PublicKeySize, ReadValidator))
	if err != nil {
		r.Failf("%v", err)
	}
	return set
}

// EncodeTo implements codec.Encoder.
func (s *ValidatorSet) EncodeTo(w *codec.Writer) { codec.WriteList(w, s.validators) }

// Hash returns the hash by which headers name the set.
func (s *ValidatorSet) Hash() Hash { return s.hash }

// Len returns the number of validators.
func (s *ValidatorSet) Len() int { return len(s.validators) }

// At returns the validator at index.
func (s *ValidatorSet) At(index int) Validator { return s.validators[index] }

// Validators returns a copy of the list.
func (s *ValidatorSet) Validators() []Validator { return slices.Clone(s.validators) }

// FindIndex returns the index of the validator with key.
func (s *ValidatorSet) FindIndex(key PublicKey) (int, bool) {
	index, found := s.indexes[key]
	return index, found
}

// TotalPower returns the sum of all voting power.
func (s *ValidatorSet) TotalPower() uint64 { return s.totalPower }

// IsQuorum reports whether power is more than two thirds of the total.
func (s *ValidatorSet) IsQuorum(power uint64) bool { return 3*power > 2*s.totalPower }

// ExceedsOneThird reports whether power is more than one third of the total,
// and therefore includes a correct validator.
func (s *ValidatorSet) ExceedsOneThird(power uint64) bool { return 3*power > s.totalPower }

// MarshalJSON implements json.Marshaler.
func (s *ValidatorSet) MarshalJSON() ([]byte, error) { return json.Marshal(s.validators) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *ValidatorSet) UnmarshalJSON(data []byte) error {
	var validators []Validator
	if err := json.Unmarshal(data, &validators); err != nil {
		return err
	}
	set, err := NewValidatorSet(validators)
	if err == nil {
		*s = *set
	}
	return err
}
