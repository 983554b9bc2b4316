package scenario

import (
	"encoding/json"
	"fmt"
	"strings"
)

// zipfScale is the power of validator 0 under the Zipf distribution. It is
// large enough that rounding changes no share by more than 0.1%.
const zipfScale = 1_000_000

// Power distributes voting power. The zero value gives every validator 1.
type Power struct {
	// IsZipf gives validator i a power proportional to 1/(i+1).
	IsZipf bool
	// List has one element per validator, or is nil.
	List []uint64
}

// GetValue returns the power of a validator.
func (p Power) GetValue(validatorIndex int) uint64 {
	switch {
	case p.List != nil:
		return p.List[validatorIndex]
	case p.IsZipf:
		return uint64(zipfScale / (validatorIndex + 1))
	default:
		return 1
	}
}

// MarshalJSON implements json.Marshaler.
func (p Power) MarshalJSON() ([]byte, error) {
	switch {
	case p.List != nil:
		return json.Marshal(p.List)
	case p.IsZipf:
		return json.Marshal("zipf")
	default:
		return json.Marshal("equal")
	}
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Power) UnmarshalJSON(data []byte) error {
	*p = Power{}
	switch strings.ToLower(string(data)) {
	case `"equal"`:
	case `"zipf"`:
		p.IsZipf = true
	default:
		if json.Unmarshal(data, &p.List) != nil {
			return fmt.Errorf(`power is %.60q, expected "equal", "zipf" or a list of positive integers`, data)
		}
	}
	return nil
}
