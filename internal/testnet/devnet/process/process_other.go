//go:build !linux

package process

import (
	"syscall"
	"time"
)

// newAttributes sets no parent-death signal, which only Linux has: here a child
// survives a parent that is killed with SIGKILL.
func newAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// waitUntilStopped allows time for the delivery of SIGSTOP, for lack of waitid.
func waitUntilStopped(int) { time.Sleep(200 * time.Millisecond) }
