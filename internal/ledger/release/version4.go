//go:build !release1 && !release2 && !release3

package release

import v4 "nerova.example/ledger/internal/ledger/rules/v4"

func init() { registerVersion(v4.Define()) }
