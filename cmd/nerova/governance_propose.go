package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/governance"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// actionFlag is a repeatable flag that adds one action to a proposal.
type actionFlag struct {
	name, usage string
	parse       func(state governance.State, text string) (protocol.Action, error)
}

var actionFlags = []actionFlag{
	{"add-validator", "add the node of a descriptor file: `DESCRIPTOR=POWER`", parseAddValidator},
	{"remove-validator", "remove a `VALIDATOR`", parseRemoveValidator},
	{"set-power", "change a voting power: `VALIDATOR=POWER`", parseSetPower},
	{"rotate-key", "replace a key with that of a descriptor file: `VALIDATOR=DESCRIPTOR`", parseRotateKey},
	{"add-asset", "define an asset: `CODE:SCALE:ISSUER`", parseAddAsset},
	{"set-issuer", "replace the issuer of an asset: `CODE=ADDRESS`; needs protocol version 4", parseSetIssuer},
	{"burn-frozen", "let the issuer burn an amount of a frozen balance: `CODE:ADDRESS=AMOUNT`; needs protocol version 5", parseAuthorizeBurn},
	{"activate-not-before", "keep the next protocol version inactive until this `TIME`, or none; needs protocol version 6", governance.State.NewActivationTimeAction},
}

// regionFlags follow the other actions, and see the validators that those leave.
type regionFlags struct {
	assignments []string
	// preference is nil without the flag.
	preference *string
}

type actionArgument struct {
	flag actionFlag
	text string
}

func newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose",
		Short: "Open a proposal, with the approval of the proposing validator",
		Long: "Open a proposal. Its actions take effect together, in the order of their flags, and the regions last.\n" +
			"VALIDATOR is a public key, at least its first 16 digits, or the name of an operator with one validator.",
		Example: "  nerova governance propose --home alpha --add-validator echo.toml=1 --remove-validator delta\n" +
			"  nerova governance propose --home alpha --set-parameter activation_delay=86400",
		Args: cobra.NoArgs,
	}
	var arguments []actionArgument
	for _, flag := range actionFlags {
		command.Flags().Func(flag.name, flag.usage, func(text string) error {
			arguments = append(arguments, actionArgument{flag, text})
			return nil
		})
	}
	assignments := command.Flags().StringArray("set-parameter", nil, "change a parameter: `NAME=VALUE`")
	var regions regionFlags
	command.Flags().StringArrayVar(&regions.assignments, "set-region", nil,
		"record where a validator, or each of an operator, runs: `VALIDATOR=REGION`; needs protocol version 6")
	command.Flags().Func("prefer-regions", "let these comma-separated `regions` propose, the first one first; '' ends the preference", func(text string) error {
		regions.preference = &text
		return nil
	})
	isDryRun := command.Flags().Bool("dry-run", false, "print the actions and warnings, and submit nothing")
	setGovernanceAction(command, func(signer *governanceSigner, _ []string) error {
		state, err := governance.FetchState(command.Context(), signer.ledger)
		if err != nil {
			return err
		}
		actions, err := parseActions(state, arguments, *assignments, regions)
		if err != nil {
			return newUsageError("%w", err)
		}
		proposal := &protocol.Proposal{Actions: actions}
		if *isDryRun {
			review := state.ReviewActions(actions)
			_, err := state.ApplyActions(actions)
			_, checkErr := signer.checkProposal(proposal, protocol.PublicKey{}, nil)
			return cmp.Or(printResult(command, review, func(w io.Writer) { writeReview(w, review) }), err, checkErr)
		}
		return signer.submitOperation(protocol.Propose{Actions: actions}, state, governance.ProposalSnapshot{Proposal: proposal})
	})
	return command
}

func parseActions(state governance.State, arguments []actionArgument, assignments []string, regions regionFlags) (actions []protocol.Action, err error) {
	for _, argument := range arguments {
		action, err := argument.flag.parse(state, argument.text)
		if err != nil {
			return nil, fmt.Errorf("--%s %s: %w", argument.flag.name, argument.text, err)
		}
		actions = append(actions, action)
	}
	parameterActions, err := state.NewParameterActions(assignments)
	if err != nil {
		return nil, fmt.Errorf("--set-parameter: %w", err)
	}
	if actions, err = regions.appendActions(state, append(actions, parameterActions...)); err != nil {
		return nil, err
	}
	if len(actions) == 0 || len(actions) > protocol.MaxProposalActions {
		return nil, fmt.Errorf("the flags give %d actions, expected 1 to %d", len(actions), protocol.MaxProposalActions)
	}
	if _, err := codec.Decode(codec.Encode(protocol.Propose{Actions: actions}), protocol.ReadPropose); err != nil {
		return nil, err
	}
	return actions, nil
}

func (f regionFlags) appendActions(state governance.State, actions []protocol.Action) ([]protocol.Action, error) {
	if len(f.assignments) == 0 && f.preference == nil {
		return actions, nil
	}
	changed, err := state.ApplyActions(actions)
	if err != nil {
		return nil, err
	}
	for _, assignment := range f.assignments {
		added, err := changed.NewRegionActions(assignment)
		if err != nil {
			return nil, fmt.Errorf("--set-region %s: %w", assignment, err)
		}
		actions = append(actions, added...)
	}
	if f.preference == nil {
		return actions, nil
	}
	if changed, err = state.ApplyActions(actions); err != nil {
		return nil, err
	}
	action, err := changed.NewPreferenceAction(*f.preference)
	if err != nil {
		return nil, fmt.Errorf("--prefer-regions: %w", err)
	}
	return append(actions, action), nil
}

// cutPower splits at the last "=", because a path may contain one.
func cutPower(text string) (subject string, power uint64, err error) {
	index := strings.LastIndex(text, "=")
	if power, err = strconv.ParseUint(text[index+1:], 10, 64); index < 0 || err != nil {
		return "", 0, errors.New("expected =POWER at the end, with an integer")
	}
	return text[:index], power, nil
}

func loadValidator(descriptorPath string, power uint64) (protocol.Validator, error) {
	descriptor, err := setup.LoadDescriptor(descriptorPath)
	if err != nil {
		return protocol.Validator{}, err
	}
	return descriptor.BuildValidator(power)
}

func parseAddValidator(_ governance.State, text string) (protocol.Action, error) {
	path, power, err := cutPower(text)
	if err != nil {
		return nil, err
	}
	validator, err := loadValidator(path, power)
	return protocol.AddValidator{Validator: validator}, err
}

func parseRemoveValidator(state governance.State, text string) (protocol.Action, error) {
	key, err := state.ResolveKey(text)
	return protocol.RemoveValidator{PublicKey: key}, err
}

func parseSetPower(state governance.State, text string) (protocol.Action, error) {
	selector, power, err := cutPower(text)
	if err != nil {
		return nil, err
	}
	key, err := state.ResolveKey(selector)
	return protocol.SetPower{PublicKey: key, Power: power}, err
}

func parseRotateKey(state governance.State, text string) (protocol.Action, error) {
	selector, path, hasPath := strings.Cut(text, "=")
	if !hasPath {
		return nil, errors.New("expected VALIDATOR=DESCRIPTOR")
	}
	oldKey, keyErr := state.ResolveKey(selector)
	successor, descriptorErr := loadValidator(path, 0)
	if err := cmp.Or(keyErr, descriptorErr); err != nil {
		return nil, err
	}
	if index, found := state.Validators.FindIndex(oldKey); found && state.Validators.At(index).Operator != successor.Operator {
		return nil, fmt.Errorf("the descriptor names operator %s, expected %s", successor.Operator, state.Validators.At(index).Operator)
	}
	return protocol.RotateKey{OldKey: oldKey, NewKey: successor.PublicKey}, nil
}

func parseAddAsset(_ governance.State, text string) (protocol.Action, error) {
	fields := strings.Split(text, ":")
	if len(fields) != 3 {
		return nil, errors.New("expected CODE:SCALE:ISSUER")
	}
	scale, err := strconv.ParseUint(fields[1], 10, 8)
	if err != nil {
		return nil, fmt.Errorf("scale is %q, expected a number of decimal places", fields[1])
	}
	issuer, err := protocol.ParseRecipient(fields[2])
	asset := protocol.Asset{Code: strings.ToUpper(fields[0]), Scale: uint8(scale), Issuer: issuer}
	return protocol.AddAsset{Asset: asset}, cmp.Or(err, asset.Validate())
}

func parseSetIssuer(state governance.State, text string) (protocol.Action, error) {
	code, addressText, hasAddress := strings.Cut(text, "=")
	if !hasAddress || code == "" {
		return nil, errors.New("expected CODE=ADDRESS")
	}
	asset, assetErr := csvfile.FindAsset(state.Assets, code)
	issuer, addressErr := protocol.ParseRecipient(addressText)
	return protocol.SetIssuer{Asset: asset, Issuer: issuer}, cmp.Or(assetErr, addressErr)
}

func parseAuthorizeBurn(state governance.State, text string) (protocol.Action, error) {
	balance, amountText, hasAmount := strings.Cut(text, "=")
	code, addressText, hasAddress := strings.Cut(balance, ":")
	if !hasAmount || !hasAddress || code == "" {
		return nil, errors.New("expected CODE:ADDRESS=AMOUNT")
	}
	asset, assetErr := csvfile.FindAsset(state.Assets, code)
	holder, addressErr := protocol.ParseAddress(addressText)
	if err := cmp.Or(assetErr, addressErr); err != nil {
		return nil, err
	}
	amount, err := protocol.ParseDecimal(amountText, state.Assets[asset].Scale)
	return protocol.AuthorizeBurn{Holder: holder, Asset: asset, Amount: amount}, err
}
