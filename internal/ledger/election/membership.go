package election

import "nerova.example/ledger/protocol"

// Membership is the validators of one height and their regions. It is immutable.
type Membership struct {
	Validators *protocol.ValidatorSet
	Regions    protocol.Regions
	// ChangeCount is the number of heights under protocol version 6 or later, up to this one, whose
	// validators or regions differ from their parent's. The first height of version 6 does not count.
	ChangeCount uint64
}
