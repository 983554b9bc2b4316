//go:build !release1 && !release2

package release

import v3 "nerova.example/ledger/internal/ledger/rules/v3"

func init() { registerVersion(v3.Define()) }
