//go:build !release1 && !release2 && !release3

package conservation

import "nerova.example/ledger/protocol/keyed"

func init() { computeKeyRangeKey = keyed.ComputeStateKey }
