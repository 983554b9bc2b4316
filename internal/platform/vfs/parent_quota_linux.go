package vfs

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A quota group is probed only while at most maxProbedQuotaSize bytes remain, which bounds the allocation.
	maxProbedQuotaSize = 1 << 30
	// quotaProbeMargin covers the reservations that Btrfs releases before it refuses an allocation.
	quotaProbeMargin   = 64 << 20
	quotaProbeInterval = 10 * time.Second
)

// quotaMemberships maps the sysfs directories of a subvolume's quota group and of a higher one to a quotaMembership.
var quotaMemberships sync.Map

type quotaMembership struct {
	isMember bool
	probedAt time.Time
}

// isInQuotaGroup reports whether parentGroup, which has remainingSize bytes left, limits directory, which has
// availableSize bytes otherwise. Only root can list a group's members, so it tries to allocate more than
// remainingSize. Btrfs refuses that before it takes any space.
func isInQuotaGroup(directory, ownGroup, parentGroup string, remainingSize, availableSize int64) bool {
	key, probeSize := [2]string{ownGroup, parentGroup}, remainingSize+quotaProbeMargin
	stored, _ := quotaMemberships.Load(key)
	previous, _ := stored.(quotaMembership)
	if remainingSize > maxProbedQuotaSize || 2*probeSize > availableSize || time.Since(previous.probedAt) < quotaProbeInterval {
		return previous.isMember
	}
	descriptor, err := unix.Open(directory, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err == nil {
		err = errors.Join(unix.Fallocate(descriptor, 0, 0, probeSize), unix.Close(descriptor))
	}
	if err != nil && !errors.Is(err, unix.EDQUOT) {
		return previous.isMember
	}
	quotaMemberships.Store(key, quotaMembership{err != nil, time.Now()})
	return err != nil
}
