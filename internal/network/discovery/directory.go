// Package discovery decides which keys a node admits as peers and at which
// addresses it dials them.
//
// A node sends its own signed address record at the start of each session. It
// asks for other records only while an admitted peer is disconnected, so a fully
// connected network exchanges nothing. An address is only a hint: TLS
// authenticates the key that answers there.
package discovery

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// tickInterval separates address requests, and coalesces changes of the peer list.
	tickInterval = 250 * time.Millisecond
	// saveIntervalTicks bounds the disk writes that changing records can cause.
	saveIntervalTicks = int(2 * time.Second / tickInterval)
	// retirementTicks is how long a removed validator stays admitted, so that it
	// learns of its removal and can serve its last blocks to its successors.
	retirementTicks = int(2 * time.Minute / tickInterval)
)

// Network is the node's transport. Neither method may block or call the Directory.
type Network interface {
	SetPeers(peers []transport.Peer)
	Send(message wire.Message, recipients ...protocol.PublicKey)
}

// Config holds the arguments of New.
type Config struct {
	Key      votingkey.Key
	Genesis  protocol.Hash
	Settings config.Peer
	// GenesisAddresses apply to keys that have neither an override nor a record.
	GenesisAddresses map[protocol.PublicKey]string
	// GenesisCheckpoint and Log are the history from which offered transitions are verified.
	GenesisCheckpoint protocol.Checkpoint
	Log               TransitionLog
	// FS and Path locate the saved records.
	FS      vfs.FS
	Path    string
	Network Network
	Logger  *slog.Logger
	// IsStandby applies until SetStandby.
	IsStandby bool
}

// Directory maintains the transport's peer list. It is safe for concurrent use.
type Directory struct {
	config    Config
	publicKey protocol.PublicKey
	// isNetworkLocal means that the validators are expected at loopback or link-local addresses.
	isNetworkLocal bool

	mutex      sync.Mutex
	records    book
	configured []config.PeerNode
	// retired is the set before current, or nil once its grace period has ended.
	retired, current, next *protocol.ValidatorSet
	retiredUntilTick       int
	// lastCommitTick is the tickCount at the last call of SetValidators.
	lastCommitTick int
	// committed is the last transition that was read from the log. proven is a later one from an offer, or zero.
	committed, proven protocol.Checkpoint
	// admitted maps each admitted key to whether this node dials it.
	admitted map[protocol.PublicKey]bool
	// sessions maps each connected key to the rate limit of its messages.
	sessions        map[protocol.PublicKey]*rate.Limiter
	tickCount       int
	isPeerListStale bool
	isBookUnsaved   bool
	isStandby       bool
}

// New loads the saved records. No peer is admitted before SetValidators.
func New(settings Config) *Directory {
	records, err := loadBook(settings.FS, settings.Path)
	if err != nil {
		settings.Logger.Warn("ignoring the saved peer addresses", "path", settings.Path, "error", err)
		records = book{}
	}
	d := &Directory{
		config: settings, publicKey: settings.Key.PublicKey(), records: records, committed: settings.GenesisCheckpoint,
		configured: settings.Settings.Nodes, sessions: map[protocol.PublicKey]*rate.Limiter{}, isNetworkLocal: isNetworkLocal(settings), isStandby: settings.IsStandby,
	}
	d.renewOwnRecord()
	return d
}

// SetValidators admits the validators of the next height and of the one after. The node calls it after each commit.
func (d *Directory) SetValidators(current, next *protocol.ValidatorSet) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastCommitTick = d.tickCount
	if d.current != nil && d.current.Hash() != current.Hash() {
		d.retired, d.retiredUntilTick = d.current, d.tickCount+retirementTicks
	} else if d.next != nil && d.next.Hash() == next.Hash() {
		return
	}
	d.current, d.next = current, next
	d.applyPeerList()
}

// SetStandby keeps a standby from announcing its address, so that the key's record names the active node.
func (d *Directory) SetStandby(isStandby bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStandby = isStandby
}

// SetConfiguredNodes replaces Config.Settings.Nodes.
func (d *Directory) SetConfiguredNodes(nodes []config.PeerNode) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.configured, d.isPeerListStale = nodes, true
}

// Run requests, applies and saves records until ctx ends. SetValidators must precede it.
func (d *Directory) Run(ctx context.Context) {
	periodic.RunTask(ctx, tickInterval, d.handleTick)
	d.saveBook()
}

func (d *Directory) handleTick() {
	d.expireProvenSet()
	d.renewOwnRecord()
	d.mutex.Lock()
	if d.tickCount++; d.tickCount == d.retiredUntilTick {
		d.retired, d.isPeerListStale = nil, true
	}
	if d.isPeerListStale {
		d.applyPeerList()
	}
	d.requestRecords()
	isSaveDue := d.tickCount%saveIntervalTicks == 0
	d.mutex.Unlock()
	if isSaveDue {
		d.saveBook()
	}
}

// applyPeerList requires d.mutex. Most validators refuse a follower, so it dials
// them only while it has no session with a seed.
func (d *Directory) applyPeerList() {
	isFollower := !d.isValidator(d.publicKey)
	dialsValidators := !isFollower || !slices.ContainsFunc(d.configured, d.isConnectedSeed)
	d.admitted, d.isPeerListStale = make(map[protocol.PublicKey]bool, len(d.admitted)), false
	for _, set := range [...]*protocol.ValidatorSet{cmp.Or(d.retired, d.current), d.current, d.next, cmp.Or(d.proven.NextValidators, d.next)} {
		for index := range set.Len() {
			d.admitted[set.At(index).PublicKey] = dialsValidators
		}
	}
	overrides := make(map[protocol.PublicKey]string, len(d.configured))
	for _, node := range d.configured {
		d.admitted[node.PublicKey], overrides[node.PublicKey] = true, node.Address
	}
	delete(d.admitted, d.publicKey)
	peers := make([]transport.Peer, 0, len(d.admitted))
	for key, isDialed := range d.admitted {
		_, isConfigured := overrides[key]
		peer := transport.Peer{PublicKey: key, IsValidator: d.isValidator(key), MayRefuse: isFollower && !isConfigured}
		if isDialed {
			peer.Address = cmp.Or(overrides[key], d.records[key].Address, d.config.GenesisAddresses[key])
			peer.IsRemote = overrides[key] == "" && d.isRemote(peer.Address)
		}
		peers = append(peers, peer)
	}
	d.config.Network.SetPeers(peers)
}

func (d *Directory) isValidator(key protocol.PublicKey) bool {
	_, isCurrent := d.current.FindIndex(key)
	_, isNext := d.next.FindIndex(key)
	return isCurrent || isNext
}

// isConnectedSeed excludes a configured follower without an address, which is downstream.
func (d *Directory) isConnectedSeed(node config.PeerNode) bool {
	return d.sessions[node.PublicKey] != nil && (node.Address != "" || d.isValidator(node.PublicKey))
}

// saveBook only logs a failure, because peers supply the records again.
func (d *Directory) saveBook() {
	var encoded []byte
	d.mutex.Lock()
	if d.isBookUnsaved {
		encoded, d.isBookUnsaved = codec.Encode(d.records), false
	}
	d.mutex.Unlock()
	if encoded == nil {
		return
	}
	if err := vfs.WriteFileAtomically(d.config.FS, d.config.Path, checksum.Append(encoded)); err != nil {
		d.config.Logger.Warn("cannot save the peer addresses", "path", d.config.Path, "error", err)
	}
}
