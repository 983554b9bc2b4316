package release

import v1 "nerova.example/ledger/internal/ledger/rules/v1"

func init() { registerVersion(v1.Define()) }
