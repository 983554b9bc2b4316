package node

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nerova.example/ledger/internal/consensus/replica"
)

// readBoot describes the current boot for a process whose monotonic time is now. Outside Linux it returns the zero value.
func readBoot(now time.Duration) replica.Boot {
	var uptime unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) != nil {
		return replica.Boot{}
	}
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return replica.Boot{}
	}
	return replica.Boot{ID: strings.TrimSpace(string(id)), Uptime: time.Duration(uptime.Nano()) - now}
}
