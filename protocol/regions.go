package protocol

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// KeyRegions has at most one entry, at ComputeSystemKey, from protocol version 6.
const KeyRegions KeyKind = 30

// MaxPreferredRegions bounds Regions.Preferred.
const MaxPreferredRegions = 8

// Regions says where the validators of one set run, from protocol version 6. It affects
// only who proposes and relays, never safety. The zero value records no region. It is immutable.
type Regions struct {
	// Names is nil if no validator has a region. Otherwise it has one element for each validator index, which may be empty.
	Names []string `json:"names,omitempty"`
	// Preferred lists the regions that propose, best first. A listed region may have lost its last validator.
	Preferred []string `json:"preferred,omitempty"`
}

// NewRegions returns the canonical form of its arguments, which the caller must not modify afterward.
func NewRegions(names, preferred []string) Regions {
	if !slices.ContainsFunc(names, func(name string) bool { return name != "" }) {
		names = nil
	}
	if len(preferred) == 0 {
		preferred = nil
	}
	return Regions{Names: names, Preferred: preferred}
}

// GetName returns the region of the validator at validatorIndex, or "".
func (r Regions) GetName(validatorIndex int) string {
	if r.Names == nil {
		return ""
	}
	return r.Names[validatorIndex]
}

// Equal reports whether both have the same names and the same preference.
func (r Regions) Equal(other Regions) bool {
	return slices.Equal(r.Names, other.Names) && slices.Equal(r.Preferred, other.Preferred)
}

// ValidatePreferred checks that Preferred lists at most MaxPreferredRegions distinct regions, each of which has a validator.
func (r Regions) ValidatePreferred() error {
	if len(r.Preferred) > MaxPreferredRegions {
		return fmt.Errorf("preferred_regions has %d regions, maximum is %d", len(r.Preferred), MaxPreferredRegions)
	}
	for index, name := range r.Preferred {
		if name == "" || !slices.Contains(r.Names, name) {
			return fmt.Errorf("preferred region %q has no validator", name)
		}
		if slices.Contains(r.Preferred[:index], name) {
			return fmt.Errorf("preferred region %q is listed twice", name)
		}
	}
	return nil
}

// ValidateRegionName accepts a name that matches NamePattern, and "" for no region.
func ValidateRegionName(name string) error {
	if name != "" && !namePattern.MatchString(name) {
		return fmt.Errorf("region %q does not match %s", name, namePattern)
	}
	return nil
}

// EncodeTo implements codec.Encoder.
func (r Regions) EncodeTo(w *codec.Writer) {
	writeNames(w, r.Names)
	writeNames(w, r.Preferred)
}

// ReadRegions decodes Regions without validating the names.
func ReadRegions(r *codec.Reader) Regions {
	return NewRegions(readNames(r, MaxValidators), readNames(r, MaxPreferredRegions))
}

func writeNames(w *codec.Writer, names []string) {
	w.Uint32(uint32(len(names)))
	for _, name := range names {
		w.ShortBytes([]byte(name))
	}
}

func readNames(r *codec.Reader, maxCount int) []string {
	return codec.ReadList(r, maxCount, 1, func(r *codec.Reader) string { return string(r.ShortBytes()) })
}

// SetRegion records the region of a validator. An empty Region deletes it.
type SetRegion struct {
	PublicKey PublicKey `json:"public_key"`
	Region    string    `json:"region"`
}

// Kind implements Action.
func (SetRegion) Kind() ActionKind { return ActionSetRegion }

// EncodeTo implements codec.Encoder.
func (a SetRegion) EncodeTo(w *codec.Writer) {
	a.PublicKey.EncodeTo(w)
	w.ShortBytes([]byte(a.Region))
}

// SetPreferredRegions replaces Regions.Preferred. An empty list ends the preference.
type SetPreferredRegions struct {
	Regions []string `json:"preferred_regions"`
}

// Kind implements Action.
func (SetPreferredRegions) Kind() ActionKind { return ActionSetPreferredRegions }

// EncodeTo implements codec.Encoder.
func (a SetPreferredRegions) EncodeTo(w *codec.Writer) { writeNames(w, a.Regions) }
