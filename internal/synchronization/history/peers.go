package history

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// maxArchivesPerOperator keeps one operator from displacing the others in an announcement.
const maxArchivesPerOperator = 2

// route is an archive and the peer that relays to it.
type route struct {
	wire.Archive
	relay protocol.PublicKey
}

// peerTable holds the last StorageStatus of each peer. It is safe for concurrent use.
type peerTable struct {
	mutex sync.Mutex
	// connected has nil for a peer that has sent no status, such as one of an earlier release.
	connected map[protocol.PublicKey]*wire.StorageStatus
	// isSpaceLow outlasts a session, because a validator whose disk is full may have exited.
	isSpaceLow map[protocol.PublicKey]bool
}

func newPeerTable() *peerTable {
	return &peerTable{connected: map[protocol.PublicKey]*wire.StorageStatus{}, isSpaceLow: map[protocol.PublicKey]bool{}}
}

func (t *peerTable) recordSession(peer protocol.PublicKey, isConnected bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.connected, peer); isConnected {
		t.connected[peer] = nil
		delete(t.isSpaceLow, peer)
	}
}

func (t *peerTable) recordStatus(peer protocol.PublicKey, status wire.StorageStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isConnected := t.connected[peer]; isConnected {
		t.connected[peer], t.isSpaceLow[peer] = &status, status.IsSpaceLow
	}
}

// listArchiveHeights returns the height of each connected peer that is an archive itself.
func (t *peerTable) listArchiveHeights() map[protocol.PublicKey]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	heights := map[protocol.PublicKey]uint64{}
	for peer, status := range t.connected {
		if status != nil && len(status.Archives) > 0 && status.Archives[0].ID.PublicKey == peer {
			heights[peer] = status.Archives[0].Height
		}
	}
	return heights
}

// peerView is what a node believes of its peers' statuses. It is immutable.
type peerView struct {
	validators *protocol.ValidatorSet
	// operator is empty unless this node is a validator.
	operator string
	peers    []protocol.PublicKey
	// routes has the shortest first.
	routes []route
	// pauseDistance is this node's wire.StorageStatus.PauseDistance.
	pauseDistance uint8
	// relayedObservation replaces pauseDistance in a status for a validator, unless it is 0.
	relayedObservation uint8
}

// findOperator returns "" unless key is a validator.
func (v *peerView) findOperator(key protocol.PublicKey) string {
	if index, isValidator := v.validators.FindIndex(key); isValidator {
		return v.validators.At(index).Operator
	}
	return ""
}

func (v *peerView) listOperators() map[string]bool {
	operators := map[string]bool{}
	for index := range v.validators.Len() {
		operators[v.validators.At(index).Operator] = true
	}
	return operators
}

func (t *peerTable) computeView(self protocol.PublicKey, isSpaceLow bool, validators *protocol.ValidatorSet) *peerView {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isSpaceLow[self] = isSpaceLow
	view := &peerView{validators: validators}
	for peer := range t.connected {
		view.peers = append(view.peers, peer)
	}
	if view.operator = view.findOperator(self); view.operator != "" {
		t.fillValidatorView(view)
		view.pauseDistance, view.relayedObservation = t.computePauseDistance(self, validators)
	} else {
		t.fillFollowerView(view)
	}
	operators := view.listOperators()
	view.routes = slices.DeleteFunc(view.routes, func(r route) bool { return r.HopCount >= wire.MaxArchiveHops || !operators[r.ID.Operator] })
	slices.SortFunc(view.routes, func(a, b route) int {
		return cmp.Or(cmp.Compare(a.HopCount, b.HopCount), slices.Compare(a.ID.PublicKey[:], b.ID.PublicKey[:]), slices.Compare(a.relay[:], b.relay[:]))
	})
	return view
}

// fillValidatorView lets a validator speak only for its own operator, and a follower only for itself
// and only if this node's operator runs it. No peer can thus pose as two operators.
func (t *peerTable) fillValidatorView(view *peerView) {
	for peer, status := range t.connected {
		if status == nil {
			continue
		}
		operator := view.findOperator(peer)
		for _, archive := range status.Archives[:min(len(status.Archives), 1+maxArchivesPerOperator)] {
			if archive.ID.Operator == operator || (operator == "" && archive.ID == wire.ArchiveID{Operator: view.operator, PublicKey: peer}) {
				view.routes = append(view.routes, route{archive, peer})
			}
		}
	}
}

// computePauseDistance lets a validator that lacks links to the low ones adopt a pause that distinct
// validators with more than a third of the power observe. A relayed observation counts only without a
// link to its observer, and for at most the relay's power, so no validator adds more than its own.
func (t *peerTable) computePauseDistance(self protocol.PublicKey, validators *protocol.ValidatorSet) (distance, relayedObservation uint8) {
	var lowPower, unknownPower, observingPower uint64
	relayPowers := map[int]uint64{}
	for _, relay := range validators.Validators() {
		if status := t.connected[relay.PublicKey]; status != nil && status.PauseDistance >= wire.RelayedObserverOffset {
			relayPowers[int(status.PauseDistance-wire.RelayedObserverOffset)] += relay.Power
		}
	}
	for index, validator := range validators.Validators() {
		status, isConnected := t.connected[validator.PublicKey]
		isUnreachable := !isConnected && validator.PublicKey != self
		if t.isSpaceLow[validator.PublicKey] {
			lowPower += validator.Power
		} else if isUnreachable {
			unknownPower += validator.Power
		}
		if isUnreachable {
			observingPower += min(validator.Power, relayPowers[index])
		} else if status != nil && status.PauseDistance == 1 {
			observingPower += validator.Power
			if code := wire.RelayedObserverOffset + index; code <= math.MaxUint8 {
				relayedObservation = uint8(code)
			}
		}
	}
	switch {
	case validators.ExceedsOneThird(lowPower):
		return 1, 0
	case validators.ExceedsOneThird(lowPower+unknownPower) && validators.ExceedsOneThird(observingPower):
		return 2, relayedObservation
	}
	return 0, relayedObservation
}

// fillFollowerView believes the connected validators, or if there is none the other peers. A pause
// needs all of those validators.
func (t *peerTable) fillFollowerView(view *peerView) {
	hasValidator := slices.ContainsFunc(view.peers, func(peer protocol.PublicKey) bool { return view.findOperator(peer) != "" })
	var distances []uint8
	for peer, status := range t.connected {
		if status == nil || (hasValidator && view.findOperator(peer) == "") {
			continue
		}
		for _, archive := range status.Archives {
			view.routes = append(view.routes, route{archive, peer})
		}
		if hasValidator || status.PauseDistance > 0 {
			distances = append(distances, status.PauseDistance)
		}
	}
	if slices.Sort(distances); len(distances) > 0 && distances[0] > 0 && distances[0] < wire.MaxArchiveHops {
		view.pauseDistance = distances[0] + 1
	}
}

// buildStatus adds to own, which describes this node, what recipient should learn from it.
func (v *peerView) buildStatus(own wire.StorageStatus, recipient protocol.PublicKey) wire.StorageStatus {
	own.PauseDistance, own.Archives = v.pauseDistance, slices.Clip(own.Archives)
	isForValidator, counts := v.findOperator(recipient) != "", map[string]int{}
	if isForValidator {
		own.PauseDistance = cmp.Or(v.relayedObservation, v.pauseDistance)
	}
	for _, known := range v.routes {
		isOwnFollower := v.operator != "" && v.findOperator(known.relay) == ""
		isListed := slices.ContainsFunc(own.Archives, func(archive wire.Archive) bool { return archive.ID == known.ID })
		if known.relay == recipient || isListed || (isForValidator && !isOwnFollower) {
			continue
		}
		if counts[known.ID.Operator]++; counts[known.ID.Operator] <= maxArchivesPerOperator && len(own.Archives) < wire.MaxAnnouncedArchives {
			known.HopCount++
			own.Archives = append(own.Archives, known.Archive)
		}
	}
	return own
}

// selectRelay draws one of the shortest routes to archive, so that a repeated challenge avoids a faulty one.
func (v *peerView) selectRelay(archive wire.ArchiveID) (relay protocol.PublicKey, isFound bool) {
	var shortest []route
	for _, known := range v.routes {
		if known.ID == archive && (shortest == nil || known.HopCount == shortest[0].HopCount) {
			shortest = append(shortest, known)
		}
	}
	if shortest == nil {
		return relay, false
	}
	return shortest[rand.IntN(len(shortest))].relay, true
}

func (v *peerView) isRelay(peer protocol.PublicKey, archive wire.ArchiveID) bool {
	return slices.ContainsFunc(v.routes, func(known route) bool { return known.relay == peer && known.ID == archive })
}

// listArchives returns each archive once.
func (v *peerView) listArchives() (archives []wire.Archive) {
	isListed := map[wire.ArchiveID]bool{}
	for _, known := range v.routes {
		if !isListed[known.ID] {
			isListed[known.ID], archives = true, append(archives, known.Archive)
		}
	}
	return archives
}
