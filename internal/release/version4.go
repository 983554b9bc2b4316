//go:build version4

package release

import v4 "nerova.example/ledger/internal/rules/v4"

func init() { registerVersion(v4.Define()) }
