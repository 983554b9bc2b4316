package nodeinfo

// Pair describes a node with a remote signer, and the other node of that signer.
type Pair struct {
	// IsActive is false for a standby.
	IsActive bool
	Partner  Partner
}

// Partner is the other node of a signer, as of its last request there.
type Partner struct {
	State PartnerState
	// Name is that of its credential at the signer.
	Name    string
	Release int
	Height  uint64
}

// PartnerState says whether a partner votes, or could.
type PartnerState string

// The states of a partner.
const (
	// PartnerNone means that no partner is configured.
	PartnerNone   PartnerState = "none"
	PartnerActive PartnerState = "active"
	// PartnerReady is a standby that can take over at once.
	PartnerReady PartnerState = "ready"
	// PartnerLagging is a standby that is behind, halted or disconnected from this node.
	PartnerLagging PartnerState = "lagging"
	// PartnerMissing sends the signer no requests, or is shutting down.
	PartnerMissing PartnerState = "missing"
	// PartnerUnknown means that this node cannot reach the signer.
	PartnerUnknown PartnerState = "unknown"
)
