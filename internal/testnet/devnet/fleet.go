package devnet

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"nerova.example/ledger/internal/testnet/devnet/ports"
	"nerova.example/ledger/protocol"
)

// Role is the job of a machine in a fleet.
type Role string

// The roles.
const (
	RoleValidator Role = "validator"
	RoleClient    Role = "client"
)

// maxStartDelay bounds how far ahead the start time of a fleet may lie.
const maxStartDelay = time.Hour

// Machine is one line of a host list. A host may appear in several lines.
type Machine struct {
	Host   string `json:"host,omitempty"`
	Role   Role   `json:"role,omitempty"`
	Region string `json:"region,omitempty"`
}

// Fleet describes a run on several machines. All fields but MachineIndex must be
// equal on every machine.
type Fleet struct {
	Machines     []Machine
	MachineIndex int
	// StartTime is the zero of the trace clock.
	StartTime time.Time
	// BasePort is the first port that the run uses on each host.
	BasePort int
}

// LoadHosts reads a host list, whose lines have the form "host role [region]".
func LoadHosts(path string) ([]Machine, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read host list: %w", err)
	}
	var machines []Machine
	for index, line := range strings.Split(strings.TrimPrefix(string(data), "\uFEFF"), "\n") {
		content, _, _ := strings.Cut(strings.ToLower(line), "#")
		fields := strings.FieldsFunc(content, func(r rune) bool { return unicode.IsSpace(r) || r == ',' })
		if len(fields) == 0 {
			continue
		}
		if len(fields) < 2 || len(fields) > 3 || !slices.Contains([]Role{RoleValidator, RoleClient}, Role(fields[1])) {
			return nil, fmt.Errorf(`%s line %d is %q, expected "HOST validator|client [REGION]"`, path, index+1, line)
		}
		machine := Machine{Host: fields[0], Role: Role(fields[1]), Region: strings.Join(fields[2:], "")}
		if err := protocol.ValidateRegionName(machine.Region); err != nil {
			return nil, fmt.Errorf("%s line %d: %w", path, index+1, err)
		}
		machines = append(machines, machine)
	}
	return machines, nil
}

func (f *Fleet) validate(validatorCount int) error {
	machineCount := len(f.listMachines(RoleValidator))
	switch {
	case machineCount == 0 || len(f.listMachines(RoleClient)) == 0:
		return errors.New("the host list needs at least one validator machine and one client machine")
	case f.MachineIndex < 0 || f.MachineIndex >= len(f.Machines):
		return fmt.Errorf("machine index is %d, expected 0 to %d", f.MachineIndex, len(f.Machines)-1)
	case machineCount > validatorCount:
		return fmt.Errorf("the host list has %d validator machines, but the scenario only %d validators", machineCount, validatorCount)
	case time.Until(f.StartTime) > maxStartDelay:
		return fmt.Errorf("start time %v is more than %v ahead", f.StartTime.UTC(), maxStartDelay)
	}
	validators, _ := f.assignLocations(validatorCount)
	if f.BasePort < 1 || slices.ContainsFunc(validators, func(l location) bool { return l.basePort+ports.BlockSize > math.MaxUint16 }) {
		return fmt.Errorf("base port %d puts some ports outside 1 to %d", f.BasePort, math.MaxUint16)
	}
	return nil
}

func (f *Fleet) listMachines(role Role) (indexes []int) {
	for index, machine := range f.Machines {
		if machine.Role == role {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// assignLocations puts validator i on validator machine i mod their count, and
// gives each validator and each machine's barrier a block of ports. The second nodes of standbys follow, on the machines of their validators.
func (f *Fleet) assignLocations(validatorCount int, standbys ...int) (validators, barriers []location) {
	blockCounts := map[string]int{}
	allocateLocation := func(machineIndex int) location {
		host := f.Machines[machineIndex].Host
		basePort := f.BasePort + blockCounts[host]*ports.BlockSize
		blockCounts[host]++
		return location{machineIndex: machineIndex, host: host, basePort: basePort}
	}
	for machineIndex := range f.Machines {
		barriers = append(barriers, allocateLocation(machineIndex))
	}
	machineIndexes := f.listMachines(RoleValidator)
	for index := range validatorCount {
		validators = append(validators, allocateLocation(machineIndexes[index%len(machineIndexes)]))
	}
	for _, index := range standbys {
		validators = append(validators, allocateLocation(validators[index].machineIndex))
	}
	return validators, barriers
}

// SelectLines returns loadgen.Config.IsSelected for a load that another runner
// sends to validatorCount validators on this fleet.
func (f *Fleet) SelectLines(validatorCount int) func(line uint64, node int) bool {
	validators, _ := f.assignLocations(validatorCount)
	return f.newLineSelector(validators)
}

// newLineSelector returns this machine's share of a trace. The client machines
// in the region of a line's node take turns; if there is none, all of them do.
func (f *Fleet) newLineSelector(validators []location) func(line uint64, node int) bool {
	allClients := f.listMachines(RoleClient)
	regionalClients := map[string][]int{}
	for _, machineIndex := range allClients {
		region := f.Machines[machineIndex].Region
		regionalClients[region] = append(regionalClients[region], machineIndex)
	}
	return func(line uint64, node int) bool {
		clients, found := regionalClients[f.Machines[validators[node%len(validators)].machineIndex].Region]
		if !found {
			clients = allClients
		}
		return clients[line%uint64(len(clients))] == f.MachineIndex
	}
}

// selectBlockSource returns the validator from which this client machine reads
// blocks first: one in its region if possible, and not the same for all machines.
func (f *Fleet) selectBlockSource(validators []location) int {
	var candidates []int
	for index, validator := range validators {
		if f.Machines[validator.machineIndex].Region == f.Machines[f.MachineIndex].Region {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) == 0 {
		return f.MachineIndex % len(validators)
	}
	return candidates[f.MachineIndex%len(candidates)]
}

const loopbackHost = "127.0.0.1"

// Offsets in a block of ports. Offset 0 holds the reservation.
const (
	peerPortOffset = 1 + iota
	apiPortOffset
	// The node listens here when a proxy has its peer port.
	backendPortOffset
)

// location is a block of ports on one machine.
type location struct {
	machineIndex int
	host         string
	basePort     int
}

func (l location) formatAddress(offset int) string {
	return net.JoinHostPort(l.host, strconv.Itoa(l.basePort+offset))
}

// formatListenAddress uses all interfaces unless the host is loopback, because
// the name of a host need not resolve to one of its own addresses.
func (l location) formatListenAddress(offset int) string {
	if !l.isLoopback() {
		l.host = "0.0.0.0"
	}
	return l.formatAddress(offset)
}

func (l location) formatBackendAddress() string {
	if !l.isLoopback() {
		l.host = loopbackHost
	}
	return l.formatAddress(backendPortOffset)
}

func (l location) isLoopback() bool { return l.host == "localhost" || net.ParseIP(l.host).IsLoopback() }
