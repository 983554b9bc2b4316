package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// applyAction applies any action but a network action.
func (v *validator) applyAction(event scenario.Event) error {
	if v.pair == nil {
		return v.applyNodeAction(event)
	}
	return errors.Join(v.pair.applyAction(event), v.getPartner().saveRecord())
}

func (v *validator) applyNodeAction(event scenario.Event) error {
	dataDirectory, savedDirectory := config.DataDirectory(v.home), filepath.Join(v.home, savedDataDirectoryName)
	switch event.Action {
	case scenario.Upgrade:
		return v.switchRelease(event.Release, cmp.Or(event.Binary, v.network.manifest.Scenario.GetBinary(event.Release)))
	case scenario.Start:
		return v.startProcess()
	case scenario.Kill:
		v.killProcess()
	case scenario.Pause:
		v.pauseProcess()
	case scenario.Resume:
		v.resumeProcess()
	case scenario.SaveDisk:
		// The files of a paused process are what a volume snapshot would hold.
		if _, state := v.getProcess(); state == checker.ProcessRunning {
			v.pauseProcess()
			defer v.resumeProcess()
		}
		return replaceDirectory(savedDirectory, dataDirectory)
	case scenario.RestoreDisk:
		return v.replaceDisk(func() error { return replaceDirectory(dataDirectory, savedDirectory) })
	case scenario.WipeDisk:
		return v.replaceDisk(func() error { return os.RemoveAll(dataDirectory) })
	case scenario.Repair:
		return v.replaceDisk(func() error { return v.runCommand("repair") })
	default:
		return fmt.Errorf("action %q does not apply to a process", event.Action)
	}
	return nil
}

func (v *validator) switchRelease(release int, binary string) error {
	stopErr := v.stopProcess()
	v.updateState(func() { v.record.Release, v.record.Binary = release, binary })
	return errors.Join(stopErr, v.startProcess())
}

func (v *validator) runCommand(name string) error {
	command := v.buildCommand()
	command.Arguments = []string{name, "--home", v.home}
	started, err := process.Start(command)
	if err != nil {
		return err
	}
	return started.Wait()
}

// replaceDisk calls modifyFiles while no process exists, and starts one again
// if there was one.
func (v *validator) replaceDisk(modifyFiles func() error) error {
	previous, _ := v.getProcess()
	stopErr := v.stopProcess()
	v.updateState(func() { v.record.HasLostDisk = true })
	if err := modifyFiles(); err != nil || previous == nil {
		return errors.Join(stopErr, err)
	}
	return errors.Join(stopErr, v.startProcess())
}

// applyNetworkAction applies partition, cut_links or heal. Every machine of a fleet applies
// each of them, because a link is cut at the proxy of the side that accepted it.
func (n *Network) applyNetworkAction(event scenario.Event) {
	switch targets := n.manifest.Scenario.ResolveTarget(event.Target); event.Action {
	case scenario.Partition:
		n.partitions.Partition(targets)
	case scenario.CutLinks:
		n.partitions.CutLinks(targets, n.manifest.Scenario.ResolveTarget(event.Peers), event.IsOneWay)
	default:
		n.partitions.Heal(targets)
	}
	for _, validator := range n.listNodes() {
		validator.updateState(func() {}) // Records its links. Its monitor saves the record.
	}
}

func (n *Network) describeNetworkAction(event scenario.Event) string {
	description := fmt.Sprintf("%s validators %v", event.Action, n.manifest.Scenario.ResolveTarget(event.Target))
	if event.Action == scenario.CutLinks {
		description += fmt.Sprintf(", peers %v, one_way %t", n.manifest.Scenario.ResolveTarget(event.Peers), event.IsOneWay)
	}
	return description
}
