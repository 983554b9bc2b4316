package protocol

import (
	"cmp"
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// ActionKind is the tag that precedes an encoded Action.
type ActionKind uint8

// The action kinds. Values are frozen.
const (
	ActionAddValidator    ActionKind = 1
	ActionRemoveValidator ActionKind = 2
	ActionSetPower        ActionKind = 3
	ActionRotateKey       ActionKind = 4
	ActionAddAsset        ActionKind = 5
	ActionSetParameters   ActionKind = 6
	// ActionUpdateParameters and ActionSetIssuer need protocol version 4.
	ActionUpdateParameters ActionKind = 7
	ActionSetIssuer        ActionKind = 8
	// ActionAuthorizeBurn needs protocol version 5.
	ActionAuthorizeBurn ActionKind = 9
	// The following kinds need protocol version 6.
	ActionSetPaymentRetention ActionKind = 10
	ActionSetRegion           ActionKind = 11
	ActionSetPreferredRegions ActionKind = 12
	ActionSetActivationTime   ActionKind = 13
)

// getFirstVersion returns the protocol version that introduced the kind.
func (k ActionKind) getFirstVersion() Version {
	switch {
	case k >= ActionSetPaymentRetention:
		return 6
	case k >= ActionAuthorizeBurn:
		return 5
	case k >= ActionUpdateParameters:
		return 4
	default:
		return 1
	}
}

// Action is one change in a governance proposal.
type Action interface {
	codec.Encoder
	Kind() ActionKind
}

func readAction(r *codec.Reader) Action {
	switch kind := ActionKind(r.Uint8()); kind {
	case ActionAddValidator:
		return AddValidator{Validator: ReadValidator(r)}
	case ActionRemoveValidator:
		return RemoveValidator{PublicKey: ReadPublicKey(r)}
	case ActionSetPower:
		return SetPower{PublicKey: ReadPublicKey(r), Power: r.Uint64()}
	case ActionRotateKey:
		return RotateKey{OldKey: ReadPublicKey(r), NewKey: ReadPublicKey(r)}
	case ActionAddAsset:
		return AddAsset{Asset: ReadAsset(r)}
	case ActionSetParameters:
		return SetParameters{Parameters: ReadParameters(r)}
	case ActionUpdateParameters:
		return UpdateParameters{Parameters: ReadParameters(r)}
	case ActionSetIssuer:
		return SetIssuer{Asset: AssetID(r.Uint32()), Issuer: ReadAddress(r)}
	case ActionAuthorizeBurn:
		return ReadAuthorizeBurn(r)
	case ActionSetPaymentRetention:
		return SetPaymentRetention{RetentionMs: r.Uint64()}
	case ActionSetRegion:
		return SetRegion{PublicKey: ReadPublicKey(r), Region: string(r.ShortBytes())}
	case ActionSetPreferredRegions:
		return SetPreferredRegions{Regions: readNames(r, MaxPreferredRegions)}
	case ActionSetActivationTime:
		return ReadSetActivationTime(r)
	default:
		r.Failf("unknown action kind %d", kind)
		return nil
	}
}

// AddValidator appends a validator to the set.
type AddValidator struct{ Validator }

// Kind implements Action.
func (AddValidator) Kind() ActionKind { return ActionAddValidator }

// RemoveValidator removes a validator. Later validators move down one index.
type RemoveValidator struct {
	PublicKey PublicKey `json:"public_key"`
}

// Kind implements Action.
func (RemoveValidator) Kind() ActionKind { return ActionRemoveValidator }

// EncodeTo implements codec.Encoder.
func (a RemoveValidator) EncodeTo(w *codec.Writer) { a.PublicKey.EncodeTo(w) }

// SetPower changes the voting power of a validator.
type SetPower struct {
	PublicKey PublicKey `json:"public_key"`
	Power     uint64    `json:"power"`
}

// Kind implements Action.
func (SetPower) Kind() ActionKind { return ActionSetPower }

// EncodeTo implements codec.Encoder.
func (a SetPower) EncodeTo(w *codec.Writer) {
	a.PublicKey.EncodeTo(w)
	w.Uint64(a.Power)
}

// RotateKey replaces the key of a validator, which keeps its index, power,
// operator and region. The old key's signal, proposals and approvals are discarded.
type RotateKey struct {
	OldKey PublicKey `json:"old_key"`
	NewKey PublicKey `json:"new_key"`
}

// Kind implements Action.
func (RotateKey) Kind() ActionKind { return ActionRotateKey }

// EncodeTo implements codec.Encoder.
func (a RotateKey) EncodeTo(w *codec.Writer) {
	a.OldKey.EncodeTo(w)
	a.NewKey.EncodeTo(w)
}

// AddAsset defines an asset with the next AssetID and no supply.
type AddAsset struct{ Asset }

// Kind implements Action.
func (AddAsset) Kind() ActionKind { return ActionAddAsset }

// SetIssuer replaces the issuer of an asset. Its supply, freezes and pause stay as they are.
type SetIssuer struct {
	Asset  AssetID `json:"asset"`
	Issuer Address `json:"issuer"`
}

// Kind implements Action.
func (SetIssuer) Kind() ActionKind { return ActionSetIssuer }

// EncodeTo implements codec.Encoder.
func (a SetIssuer) EncodeTo(w *codec.Writer) {
	w.Uint32(uint32(a.Asset))
	a.Issuer.EncodeTo(w)
}

// AuthorizeBurn lets an asset's issuer burn Amount of a frozen balance, once. A proposal
// with this action has no other kind, and stays open until the issuer has used them all.
type AuthorizeBurn struct {
	Holder Address `json:"holder"`
	Asset  AssetID `json:"asset"`
	Amount Amount  `json:"amount"`
}

// Kind implements Action.
func (AuthorizeBurn) Kind() ActionKind { return ActionAuthorizeBurn }

// EncodeTo implements codec.Encoder.
func (a AuthorizeBurn) EncodeTo(w *codec.Writer) {
	Transfer{To: a.Holder, Asset: a.Asset, Amount: a.Amount}.EncodeTo(w)
}

// ReadAuthorizeBurn decodes an AuthorizeBurn, which has the encoding of a Transfer.
func ReadAuthorizeBurn(r *codec.Reader) AuthorizeBurn {
	fields := ReadTransfer(r)
	return AuthorizeBurn{Holder: fields.To, Asset: fields.Asset, Amount: fields.Amount}
}

// HasBurn reports whether any of actions is an AuthorizeBurn.
func HasBurn(actions []Action) bool {
	return slices.ContainsFunc(actions, func(action Action) bool { return action.Kind() == ActionAuthorizeBurn })
}

// SetParameters replaces all parameters. From protocol version 4, a change of any
// parameter closes the open proposals that have this action.
type SetParameters struct{ Parameters }

// Kind implements Action.
func (SetParameters) Kind() ActionKind { return ActionSetParameters }

// UpdateParameters changes the parameters whose fields are not zero. The two
// fields of the readiness threshold change together.
type UpdateParameters struct{ Parameters }

// Kind implements Action.
func (UpdateParameters) Kind() ActionKind { return ActionUpdateParameters }

// ApplyTo returns current after the update, without validating it.
func (a UpdateParameters) ApplyTo(current Parameters) Parameters {
	current.NetworkName = cmp.Or(a.NetworkName, current.NetworkName)
	current.BlockIntervalMs = cmp.Or(a.BlockIntervalMs, current.BlockIntervalMs)
	current.ActivationDelay = cmp.Or(a.ActivationDelay, current.ActivationDelay)
	current.ProposalLifetimeMs = cmp.Or(a.ProposalLifetimeMs, current.ProposalLifetimeMs)
	if a.ReadinessNumerator != 0 || a.ReadinessDenominator != 0 {
		current.ReadinessNumerator, current.ReadinessDenominator = a.ReadinessNumerator, a.ReadinessDenominator
	}
	return current
}
