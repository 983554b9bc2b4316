package sim

import (
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

// findActiveHost returns the host that holds the signer's epoch, or the first one.
func (shared *pair) findActiveHost() *host {
	if second := shared.hosts[1].process; second != nil && !second.isStandby {
		return shared.hosts[1]
	}
	return shared.hosts[0]
}

func (shared *pair) getPartner(member *host) *host {
	if member == shared.hosts[0] {
		return shared.hosts[1]
	}
	return shared.hosts[0]
}

// promoteHost does nothing unless target runs. done may be nil.
func promoteHost(s *simulation, target *host, done func(error)) {
	p := target.process
	if p == nil {
		return
	}
	p.postEvent(func() {
		p.supervisor.Promote(func(err error) {
			if s.writeTrace("the promotion of %s ends with error %v", target, err); done != nil {
				done(err)
			}
		})
	})
}

// cutOffSigner loses every reply to target, and lossPercent of its requests.
func cutOffSigner(s *simulation, target *host, lossPercent int, duration time.Duration) {
	target.signerRequestLossPercent = lossPercent
	disconnectSigner(s, target, duration)
}

// isolateHosts blocks the traffic between targets and the hosts of the other validators.
func (s *simulation) isolateHosts(duration time.Duration, targets ...*host) {
	isInside, isOutside := make([]bool, len(s.hosts)), make([]bool, len(s.hosts))
	for _, target := range targets {
		isInside[target.index] = true
	}
	for index, other := range s.hosts {
		isOutside[index] = other.keyIndex != targets[0].keyIndex
	}
	s.blockTraffic(isInside, isOutside, duration)
	s.blockTraffic(isOutside, isInside, duration)
}

// stopSigner ends the signer's process, and with losesPower drops or tears its unsynced writes.
func (s *simulation) stopSigner(shared *pair, losesPower bool, downtime time.Duration) {
	s.writeTrace("the signer of %s stops for %s", shared.hosts[0], downtime)
	shared.service, shared.stoppedUntil = nil, s.now+downtime
	if losesPower {
		shared.disk.Crash(s.getStream("signer_disk", shared.hosts[0].index).Uint64())
	} else {
		shared.disk.Kill()
	}
}

// restoreSigner puts backup, an image of the signer's disk, back by method.
func (s *simulation) restoreSigner(shared *pair, backup *memfs.FS, method restoreMethod) {
	s.stopSigner(shared, false, 0)
	s.writeTrace("the signer of %s is restored by %s", shared.hosts[0], method)
	disk := backup.CloneImage()
	switch markPath := config.Default().SigningMarkPath(homeDirectory); method {
	case fileCopy:
		disk = backup.Clone()
	case dataImage:
		mark, err := vfs.ReadFile(shared.disk, markPath)
		requireNoError(err)
		requireNoError(disk.RemoveAll(markPath))
		requireNoError(vfs.WriteFileAtomically(disk, markPath, mark))
	}
	shared.disk = disk
}
