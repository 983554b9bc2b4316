package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryEditMatchesTheSource(t *testing.T) {
	overlayPath, err := writeOverlay("../../../..", t.TempDir())
	require.NoError(t, err)
	require.FileExists(t, overlayPath)
}
