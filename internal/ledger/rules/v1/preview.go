package v1

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// PreviewActions returns the validators, assets and parameters that enacting
// actions would leave, or the code with which it would fail. Execution does not use it.
func PreviewActions(config rules.Config, system *rules.System, actions []protocol.Action) ([]protocol.Validator, []protocol.Asset, protocol.Parameters, protocol.ResultCode) {
	d, code := evaluateActions(config, system, actions)
	if code != protocol.ResultSucceeded {
		return nil, nil, protocol.Parameters{}, code
	}
	return d.validators, d.assets, d.parameters, code
}
