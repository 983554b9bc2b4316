package transport

import (
	"log/slog"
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
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
		// Votes are too sparse for fast retransmission, so limit the timer's backoff.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMaxRetransmissionTimeout, maxRetransmissionTimeoutMs*min(timeScale, 2))
		if timeScale == 1 { // Without any backoff, one delay would make thousands of connections retransmit repeatedly.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		}
	})
}

// warnIfCongestionControlIsUnavailable asks the kernel on an unconnected socket. A process
// without CAP_NET_ADMIN may select only what net.ipv4.tcp_allowed_congestion_control lists.
func warnIfCongestionControlIsUnavailable(logger *slog.Logger, algorithm string) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm); err != nil {
		actual, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION) // Empty if unknown.
		logger.Warn("the kernel refuses the TCP congestion control, so blocks travel slower; install deploy/sysctl/60-nerova.conf",
			"requested", algorithm, "actual", actual, "error", err)
	}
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

func (s *socket) getAcknowledgedBytes() (byteCount uint64) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			byteCount = info.Bytes_acked
		}
	})
	return byteCount
}
