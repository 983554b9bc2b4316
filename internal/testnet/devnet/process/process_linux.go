package process

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func newAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilStopped also returns if the process exits. WNOWAIT leaves the exit
// status for exec.Cmd.Wait.
func waitUntilStopped(processID int) {
	for {
		err := unix.Waitid(unix.P_PID, processID, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}
