package lanes

import "nerova.example/ledger/protocol"

// SetLagging names the validators that get no batch unless they relay or request it. The Plane retains isLagging.
func (p *Plane) SetLagging(isLagging map[protocol.PublicKey]bool) { p.store.isLagging = isLagging }
