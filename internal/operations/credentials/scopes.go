package credentials

import (
	"fmt"
	"slices"
	"strings"
)

// Scopes is a set of the kinds of call that a token permits.
type Scopes uint8

const (
	// ScopeSubmit permits transactions. It includes ScopeRead, which verifying their outcomes needs.
	ScopeSubmit Scopes = 1 << iota
	// ScopeRead permits reading balances, receipts, statements and blocks.
	ScopeRead
	// ScopeMonitor permits reading the metrics.
	ScopeMonitor

	// AllScopes permits every call.
	AllScopes = ScopeSubmit | ScopeRead | ScopeMonitor
)

// scopeNames is indexed by the bit of a scope.
var scopeNames = []string{"submit", "read", "monitor"}

// ParseScopes reads a comma-separated list of scope names.
func ParseScopes(text string) (scopes Scopes, err error) {
	for name := range strings.SplitSeq(text, ",") {
		bit := slices.Index(scopeNames, strings.ToLower(strings.TrimSpace(name)))
		if bit < 0 {
			return 0, fmt.Errorf("scope %q is none of %s", name, AllScopes)
		}
		scopes |= 1 << bit
	}
	if scopes.HasAny(ScopeSubmit) {
		scopes |= ScopeRead
	}
	return scopes, nil
}

// HasAny reports whether s has one of others.
func (s Scopes) HasAny(others Scopes) bool { return s&others != 0 }

func (s Scopes) String() string {
	if s == 0 {
		return "none"
	}
	var names []string
	for bit, name := range scopeNames {
		if s.HasAny(1 << bit) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s Scopes) MarshalText() ([]byte, error) { return []byte(s.String()), nil }
