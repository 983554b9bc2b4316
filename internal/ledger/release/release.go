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

// numberLimit is empty, except where scripts/build_releases.sh lacks the commit of a
// pinned release and sets it at link time. Such a binary offers only the protocol
// versions and the peer capabilities of that release.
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
