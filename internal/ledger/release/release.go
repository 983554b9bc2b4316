// Package release selects the protocol versions that a binary contains. The
// build tag releaseN excludes the registration files of later
// versions, and with them the only imports of those versions' packages.
package release

import (
	"cmp"
	"slices"
	"sync"

	"nerova.example/ledger/internal/ledger/rules"
)

// Number is the release number: the highest registered protocol version. It is
// constant once this package is initialized.
var Number int

var definitions []rules.Definition

func registerVersion(definition rules.Definition) {
	definitions = append(definitions, definition)
	slices.SortFunc(definitions, func(a, b rules.Definition) int { return cmp.Compare(a.Version, b.Version) })
	Number = len(definitions)
}

// ListDefinitions returns the definitions of versions 1 to Number. The first N
// of them make up release N.
func ListDefinitions() []rules.Definition { return slices.Clone(definitions) }

var getRegistry = sync.OnceValue(func() *rules.Registry { return rules.NewRegistry(definitions...) })

// NewRegistry returns the registry of this release. It computes the rules
// digests on the first call only.
func NewRegistry() *rules.Registry { return getRegistry() }
