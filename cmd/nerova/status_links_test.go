package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func TestStatusNamesMissingLinks(t *testing.T) {
	var output strings.Builder
	writeMissingLinks(&output, []*nerovav1.Peer{
		{PublicKey: "aa", Operator: "alpha", MissingLinks: []uint32{2, 99}},
		{PublicKey: "bb", Operator: "beta"},
		{PublicKey: "cc", Operator: "gamma", Relays: []string{"bb"}},
	}, false)
	require.Equal(t, "Missing link:\tthis node reaches cc (gamma) through bb (beta)\nMissing link:\taa (alpha) does not hear cc (gamma)\n", output.String())
}
