package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	optionMaxRetransmissionTimeout = 44   // TCP_RTO_MAX_MS, since Linux 6.15
	maxRetransmissionTimeoutMs     = 1000 // the lowest value that the kernel accepts
)

// tuneSocket sets options that only reduce latency, so it ignores those that
// the kernel lacks or forbids. See journal/peer-transport.md.
func tuneSocket(raw syscall.RawConn, timeScale int) {
	_ = raw.Control(func(descriptor uintptr) {
		// Unlike CUBIC, BBR keeps its congestion window across idle periods.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		if timeScale > 1 {
			return // Without backoff, one delay makes thousands of connections retransmit repeatedly.
		}
		// Votes are too sparse for fast retransmission, so limit the timer's backoff.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMaxRetransmissionTimeout, maxRetransmissionTimeoutMs)
	})
}

func (s *socket) getStatus() (status tcpStatus) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			status.isClosedByPeer = info.State == unix.BPF_TCP_CLOSE || info.State == unix.BPF_TCP_CLOSE_WAIT
			status.retransmissionCount = int(info.Retransmits)
		}
	})
	return status
}
