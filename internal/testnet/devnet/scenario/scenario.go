// Package scenario defines scenario.json: the validators of a test network and
// the upgrades and faults that are applied to them.
package scenario

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Defaults of the genesis parameters in a scenario.
const (
	DefaultActivationDelay = 20
	DefaultBlockIntervalMs = 1000
)

// LatestRelease is the highest release that a scenario can name.
const LatestRelease = 6

// Action is the effect of an Event.
type Action string

// The actions. docs/devnet.md describes their effects.
//
// Partitions and cuts add up, and never affect clients. After a one-way cut, open connections still
// carry the other direction, but a new connection needs both. SaveDisk pauses a running validator,
// as a volume snapshot would. RestoreDisk, WipeDisk and Repair restart a running or paused
// validator, and leave a stopped one stopped.
const (
	Upgrade     Action = "upgrade"
	Kill        Action = "kill"
	Start       Action = "start"
	Pause       Action = "pause"
	Resume      Action = "resume"
	Partition   Action = "partition"
	CutLinks    Action = "cut_links"
	Heal        Action = "heal"
	SaveDisk    Action = "save_disk"
	RestoreDisk Action = "restore_disk"
	WipeDisk    Action = "wipe_disk"
	Repair      Action = "repair"
)

var actions = []Action{Upgrade, Promote, Kill, Start, Pause, Resume, Partition, CutLinks, Heal, SaveDisk, RestoreDisk, WipeDisk, Repair, SetBlockInterval}

// IsNetworkAction reports whether the action changes links instead of processes.
func (a Action) IsNetworkAction() bool { return a == Partition || a == CutLinks || a == Heal }

// Scenario is the content of scenario.json.
type Scenario struct {
	Validators int   `json:"validators"`
	Operators  int   `json:"operators"`
	Power      Power `json:"power"`
	// InitialRelease is also the protocol version of genesis.
	InitialRelease int `json:"initial_release"`
	// ActivationDelay is in blocks, or in seconds with an InitialRelease of 6 or later.
	ActivationDelay uint64 `json:"activation_delay"`
	BlockIntervalMs uint64 `json:"block_interval_ms"`
	// PaymentRetentionMs, unless it is 0, replaces the default. It needs an InitialRelease of 6 or later.
	PaymentRetentionMs uint64 `json:"payment_retention_ms,omitempty"`
	// LinkDelayMs is added to the traffic between any two validators, in each direction.
	LinkDelayMs int64 `json:"link_delay_ms,omitempty"`
	// Regions, unless empty, puts validator i into region Regions[i % len(Regions)], in place of that of its machine.
	Regions      []string     `json:"regions,omitempty"`
	RegionPolicy RegionPolicy `json:"region_policy,omitempty"`
	// Binaries replaces the binary of a release. A relative path is relative to
	// the release directory.
	Binaries map[int]string `json:"binaries,omitempty"`
	// InitialBinaries replaces the binary of a validator until its first upgrade.
	InitialBinaries map[int]string `json:"initial_binaries,omitempty"`
	// Standbys lists the validators that have a remote signer and a second node.
	Standbys []int `json:"standbys,omitempty"`
	// Byzantine lists the validators whose binaries violate the protocol. The
	// liveness check never counts them as online; no other check changes.
	Byzantine []int   `json:"byzantine,omitempty"`
	Events    []Event `json:"events"`
}

// Event applies one action to some validators. The events of one validator run in order, so one can
// start late. Those of different validators run concurrently.
type Event struct {
	AtMs    int64  `json:"at_ms"`
	Action  Action `json:"action"`
	Release int    `json:"release,omitempty"`
	// Binary replaces the binary of Release for the targets of this upgrade only.
	Binary string `json:"binary,omitempty"`
	Target Target `json:"target,omitzero"`
	// Peers are the other ends of the links that cut_links cuts.
	Peers Target `json:"peers,omitzero"`
	// IsOneWay limits cut_links to the traffic from Target to Peers.
	IsOneWay bool `json:"one_way,omitempty"`
	// BlockIntervalMs belongs to set_block_interval.
	BlockIntervalMs uint64 `json:"block_interval_ms,omitempty"`
}

// Target selects the listed validators and all validators of the listed operators.
type Target struct {
	Operators  []int `json:"operators,omitempty"`
	Validators []int `json:"validators,omitempty"`
}

func (t Target) isEmpty() bool { return len(t.Operators)+len(t.Validators) == 0 }

// New returns a scenario without events that has one operator per validator.
func New(validatorCount, initialRelease int) *Scenario {
	return &Scenario{
		Validators:      validatorCount,
		Operators:       validatorCount,
		InitialRelease:  initialRelease,
		ActivationDelay: DefaultActivationDelay,
		BlockIntervalMs: DefaultBlockIntervalMs,
	}
}

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// Save writes the scenario in the format that Load reads.
func (s *Scenario) Save(path string) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return fmt.Errorf("encode scenario: %w", err)
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}

// Parse decodes and validates a scenario. An unknown field is an error, because
// a misspelled one would silently change the test.
func Parse(data []byte) (*Scenario, error) {
	scenario := New(0, 1)
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(scenario); err != nil {
		return nil, fmt.Errorf("decode JSON: %w", err)
	}
	if decoder.More() {
		return nil, errors.New("unexpected data after the JSON object")
	}
	scenario.Operators = cmp.Or(scenario.Operators, scenario.Validators)
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// ListEventsInOrder returns the events by time, and in file order at equal times.
func (s *Scenario) ListEventsInOrder() []Event {
	return slices.SortedStableFunc(slices.Values(s.Events), func(a, b Event) int { return cmp.Compare(a.AtMs, b.AtMs) })
}

// ResolveTarget returns the indexes of the selected validators in increasing
// order. An empty target, which only heal may have, selects all.
func (s *Scenario) ResolveTarget(target Target) []int {
	var indexes []int
	for index := range s.Validators {
		if target.isEmpty() || slices.Contains(target.Validators, index) || slices.Contains(target.Operators, s.GetOperator(index)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// GetOperator returns the operator of a validator.
func (s *Scenario) GetOperator(validatorIndex int) int { return validatorIndex % s.Operators }

// NeedsProxies reports whether peer traffic must pass through proxies.
func (s *Scenario) NeedsProxies() bool {
	return s.LinkDelayMs > 0 || slices.ContainsFunc(s.Events, func(event Event) bool { return event.Action == Partition || event.Action == CutLinks })
}

// GetEndMs returns the time of the last event.
func (s *Scenario) GetEndMs() (endMs int64) {
	for _, event := range s.Events {
		endMs = max(endMs, event.AtMs)
	}
	return endMs
}

// GetBinary returns the path of a release's binary, which is absolute or
// relative to the release directory.
func (s *Scenario) GetBinary(release int) string {
	return cmp.Or(s.Binaries[release], fmt.Sprintf("nerova-%d", release))
}

// GetInitialBinary is GetBinary for a validator's first start.
func (s *Scenario) GetInitialBinary(validatorIndex int) string {
	if s.HasStandby(validatorIndex) {
		binary, _ := s.GetPairBinary(s.InitialRelease, s.InitialBinaries[validatorIndex])
		return binary
	}
	return cmp.Or(s.InitialBinaries[validatorIndex], s.GetBinary(s.InitialRelease))
}
