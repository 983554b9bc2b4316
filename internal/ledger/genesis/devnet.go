package genesis

// DevnetName is the network name in the genesis of a devnet.
const DevnetName = "devnet"

// devnetIssuer is the address of account 0 of a trace, whose private key anyone can derive.
const devnetIssuer = "nrva0fc70ce6e11ac30d28317a31b74ce9137c725e7c0f862efd4a007077c7862e71d7f4b59"

// IsDevnet reports whether the document is that of a test network, as `nerova devnet` of every
// release creates it. No network with real money qualifies, even under that name, because anyone
// could mint its first asset. The genesis hash covers both values only through StateRoot, so this
// trusts that nobody has edited them in a sealed document.
func (d *Document) IsDevnet() bool {
	return d.Parameters.NetworkName == DevnetName && len(d.Assets) > 0 && d.Assets[0].Issuer.String() == devnetIssuer
}
