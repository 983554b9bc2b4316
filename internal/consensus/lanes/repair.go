package lanes

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// minRepairDelay is the least time for which a batch is missing before it is requested.
	minRepairDelay = 60 * time.Millisecond
	// maxRepairDelay bounds the delay that duplicates can cause, including those of a faulty peer.
	maxRepairDelay = 250 * time.Millisecond
	// A batch may also be on its way for queueingFactor times the median queueing, up to maxQueueingDelay.
	// On a full link, a request would only add a copy behind it.
	queueingFactor   = 8
	maxQueueingDelay = 1500 * time.Millisecond
	// Each unanswered request doubles the timeout of the next, maxBackoffCount times at most. maxRetryDelay follows refusals.
	maxBackoffCount = 2
	maxRetryDelay   = time.Second
	// maxLaneRequests bounds the unanswered requests for one lane, so that a lane of gaps starves no other.
	maxLaneRequests = 48
	// maxScanLength bounds the gaps of a lane or a range. A faulty validator may imply thousands of batches that do not exist.
	maxScanLength = 64
	// Beyond maxGaps of one demand, its ranges record only the gaps at which their walks have stopped. All tips together cause
	// no more, and those of one validator maxReportedGaps in a height. Invented batches therefore delay no other demand.
	maxGaps         = 512
	maxReportedGaps = 2 * maxLaneRequests
	// A lane with at least minQueuedGaps gaps is queued on this node's link while its batches arrive less than streamTimeout apart.
	minQueuedGaps = 5
	streamTimeout = 300 * time.Millisecond
	// cycleLength attempts ask each kind of holder once.
	cycleLength = 5
	// retryDelay follows a refusal, once for each earlier attempt.
	retryDelay = 10 * time.Millisecond
	// replyTimeout is added to a round trip and the repair delay.
	replyTimeout = 60 * time.Millisecond
	// silenceDuration is how long a holder that did not answer is asked only as a last resort.
	silenceDuration = 30 * time.Second
	// Validators of one region often fail together, so for regionSilenceDuration the others of its region are asked last too.
	regionSilenceDuration = 2 * time.Second
	// replyPeriod is the period of the budgets for replies.
	replyPeriod = 250 * time.Millisecond
)

// gap is a batch that is known to exist and has not arrived.
type gap struct {
	wire.BatchRequest
	lane            *lane
	openedAt, dueAt time.Duration
	// demand is the proposal that names the batch, or nil.
	demand *demand
	// reporter, unless it is zero, has reported a tip beyond the batch.
	reporter protocol.PublicKey
	// A holder has answered refusalCount of attemptCount requests with wire.BatchUnavailable.
	attemptCount, refusalCount int
	// holder has the unanswered request if isAwaited.
	holder    protocol.PublicKey
	isAwaited bool
}

// replyAccount is what one validator has received in replies.
type replyAccount struct {
	meter
	// reservedAt is when its reserved rate permits the next reply.
	reservedAt time.Duration
}

// repairer pulls each missing batch from one peer at a time, and answers the requests of others.
type repairer struct {
	store *store
	gaps  []*gap
	timer timer
	// delay follows the duplicates.
	delay time.Duration
	// replied counts the units of all recent replies, and repliedTo those to each validator.
	replied     meter
	repliedTo   map[protocol.PublicKey]*replyAccount
	silentUntil map[protocol.PublicKey]time.Duration
	// regionSilentUntil is indexed like Layout.regions.
	regionSilentUntil [MaxRegions]time.Duration
	isSuspended       bool
	// reportedCounts holds the gaps that the tips of each validator have opened at this height.
	reportedCounts map[protocol.PublicKey]int
}

// SuspendRepairs stops or resumes the requests for missing batches. A node that downloads blocks gets those batches in blocks. Its
// requests would use up the holders' budgets, on which the voters depend, or be refused and repeated. Advance must follow.
func (p *Plane) SuspendRepairs(now time.Duration, isSuspended bool) {
	if p.repairer.isSuspended && !isSuspended {
		p.repairer.timer.schedule(now)
	}
	p.repairer.isSuspended = isSuspended
}

func (r *repairer) findGap(position wire.Position, hash protocol.Hash) *gap {
	for _, missing := range r.gaps {
		if missing.Position == position && (missing.Hash == hash || missing.Hash == protocol.Hash{} || hash == protocol.Hash{}) {
			return missing
		}
	}
	return nil
}

func (g *gap) isDemanded() bool { return g.demand != nil && !g.demand.isDropped }

// isQueued reports whether the batch is probably still on its way, so that a request would add a copy to a full link.
// laneGapCount is the number of gaps in its lane. The tip of a range has a hash, and is always requested. Its reply
// passes the same link and raises highest above the other gaps, so an owner that sends slowly adds only that round trip.
func (g *gap) isQueued(now time.Duration, laneGapCount int) bool {
	return now < g.lane.streamingUntil && laneGapCount >= minQueuedGaps && g.Sequence > g.lane.highest && g.Hash == protocol.Hash{}
}

// getDelay returns how long a batch is missing before it is requested. Queueing that only stems from the copies of one batch does not count.
func (r *repairer) getDelay() time.Duration {
	return max(r.delay, min(queueingFactor*(r.store.queueing-boostDelay), maxQueueingDelay))
}

// countFreeGaps returns how many more gaps requiredBy may open. nil stands for the tips.
func (r *repairer) countFreeGaps(requiredBy *demand) int {
	count := maxGaps
	for _, missing := range r.gaps {
		if missing.demand == requiredBy && (requiredBy != nil || missing.reporter != protocol.PublicKey{}) {
			count--
		}
	}
	return count
}

// openGap returns the gap of request. A new one is due after the delay, which the caller must schedule.
func (r *repairer) openGap(now time.Duration, held *lane, request wire.BatchRequest) *gap {
	missing := r.findGap(request.Position, request.Hash)
	if missing == nil {
		missing = &gap{BatchRequest: request, lane: held, openedAt: now, dueAt: now + r.getDelay()}
		r.gaps = append(r.gaps, missing)
	}
	missing.Hash = cmp.Or(missing.Hash, request.Hash)
	return missing
}

func (r *repairer) addDemandedGap(now time.Duration, held *lane, request wire.BatchRequest, requiredBy *demand) effect.List {
	missing := r.openGap(now, held, request)
	if !missing.isDemanded() || missing.demand.source.IsCopy {
		missing.demand = requiredBy
	}
	return r.timer.schedule(missing.dueAt)
}

// pullTip records the gaps that keep held from a tip that reporter claims, at most maxLaneRequests at a time.
func (r *repairer) pullTip(now time.Duration, held *lane, sequence uint32, reporter protocol.PublicKey) (effects effect.List) {
	if sequence <= held.highest || r.reportedCounts[reporter] >= maxReportedGaps {
		return nil
	}
	previousCount := len(r.gaps)
	maxCount := previousCount + min(r.countFreeGaps(nil), maxReportedGaps-r.reportedCounts[reporter])
	for next := held.highest + 1; next <= min(sequence, held.contiguous+maxLaneRequests) && len(r.gaps) < maxCount; next++ {
		missing := r.openGap(now, held, wire.BatchRequest{Position: held.getPosition(next)})
		missing.reporter = reporter
		effects.Add(r.timer.schedule(missing.dueAt)...)
	}
	r.reportedCounts[reporter] += len(r.gaps) - previousCount
	return effects
}

// scanLane records the gaps below the highest batch, at most maxScanLength beyond the contiguous tip.
func (r *repairer) scanLane(now time.Duration, held *lane) (effects effect.List) {
	for held.scanned = max(held.scanned, held.contiguous); held.scanned < min(held.highest, held.contiguous+maxScanLength); {
		if held.scanned++; held.bySequence[held.scanned] == nil {
			effects.Add(r.timer.schedule(r.openGap(now, held, wire.BatchRequest{Position: held.getPosition(held.scanned)}).dueAt)...)
		}
	}
	return effects
}

// removeGap follows the arrival of its batch.
func (r *repairer) removeGap(now time.Duration, filled *gap) effect.List {
	r.gaps = slices.DeleteFunc(r.gaps, func(missing *gap) bool { return missing == filled })
	if filled.attemptCount == 0 {
		return nil
	}
	return r.timer.schedule(now)
}

func (r *repairer) recordDuplicate() { r.delay = min(maxRepairDelay, 2*r.delay) }

// recordBatch lowers the delay: quickly while requests supply batches, and otherwise within about 15 s. A needless
// request costs goodput on a full link, so one duplicate undoes 11 such requests or 700 other batches.
func (r *repairer) recordBatch(wasRequested bool) {
	divisor := time.Duration(1024)
	if wasRequested {
		divisor = 16
	}
	r.delay = max(minRepairDelay, r.delay-r.delay/divisor)
}

// dropObsolete forgets the proposals of a committed height, and the gaps that no later proposal can need.
func (r *repairer) dropObsolete(now time.Duration) {
	maps.DeleteFunc(r.repliedTo, func(_ protocol.PublicKey, account *replyAccount) bool {
		return now >= max(account.updatedAt+4*replyPeriod, account.reservedAt)
	})
	clear(r.reportedCounts)
	maps.DeleteFunc(r.silentUntil, func(_ protocol.PublicKey, until time.Duration) bool { return until <= now })
	r.gaps = slices.DeleteFunc(r.gaps, func(missing *gap) bool {
		missing.demand, missing.Hash = nil, protocol.Hash{}
		return !r.isNeeded(missing) || missing.Sequence > missing.lane.highest
	})
}

func (r *repairer) isNeeded(missing *gap) bool {
	if missing.lane.findBatch(missing.BatchRequest) != nil || r.store.laneByID[missing.Lane] != missing.lane {
		return false
	}
	// No signature shows that a batch beyond the highest exists, so it is given up once each kind of holder has failed.
	isInvented := missing.Sequence > missing.lane.highest && missing.attemptCount > cycleLength
	return missing.isDemanded() || (!missing.lane.ownership.isFaulty && missing.lane.isInSpan(missing.Sequence) && !isInvented)
}

func (r *repairer) advance(now time.Duration) (effects effect.List) {
	r.gaps = slices.DeleteFunc(r.gaps, func(missing *gap) bool { return !r.isNeeded(missing) })
	if r.isSuspended {
		return nil
	}
	gapCounts, awaitedCounts := map[*lane]int{}, map[*lane]int{}
	for _, missing := range r.gaps {
		gapCounts[missing.lane]++
		if missing.isAwaited && now < missing.dueAt {
			awaitedCounts[missing.lane]++
		}
	}
	for _, missing := range r.gaps {
		if missing.isQueued(now, gapCounts[missing.lane]) {
			effects.Add(r.timer.schedule(missing.lane.streamingUntil)...)
			continue
		}
		if missing.attemptCount == 0 {
			missing.dueAt = max(missing.dueAt, missing.openedAt+r.getDelay())
		}
		if now >= missing.dueAt {
			if missing.isAwaited {
				r.recordSilence(now, missing)
			}
			if awaitedCounts[missing.lane] >= maxLaneRequests {
				continue // An answer or a timeout of that lane causes the next call.
			}
			awaitedCounts[missing.lane]++
			missing.holder, missing.isAwaited = r.chooseHolder(now, missing), true
			missing.dueAt = now + r.store.config.Peers.GetRoundTrip(missing.holder) + (r.getDelay()+replyTimeout)<<min(missing.attemptCount-missing.refusalCount, maxBackoffCount)
			missing.attemptCount++
			effects.Send(missing.BatchRequest, missing.holder)
		}
		effects.Add(r.timer.schedule(missing.dueAt)...)
	}
	return effects
}

func (r *repairer) recordSilence(now time.Duration, missing *gap) {
	r.silentUntil[missing.holder], missing.isAwaited = now+silenceDuration, false
	layout := missing.lane.ownership.layout
	if index, isMember := layout.validators.FindIndex(missing.holder); isMember {
		r.regionSilentUntil[layout.regionOf[index]] = now + regionSilenceDuration
	}
}

// chooseHolder cycles through the nearest other region, the validator that must have the batch, the own region, the
// owner and a further region. The first gap usually means a failed relay, so this node's neighbors lack the batch too.
func (r *repairer) chooseHolder(now time.Duration, missing *gap) protocol.PublicKey {
	layout, peers := missing.lane.ownership.layout, r.store.config.Peers
	source := cmp.Or(missing.reporter, missing.lane.ownership.getKey())
	if missing.isDemanded() {
		source = missing.demand.source.Proposer
	}
	if missing.attemptCount == 0 && missing.isDemanded() {
		switch {
		case missing.lane.supplier != protocol.PublicKey{}:
			return missing.lane.supplier
		case source == missing.lane.ownership.getKey() && source != r.store.self:
			return source // A proposer may have named a batch of its own that it has sent to nobody.
		}
	}
	// Starting at the own index spreads the requests of a region over all holders.
	selfIndex, _ := layout.validators.FindIndex(r.store.self)
	selfIndex = max(0, selfIndex)
	offset := selfIndex/len(layout.regions) + selfIndex + int(missing.Sequence) + missing.attemptCount/cycleLength
	var own, others []protocol.PublicKey
	for regionIndex, region := range layout.regions {
		if key, found := r.findHolder(now, layout, region, offset); found && regionIndex == layout.regionOf[selfIndex] {
			own = append(own, key)
		} else if found {
			others = append(others, key)
		}
	}
	getDistance := func(key protocol.PublicKey) time.Duration {
		if index, _ := layout.validators.FindIndex(key); now < r.regionSilentUntil[layout.regionOf[index]] {
			return peers.GetRoundTrip(key) + regionSilenceDuration
		}
		return peers.GetRoundTrip(key)
	}
	slices.SortStableFunc(others, func(a, b protocol.PublicKey) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	candidates := slices.Insert(others, min(1, len(others)), own...)
	isUsable := func(key protocol.PublicKey) bool {
		return key != r.store.self && peers.IsLive(key) && now >= r.silentUntil[key]
	}
	switch step, owner := missing.attemptCount%cycleLength, missing.lane.ownership.getKey(); {
	case len(candidates) == 0 || (step == 1 && (isUsable(source) || (missing.isDemanded() && source != r.store.self))):
		return source
	case step == 3 && isUsable(owner):
		return owner
	case step < 3:
		return candidates[min(step, 1)%len(candidates)]
	default:
		return candidates[(step+missing.attemptCount/cycleLength)%len(candidates)]
	}
}

// findHolder returns the first member of candidates from offset on that is live and has
// answered. If all have been silent, which congestion can cause, it returns the first live one.
func (r *repairer) findHolder(now time.Duration, layout *Layout, candidates region, offset int) (holder protocol.PublicKey, found bool) {
	for step := range candidates.members {
		index := candidates.members[(offset+step)%len(candidates.members)]
		key, isSpared := layout.getKey(index), index == candidates.owners[0] && len(candidates.members) > 2
		if key == r.store.self || isSpared || !r.store.config.Peers.IsLive(key) {
			continue
		}
		if now >= r.silentUntil[key] {
			return key, true
		}
		if !found {
			holder, found = key, true
		}
	}
	return holder, found
}

func (r *repairer) handleUnavailable(now time.Duration, sender protocol.PublicKey, position wire.Position) (effects effect.List) {
	for _, missing := range r.gaps {
		if missing.Position == position && missing.isAwaited && missing.holder == sender {
			missing.refusalCount++
			missing.isAwaited, missing.dueAt = false, now+min(maxRetryDelay, time.Duration(missing.attemptCount-1)*retryDelay)
			effects.Add(r.timer.schedule(missing.dueAt)...)
		}
	}
	return effects
}

// serveRequest shares a budget of the committed rate among all validators, of which one may use half. Two faulty
// ones can exhaust it at every holder, so an equal part of a second such budget is reserved for each validator.
func (r *repairer) serveRequest(now time.Duration, sender protocol.PublicKey, request wire.BatchRequest) effect.List {
	held := r.store.laneByID[request.Lane]
	if held == nil {
		return effect.SendTo(wire.BatchUnavailable{Position: request.Position}, sender)
	}
	if r.repliedTo[sender] == nil {
		r.repliedTo[sender] = new(replyAccount)
	}
	batch, repliedTo, budget := held.findBatch(request), r.repliedTo[sender], r.store.window.sendRate*replyPeriod.Seconds()
	r.replied.add(now, replyPeriod, 0)
	repliedTo.add(now, replyPeriod, 0)
	isExhausted := r.replied.sum >= budget
	if batch == nil || repliedTo.sum >= budget/2 || (isExhausted && now < repliedTo.reservedAt) {
		return effect.SendTo(wire.BatchUnavailable{Position: request.Position}, sender)
	}
	if isExhausted {
		reservedRate := r.store.window.sendRate / float64(held.ownership.layout.validators.Len())
		repliedTo.reservedAt = now + time.Duration(float64(batch.units)/reservedRate*float64(time.Second))
	} else {
		r.replied.add(now, replyPeriod, batch.units)
	}
	repliedTo.add(now, replyPeriod, batch.units)
	return effect.SendTo(batch.createMessage(sendqueue.PriorityRepair), sender)
}
