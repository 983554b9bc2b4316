package main

import (
	"go/parser"
	"go/token"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryMutationStillApplies(t *testing.T) {
	for _, m := range mutations {
		source, err := m.readMutatedSource("../../../..")
		require.NoError(t, err, "update mutation %s to the changed source", m.name)
		_, err = parser.ParseFile(token.NewFileSet(), m.path, source, 0)
		require.NoError(t, err, m.name)
	}
}
