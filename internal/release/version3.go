//go:build !release1 && !release2

package release

import v3 "nerova.example/ledger/internal/rules/v3"

func init() { registerVersion(v3.Define()) }
