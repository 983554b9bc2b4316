package replica

import (
	"errors"
	"fmt"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
)

const (
	// clockFileFormat holds Boot.ID and the confirmed Unix time of that boot in milliseconds. A checksum follows.
	clockFileFormat = "%s %d\n"
	// maxClockFileError is the difference from the confirmed clock at which the file is rewritten.
	maxClockFileError = time.Second
)

// Boot relates the monotonic clock of a process to those of earlier processes on its machine.
type Boot struct {
	// ID differs after each reboot. It is empty if it is unknown.
	ID string
	// Uptime is the machine's monotonic time at which Environment.Now was zero.
	Uptime time.Duration
}

// loadConfirmedClock continues the confirmed clock of an earlier process of the same boot.
// Without an intact file, the clock stays unconfirmed until the next commit.
func (r *Replica) loadConfirmedClock() {
	contents, _ := vfs.ReadFile(r.config.FS, config.ConfirmedClockPath(r.config.Home))
	payload, isIntact := checksum.Strip(contents)
	var bootID string
	var bootTimeMs uint64
	if _, err := fmt.Sscanf(string(payload), clockFileFormat, &bootID, &bootTimeMs); isIntact && err == nil && bootID == r.config.Boot.ID {
		r.savedClockOriginMs = bootTimeMs + uint64(r.config.Boot.Uptime.Milliseconds())
		r.confirmedClock.OriginMs = r.savedClockOriginMs
	}
}

// saveConfirmedClock needs no fsync, because a reboot invalidates the file anyway.
func (r *Replica) saveConfirmedClock() {
	originMs, boot := r.confirmedClock.OriginMs, r.config.Boot
	if boot.ID == "" || peers.ComputeBlockAge(originMs, r.savedClockOriginMs).Abs() <= maxClockFileError {
		return
	}
	r.savedClockOriginMs = originMs
	contents := checksum.Append(fmt.Appendf(nil, clockFileFormat, boot.ID, originMs-uint64(boot.Uptime.Milliseconds())))
	r.perform(r.clockFile.startWrite(func() error {
		file, err := r.config.FS.Open(config.ConfirmedClockPath(r.config.Home), vfs.OpenOrCreate)
		if err == nil {
			_, err = file.WriteAt(contents, 0)
			err = errors.Join(err, file.Truncate(int64(len(contents))), file.Close())
		}
		if err != nil {
			r.logger.Warn("cannot save the confirmed clock", "error", err)
		}
		return nil
	}))
}
