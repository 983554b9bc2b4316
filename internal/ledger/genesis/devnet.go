package genesis

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// DevnetName is the network name in the genesis of a devnet.
const DevnetName = "devnet"

// devnetIssuer is the address of account 0 of a trace, whose private key anyone can derive.
const devnetIssuer = "nrva0fc70ce6e11ac30d28317a31b74ce9137c725e7c0f862efd4a007077c7862e71d7f4b59"

// IsDevnet reports whether the document is that of a test network, as `nerova devnet` of every
// release creates it. No network with real money qualifies, even under that name, because anyone
// could mint its first asset. The genesis hash covers both values only through StateRoot, so a
// node with an existing state must also ask IsDevnetState.
func (d *Document) IsDevnet() bool {
	return len(d.Assets) > 0 && isDevnet(d.Parameters, d.Assets[0].Asset)
}

// IsDevnetState is IsDevnet for a committed state, which no edit of a file changes. Governance can end it, by another name or issuer.
func IsDevnetState(system *rules.System) bool {
	return len(system.Assets) > 0 && isDevnet(system.Parameters, system.Assets[0])
}

func isDevnet(parameters protocol.Parameters, firstAsset protocol.Asset) bool {
	return parameters.NetworkName == DevnetName && firstAsset.Issuer.String() == devnetIssuer
}
