package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
)

// standbyTimeout bounds the start of a standby until it follows.
const standbyTimeout = time.Minute

// pair is a validator with a remote signer and two nodes. Each node has its own validator struct, and the first is in Network.validators.
type pair struct {
	nodes      [2]*validator
	signerHome string
	// signer is nil while it is stopped. Only the goroutine that applies the validator's actions uses it.
	signer *process.Process
}

// GetStandbyDirectory returns the home directory of the second node of a validator.
func GetStandbyDirectory(directory string, validatorIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("standby-%d", validatorIndex))
}

// GetSignerDirectory returns the home directory of a validator's remote signer.
func GetSignerDirectory(directory string, validatorIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("signer-%d", validatorIndex))
}

// addSecondNode follows the assignment of locations, in which those of the second nodes follow those of the validators.
func (n *Network) addSecondNode(first *validator) {
	plan := n.manifest.Scenario
	second := &validator{
		network: n, index: first.index, home: GetStandbyDirectory(n.Directory, first.index), endpoint: plan.Validators + slices.Index(plan.Standbys, first.index),
	}
	first.pair = &pair{nodes: [2]*validator{first, second}, signerHome: GetSignerDirectory(n.Directory, first.index)}
	second.pair = first.pair
}

// listNodes returns this machine's validators, and then their second nodes.
func (n *Network) listNodes() []*validator {
	nodes := slices.Clone(n.validators)
	for _, v := range n.validators {
		if v.pair != nil {
			nodes = append(nodes, v.getPartner())
		}
	}
	return nodes
}

func (v *validator) listNodes() []*validator {
	if v.pair == nil {
		return []*validator{v}
	}
	return v.pair.nodes[:]
}

func (v *validator) getPartner() *validator { return v.pair.nodes[1-slices.Index(v.pair.nodes[:], v)] }

func (v *validator) getSignerHome() string {
	if v.pair == nil {
		return v.home
	}
	return v.pair.signerHome
}

// createIdentity gives v's home a credential, and with the first node creates the signer.
func (p *pair) createIdentity(v *validator, key *protocol.PrivateKey) error {
	name := "second"
	if v == p.nodes[0] {
		name = "first"
		if err := remotesigner.CreateHome(p.signerHome, remotesigner.HomeOptions{
			ListenAddress: "unix:signer.sock", PublicKey: key.PublicKey(), IsKeyUnused: true, Genesis: v.network.Genesis,
			WriteKey: func(path string) error { return keyfile.Create(path, key) },
		}); err != nil {
			return err
		}
	}
	return remotesigner.AuthorizeNode(p.signerHome, remotesigner.Authorization{Name: name, AllowsGovernance: true}, func(credential remotesigner.Credential) error {
		return credential.Save(remotesigner.GetCredentialPath(v.home))
	})
}

func (p *pair) startSigner() (err error) {
	if n := p.nodes[0].network; p.signer == nil {
		binary, _ := n.manifest.Scenario.GetPairBinary(scenario.LatestRelease, "")
		p.signer, err = process.Start(process.Command{
			Path: n.resolveBinary(binary), Arguments: []string{"signer", "run", "--home", p.signerHome}, LogPath: filepath.Join(p.signerHome, "signer.log"),
		})
	}
	return err
}

func (p *pair) stopSigner() (err error) {
	if p.signer != nil {
		err, p.signer = p.signer.Stop(stopTimeout), nil
	}
	return err
}

// stopProcesses ends the standby first, which would otherwise take over.
func (p *pair) stopProcesses() error {
	active := p.nodes[0].findActiveNode()
	return errors.Join(active.getPartner().stopProcess(), active.stopProcess(), p.stopSigner())
}

// rankNode orders the states of a pair's nodes. The validator has the state of the node with the higher rank.
func rankNode(state checker.ProcessState, mode nodeinfo.Mode) int {
	switch {
	case state == checker.ProcessCrashed:
		return 9
	case state == checker.ProcessPaused:
		return 1
	case state != checker.ProcessRunning:
		return 0
	}
	return 3 + slices.Index([]nodeinfo.Mode{
		nodeinfo.ModeStarting, nodeinfo.ModeCatchingUp, nodeinfo.ModeStandby, nodeinfo.ModeFenced, nodeinfo.ModeVoting,
	}, mode)
}

// findActiveNode returns the node of v's validator that votes or is closest to it, as of the last polls.
func (v *validator) findActiveNode() *validator {
	return slices.MaxFunc(v.listNodes(), func(first, second *validator) int { return cmp.Compare(first.getRank(), second.getRank()) })
}

func (v *validator) getRank() int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return rankNode(v.state, v.status.mode)
}

func (v *validator) pollNodes(ctx context.Context) (active *validator) {
	for _, node := range v.listNodes() {
		node.pollStatus(ctx)
	}
	return v.findActiveNode()
}

// listObservations returns those of the validator. For a pair it holds, at each change of either node, the state of the one with the higher rank.
func (v *validator) listObservations() (merged []checker.Observation) {
	type change struct {
		position int
		checker.Observation
	}
	var changes []change
	for position, node := range v.listNodes() {
		node.mutex.Lock()
		for _, observation := range node.record.Observations {
			changes = append(changes, change{position, observation})
		}
		node.mutex.Unlock()
	}
	slices.SortStableFunc(changes, func(first, second change) int { return cmp.Compare(first.AtMs, second.AtMs) })
	var latest [2]checker.Observation
	for _, next := range changes {
		latest[next.position] = next.Observation
		selected := next.Observation
		if other := latest[1-next.position]; rankNode(other.Process, other.Mode) > rankNode(selected.Process, selected.Mode) {
			selected = other
		}
		selected.AtMs, selected.Side, selected.CutPeers = next.AtMs, next.Side, next.CutPeers
		merged = append(merged, selected)
	}
	return merged
}

// applyAction applies the faults of a process to the active node, and those of a disk to both nodes and the signer.
func (p *pair) applyAction(event scenario.Event) error {
	active := p.nodes[0].pollNodes(context.Background())
	standby := active.getPartner()
	switch event.Action {
	case scenario.Promote:
		return p.promote(standby, event)
	case scenario.Upgrade:
		err := standby.installRelease(event)
		if _, state := active.getProcess(); state == checker.ProcessRunning && err == nil {
			standby.waitUntilFollowing()
		}
		return errors.Join(err, active.installRelease(event))
	case scenario.Start, scenario.Resume:
		return errors.Join(active.applyNodeAction(event), standby.applyNodeAction(event))
	case scenario.SaveDisk:
		p.signer.Pause()
		err := replaceDirectory(filepath.Join(p.signerHome, savedDataDirectoryName), config.DataDirectory(p.signerHome))
		p.signer.Resume()
		return errors.Join(err, active.applyNodeAction(event), standby.applyNodeAction(event))
	case scenario.RestoreDisk, scenario.WipeDisk:
		return p.replaceDisks(event)
	default:
		return active.applyNodeAction(event)
	}
}

func (p *pair) replaceDisks(event scenario.Event) error {
	running := slices.DeleteFunc(slices.Clone(p.nodes[:]), func(node *validator) bool { current, _ := node.getProcess(); return current == nil })
	err := errors.Join(p.stopProcesses(), p.nodes[0].applyNodeAction(event), p.nodes[1].applyNodeAction(event))
	if dataDirectory := config.DataDirectory(p.signerHome); event.Action == scenario.WipeDisk {
		err = errors.Join(err, os.RemoveAll(dataDirectory))
	} else {
		err = errors.Join(err, replaceDirectory(dataDirectory, filepath.Join(p.signerHome, savedDataDirectoryName)))
	}
	err = errors.Join(err, p.startSigner())
	for _, node := range running {
		err = errors.Join(err, node.startProcess())
	}
	return err
}

// promote follows docs/runbooks/upgrade.md.
func (p *pair) promote(standby *validator, event scenario.Event) error {
	if event.Release != 0 {
		if err := standby.installRelease(event); err != nil {
			return err
		}
	}
	standby.waitUntilFollowing()
	if err := standby.runCommand("promote"); err != nil {
		return fmt.Errorf("nerova promote: %w: see %s", err, standby.getLogPath())
	}
	standby.pollNodes(context.Background())
	if current, _ := standby.getPartner().getProcess(); event.Release == 0 || current == nil {
		return nil
	}
	// The timelines of the old node may be the only evidence of its last precommits, and end with its process.
	time.Sleep(scrapeInterval + convergenceInterval)
	// The validator signals readiness only once both nodes have the release.
	return standby.getPartner().installRelease(event)
}

// waitUntilFollowing ends early if the node does not run, and leaves a failure to the next step.
func (v *validator) waitUntilFollowing() {
	ctx, cancel := context.WithTimeout(context.Background(), standbyTimeout)
	defer cancel()
	for sleepUntil(ctx, time.Now().Add(convergenceInterval)) == nil {
		v.pollStatus(ctx)
		if status := v.getStatus(); status.Status == string(nodeinfo.ModeStandby) || status.isVoting() || slices.Contains(finalStatuses, status.Status) {
			return
		}
	}
}

// installRelease restarts a node of a pair on the release of event.
func (v *validator) installRelease(event scenario.Event) error {
	binary, maxSignalVersion := v.network.manifest.Scenario.GetPairBinary(event.Release, event.Binary)
	settings, err := config.Load(v.home)
	if err != nil {
		return err
	}
	settings.Upgrade.MaxSignalVersion = protocol.Version(maxSignalVersion)
	return cmp.Or(settings.Save(v.home), v.switchRelease(event.Release, binary))
}
