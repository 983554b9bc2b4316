//go:build !release1

package release

import v2 "nerova.example/ledger/internal/ledger/rules/v2"

func init() { registerVersion(v2.Define()) }
