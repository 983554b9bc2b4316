// Package release lists the protocol versions that a binary executes.
package release

import (
	"fmt"
	"slices"
	"strconv"
	"sync"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v2 "nerova.example/ledger/internal/ledger/rules/v2"
	v3 "nerova.example/ledger/internal/ledger/rules/v3"
	v4 "nerova.example/ledger/internal/ledger/rules/v4"
	v5 "nerova.example/ledger/internal/ledger/rules/v5"
	v6 "nerova.example/ledger/internal/ledger/rules/v6"
)

var definitions = []rules.Definition{v1.Define(), v2.Define(), v3.Define(), v4.Define(), v5.Define(), v6.Define()}

// LastFrozenVersion is the highest protocol version whose rules can no longer change. Only devnets execute a later one.
const LastFrozenVersion = 6

// numberLimit is empty, except where scripts/build_releases.sh lacks the commit of a
// pinned release and sets it at link time. Such a binary offers only the protocol
// versions and the peer capabilities of that release, but at least those of release 4.
var numberLimit string

// Number is the release number, which equals its highest protocol version.
var Number = parseNumberLimit()

func parseNumberLimit() int {
	if numberLimit == "" {
		return len(definitions)
	}
	number, err := strconv.Atoi(numberLimit)
	if err != nil || number < 1 || number > len(definitions) {
		panic(fmt.Sprintf("numberLimit is %q, expected 1 to %d", numberLimit, len(definitions)))
	}
	return number
}

// ListDefinitions returns the definitions of versions 1 to Number. The first N
// of them make up release N.
func ListDefinitions() []rules.Definition { return slices.Clone(definitions[:Number]) }

var getRegistry = sync.OnceValue(func() *rules.Registry { return rules.NewRegistry(ListDefinitions()...) })

// NewRegistry returns the registry of this release. It computes the rules
// digests on the first call only.
func NewRegistry() *rules.Registry { return getRegistry() }

var getFrozenRegistry = sync.OnceValue(func() *rules.Registry {
	return rules.NewRegistry(definitions[:min(Number, LastFrozenVersion)]...)
})

// SelectRegistry returns the versions that a node executes, signals and confirms. Outside a devnet they
// end at LastFrozenVersion: no later build could replay the blocks of rules that have since changed.
func SelectRegistry(isDevnet bool) *rules.Registry {
	if isDevnet {
		return NewRegistry()
	}
	return getFrozenRegistry()
}

// ExplainUnfrozen returns why only devnets can use version, or "" if it is frozen or this release lacks it.
func ExplainUnfrozen(version int) string {
	if version <= LastFrozenVersion || version > Number {
		return ""
	}
	return fmt.Sprintf("protocol version %d is not frozen in this build, so only networks of 'nerova devnet' signal it, activate it or begin with it", version)
}
