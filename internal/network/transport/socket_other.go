//go:build !linux

package transport

import (
	"errors"
	"syscall"
)

// Other systems keep their TCP defaults and detect failures by silence alone.

func tuneSocket(syscall.RawConn, int) {}

func (*socket) getStatus() tcpStatus { return tcpStatus{} }

func (*socket) getAcknowledgedBytes() uint64 { return 0 }

func (*socket) getProgress() tcpProgress { return tcpProgress{isIdle: true} }

func (*socket) setUnsentLimit(int) {}

func (*socket) restartCongestionControl() {}

func checkCongestionControl(string) error {
	return errors.New("only Linux has the TCP congestion control BBR")
}
