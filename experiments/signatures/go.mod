module nerova.example/ledger/experiments/signatures

go 1.26.8

require (
	github.com/cloudflare/circl v1.7.0
	github.com/hdevalence/ed25519consensus v0.2.0
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a
	nerova.example/ledger v0.0.0
)

require (
	filippo.io/edwards25519 v1.2.0 // indirect
	golang.org/x/crypto v0.58.0 // indirect
	golang.org/x/sys v0.49.0 // indirect
)

replace nerova.example/ledger => ../..
