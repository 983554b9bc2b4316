package consensustest

import (
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// listCommonCommands returns the commands that change the surroundings of a component.
func (n *Node) listCommonCommands() Commands {
	return Commands{
		"clock":        func(a Arguments) { n.setClock(a.GetDuration("now")) },
		"run-tasks":    func(Arguments) { n.runTasks() },
		"begin-height": func(Arguments) { n.BeginHeight() },
		"join-network": func(Arguments) { n.joinNetwork() },
		"connect":      n.connectPeers,
		"disconnect":   n.disconnectPeers,
		"status":       n.receiveStatuses,
		"block":        n.defineBlock,
		"vote":         n.receiveVotes,
	}
}

func (n *Node) setClock(now time.Duration) {
	require.GreaterOrEqual(n.T, now, n.Now, "the clock is monotonic")
	n.Now = now
}

// runTasks completes the started tasks in order, but not those that they start.
func (n *Node) runTasks() {
	tasks := n.tasks
	n.tasks = nil
	for _, task := range tasks {
		if err := task.Work(); err != nil {
			n.Printf("task %s failed: %v", task.Name, err)
		} else {
			n.RecordEffects(task.Done(n.Now))
		}
	}
}

// joinNetwork makes every validator connected, voting and offering to propose.
func (n *Node) joinNetwork() {
	for index := range n.Current.Len() {
		validator := n.Current.At(index)
		n.Table.HandleSession(validator.Key(), true)
		n.Table.HandleStatus(n.Now, validator, wire.Status{
			Height: n.Current.Height() - 1, ProposeFrom: 1, ProposeUntil: peers.NoProposeLimit, Versions: n.Chain.Registry().Supported(),
		})
	}
	n.Machine.StartVoting(nil, nil)
}

// connectPeers takes peers, and optionally round-trip, clock-offset and release.
func (n *Node) connectPeers(a Arguments) {
	for _, name := range a.GetStrings("peers") {
		key := n.GetPeer(name).Key()
		n.paths[key] = transport.PeerInfo{
			RoundTrip: a.GetDuration("round-trip"), ClockOffset: a.GetDuration("clock-offset"), Capabilities: wire.GetCapabilities(a.GetInt("release")),
		}
		if !n.GetPeer(name).IsConnected() || a.HasKey("release") {
			n.Table.HandleSession(key, true)
		}
	}
}

// disconnectPeers takes peers.
func (n *Node) disconnectPeers(a Arguments) {
	for _, name := range a.GetStrings("peers") {
		delete(n.paths, n.GetPeer(name).Key())
		n.Table.HandleSession(n.GetPeer(name).Key(), false)
	}
}

// ParseStatus reads height, propose-from, which begins an unlimited offer, and versions, the number of signaled ones.
func (n *Node) ParseStatus(a Arguments) wire.Status {
	status := wire.Status{Height: a.GetHeight(), ProposeFrom: uint64(a.GetInt("propose-from")), Versions: n.Chain.Registry().Supported()}
	if status.ProposeFrom != 0 {
		status.ProposeUntil = peers.NoProposeLimit
	}
	if a.HasKey("versions") {
		status.Versions = status.Versions[:a.GetInt("versions")]
	}
	return status
}

// receiveStatuses takes from and the arguments of ParseStatus.
func (n *Node) receiveStatuses(a Arguments) {
	for _, name := range a.GetStrings("from") {
		n.Table.HandleStatus(n.Now, n.Table.RecordMessage(n.Now, n.GetPeer(name).Key()), n.ParseStatus(a))
	}
}

// defineBlock takes name and the amounts of the transfers of a child of the head that v1
// proposes. With the flag defective, a release with a defect at defectAmount executes it on the genesis.
// With parent, it follows the listed descendants of the genesis instead.
func (n *Node) defineBlock(a Arguments) {
	executor := n.Chain
	if a.HasKey("defective") {
		executor = n.openChain(rulestest.NewDefectiveRegistry(defectAmount, release.ListDefinitions()[0]))
	} else if a.HasKey("parent") {
		executor = n.openChain(n.Chain.Registry())
	}
	for _, name := range a.GetStrings("parent") {
		parent, err := executor.Validate(executor.Head(), n.GetBlock(name).Block())
		require.NoError(n.T, err)
		_, err = executor.Commit(parent, n.BuildCertificate(protocol.VotePrecommit, parent.Header.Height, parent.Hash))
		require.NoError(n.T, err)
	}
	input := rules.Input{TimeMs: executor.Head().Header.TimeMs + 1, ProposerIndex: 1, NextVersion: 1}
	for _, amount := range a.GetInts("amounts") {
		input.Transactions = append(input.Transactions, n.SignTransfer(amount))
	}
	executed, err := executor.Execute(executor.Head(), input)
	require.NoError(n.T, err)
	n.blocks[a.GetString("name")] = executed
}

// receiveVotes takes from, type, round and block.
func (n *Node) receiveVotes(a Arguments) {
	for _, name := range a.GetStrings("from") {
		vote := n.SignVote(name, a.GetVoteType(), a.GetInt("round"), n.GetBlockHash(a.GetString("block")))
		n.Table.RecordVote(n.Table.RecordMessage(n.Now, n.GetPeer(name).Key()), vote.Ballot)
		n.Machine.AddVote(n.verifyVote(vote))
	}
	for requested, exists := n.Machine.NextEffect(); exists; requested, exists = n.Machine.NextEffect() {
		if n.component.HandleMachineEffect != nil {
			n.component.HandleMachineEffect(requested)
		}
	}
}
