package history

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

const (
	// requiredOperatorCount archives survive the loss or the lie of any one operator.
	requiredOperatorCount = 2
	// The log's growth is averaged over growthBlockCount recent blocks, or over as many more as growthPeriod takes.
	growthBlockCount = 86_400
	growthPeriod     = 24 * time.Hour
	// maxDaysLeft also stands for a log that does not grow.
	maxDaysLeft = 36_500
	// Missing archives are logged once peers had time to connect, and then at intervals.
	firstWarningDelay = time.Minute
	warningInterval   = time.Hour
)

// observation is the result of one measurement. Only its admissionQuota changes.
type observation struct {
	nodeinfo.Storage
	// logDevice identifies the volume of the block log.
	logDevice uint64
	view      *peerView
	ownStatus wire.StorageStatus
	// blockFileSize is the size at which the active block file is sealed.
	blockFileSize  int64
	admissionQuota atomic.Int64
	// hasEmergencySpace holds if it does for every volume.
	hasEmergencySpace bool
	// firstArchivedHeight starts the oldest block file that archives of ArchiveOperatorCount operators claim.
	firstArchivedHeight uint64
	// hasStalledArchive means that a connected archive waits for a block below EarliestHeight.
	hasStalledArchive bool
}

// spaceMonitor derives observations from the volumes, the log and the peers, and logs their changes.
type spaceMonitor struct {
	Config
	isSpaceLow, isPaused bool
	startedAt, warnedAt  time.Time
	archives             archiveTracker
	// hasSeparateArchiveVolume means that a move to ArchiveDirectory frees space for the log.
	hasSeparateArchiveVolume bool
}

// compareArchiveVolume runs once, because a network volume that hangs must not stop the measurements.
func (m *spaceMonitor) compareArchiveVolume() {
	if m.ArchiveDirectory != "" {
		volumes, err := m.ListVolumes()
		archiveVolume, archiveErr := vfs.GetVolume(m.ArchiveDirectory)
		m.hasSeparateArchiveVolume = err == nil && archiveErr == nil && !archiveVolume.MayShareSpace(volumes[0])
	}
}

func (m *spaceMonitor) observeStorage(peers *peerTable) (*observation, error) {
	volumes, err := m.ListVolumes()
	if err != nil {
		return nil, err
	}
	extents := m.Log.ListExtents()
	spaces := listSpaces(volumes, sumSizes(extents))
	lowSpaceReason := describeLowSpace(spaces, m.isSpaceLow)
	m.isSpaceLow = lowSpaceReason != ""
	blocks, view := spaces[0], peers.computeView(m.Self.PublicKey, m.isSpaceLow, m.GetValidators())
	m.applyCommittedPause(view)
	o := &observation{view: view, ownStatus: wire.StorageStatus{IsSpaceLow: m.isSpaceLow}, blockFileSize: blocks.computeBlockFileSize(), Storage: nodeinfo.Storage{
		Retention: m.Retention, EarliestHeight: m.Log.EarliestHeight(), DamageCount: len(m.Log.ListDamage()) + len(m.Log.ListPrunedDamage()),
		LogSize: blocks.logSize, BudgetSize: blocks.computeBudget(), AvailableSize: blocks.AvailableSize, ReserveSize: blocks.computeReserve(),
		RequiredOperatorCount: min(len(view.listOperators()), requiredOperatorCount),
	}}
	if m.MayLackOperators {
		o.RequiredOperatorCount = requiredOperatorCount
	}
	o.admissionQuota.Store(blocks.computeAdmissionQuota(view.validators.Len()))
	o.hasEmergencySpace = !slices.ContainsFunc(spaces, func(s space) bool { return !s.hasEmergencySpace() })
	o.logDevice, o.DaysLeft = blocks.Device, EstimateDaysLeft(m.Log, blocks.Volume)
	if o.IsNetworkPaused = view.pauseDistance > 0; m.isSpaceLow {
		o.PauseReason = lowSpaceReason
	} else if o.IsNetworkPaused {
		o.PauseReason = "validators with more than a third of the power are low on disk space"
	}
	if m.Retention == nodeinfo.RetentionArchive {
		o.ownStatus.Archives = []wire.Archive{{ID: m.Self, EarliestHeight: o.EarliestHeight, Height: m.Log.Height()}}
	}
	o.addArchives(extents)
	m.archives.recordHeights(peers.listArchiveHeights())
	o.hasStalledArchive = m.archives.isAnyStalledBelow(o.EarliestHeight)
	hasArchives := o.ArchiveOperatorCount >= o.RequiredOperatorCount
	canFreeSpace := m.hasSeparateArchiveVolume || (hasArchives && m.ArchiveDirectory == "")
	o.IsBounded = m.Retention != nodeinfo.RetentionArchive && canFreeSpace && o.LogSize <= o.BudgetSize+o.BudgetSize/4
	m.logChanges(o)
	return o, nil
}

// applyCommittedPause makes all nodes agree on the pause, whichever links they have.
func (m *spaceMonitor) applyCommittedPause(view *peerView) {
	if m.FindCommittedPause == nil {
		return
	}
	if isPaused, isKnown := m.FindCommittedPause(); isKnown && isPaused {
		view.pauseDistance, view.relayedObservation = 1, 0
	} else if isKnown {
		view.pauseDistance, view.relayedObservation = 0, 0
	}
}

func (o *observation) addArchives(extents []blocklog.Extent) {
	var archives []wire.Archive
	isOperator, isListed := o.view.listOperators(), map[wire.ArchiveID]bool{}
	for _, archive := range slices.Concat(o.ownStatus.Archives, o.view.listArchives()) {
		if !isListed[archive.ID] {
			o.Archives = append(o.Archives, nodeinfo.Archive{
				Operator: archive.ID.Operator, PublicKey: archive.ID.PublicKey, EarliestHeight: archive.EarliestHeight, Height: archive.Height,
			})
		}
		if isListed[archive.ID] = true; isOperator[archive.ID.Operator] {
			archives = append(archives, archive)
		}
	}
	// Without a sealed block file, every archive counts.
	sealed := []blocklog.Extent{{FirstHeight: math.MaxUint64}}
	if len(extents) > 1 {
		sealed = extents[:len(extents)-1]
	}
	for _, extent := range sealed {
		if count := countClaimingOperators(archives, extent); count > o.ArchiveOperatorCount {
			o.ArchiveOperatorCount, o.firstArchivedHeight = count, extent.FirstHeight
		}
		if o.ArchiveOperatorCount >= o.RequiredOperatorCount {
			break
		}
	}
}

func countClaimingOperators(archives []wire.Archive, extent blocklog.Extent) int {
	operators := map[string]bool{}
	for _, archive := range archives {
		if claimsRange(archive, extent.FirstHeight, extent.LastHeight) {
			operators[archive.ID.Operator] = true
		}
	}
	return len(operators)
}

func claimsRange(archive wire.Archive, firstHeight, lastHeight uint64) bool {
	return archive.EarliestHeight <= firstHeight && archive.Height >= lastHeight
}

// countGrowthBlocks extrapolates from the rate of the last growthBlockCount blocks up to height.
func countGrowthBlocks(log *blocklog.Log, height uint64) uint64 {
	if height < log.EarliestHeight()+growthBlockCount {
		return growthBlockCount
	}
	first, firstErr := log.ReadHeader(height - growthBlockCount)
	last, lastErr := log.ReadHeader(height)
	if firstErr != nil || lastErr != nil {
		return growthBlockCount
	}
	return max(growthBlockCount, growthBlockCount*uint64(growthPeriod.Milliseconds())/max(last.Header.TimeMs-first.Header.TimeMs, 1))
}

// EstimateDaysLeft returns the time in which log grows into the reserve of volume. It needs no
// samples, because blocks carry their time.
func EstimateDaysLeft(log *blocklog.Log, volume vfs.Volume) float64 {
	extents := log.ListExtents()
	size := max(volume.AvailableSize-space{volume, sumSizes(extents)}.computeReserve(), 0)
	if len(extents) == 0 {
		return maxDaysLeft
	}
	height := extents[len(extents)-1].LastHeight
	startHeight := min(max(height-min(height, countGrowthBlocks(log, height)), log.EarliestHeight()), height)
	extents = extents[sort.Search(len(extents), func(index int) bool { return extents[index].LastHeight >= startHeight }):]
	first, firstErr := log.ReadHeader(extents[0].FirstHeight)
	// This runs at each measurement, so it tries few files.
	for attempt := 0; firstErr != nil && len(extents) > 1; attempt++ {
		extents = extents[min(1<<attempt, len(extents)-1):]
		first, firstErr = log.ReadHeader(extents[0].FirstHeight)
	}
	last, lastErr := log.ReadHeader(height)
	if firstErr != nil || lastErr != nil || first.Header.Height == height {
		return maxDaysLeft
	}
	duration := time.Duration(last.Header.TimeMs-first.Header.TimeMs) * time.Millisecond
	return min(duration.Hours()/24*float64(size)/float64(sumSizes(extents)), maxDaysLeft)
}

func (m *spaceMonitor) logChanges(o *observation) {
	if isPaused := o.PauseReason != ""; isPaused && !m.isPaused {
		m.Logger.Error("refusing new payments", "reason", o.PauseReason)
	} else if !isPaused && m.isPaused {
		m.Logger.Info("admitting payments again")
	}
	m.isPaused = o.PauseReason != ""
	if o.ArchiveOperatorCount < o.RequiredOperatorCount && time.Since(m.startedAt) > firstWarningDelay && time.Since(m.warnedAt) > warningInterval {
		m.warnedAt = time.Now()
		m.Logger.Warn("too few operators run an archive", "operator_count", o.ArchiveOperatorCount,
			"required_operator_count", o.RequiredOperatorCount, "days_left", o.DaysLeft)
	}
}

func sumSizes(extents []blocklog.Extent) (size int64) {
	for _, extent := range extents {
		size += extent.Size
	}
	return size
}
