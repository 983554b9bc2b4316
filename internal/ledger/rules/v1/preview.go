package v1

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// Preview is what enacting a proposal would leave.
type Preview struct {
	Validators []protocol.Validator
	Regions    protocol.Regions
	Assets     []protocol.Asset
	Parameters protocol.Parameters
}

// PreviewActions returns the result of enacting actions, or the code with which it would fail. Execution does not use it.
func PreviewActions(config rules.Config, system *rules.System, actions []protocol.Action) (Preview, protocol.ResultCode) {
	d, code := evaluateActions(config, system, actions)
	if code != protocol.ResultSucceeded {
		return Preview{}, code
	}
	return Preview{Validators: d.validators, Regions: d.buildRegions(), Assets: d.assets, Parameters: d.parameters}, code
}
