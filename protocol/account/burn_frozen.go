package account

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// KindBurnFrozen needs protocol version 5.
const KindBurnFrozen protocol.Kind = 17

// BurnFrozen carries out one action of a proposal that more than two thirds of
// the power has approved. The asset's issuer signs it.
type BurnFrozen struct {
	ProposalID protocol.Hash `json:"proposal_id"`
	protocol.AuthorizeBurn
}

// Format implements protocol.Operation.
func (BurnFrozen) Format() protocol.Format { return protocol.Format{Version: 5, Kind: KindBurnFrozen} }

// EncodeTo implements codec.Encoder.
func (b BurnFrozen) EncodeTo(w *codec.Writer) {
	b.ProposalID.EncodeTo(w)
	b.AuthorizeBurn.EncodeTo(w)
}

// ReadBurnFrozen decodes a BurnFrozen.
func ReadBurnFrozen(r *codec.Reader) BurnFrozen {
	return BurnFrozen{ProposalID: protocol.ReadHash(r), AuthorizeBurn: protocol.ReadAuthorizeBurn(r)}
}
