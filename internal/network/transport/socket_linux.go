package transport

import (
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	optionMaxRetransmissionTimeout = 44   // TCP_RTO_MAX_MS, since Linux 6.15
	maxRetransmissionTimeoutMs     = 1000 // the lowest value that the kernel accepts
	// userTimeoutMs restores the kernel's usual limit on unacknowledged data. It derives that limit from
	// the longest retransmission timeout, and so would abort a connection on a congested link after 14 s.
	userTimeoutMs = 15 * 60 * 1000
)

// tuneSocket ignores the options that the kernel lacks or forbids. See journal/peer-transport.md.
func tuneSocket(raw syscall.RawConn, timeScale int) {
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
		// Votes are too sparse for fast retransmission, so limit the timer's backoff.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMaxRetransmissionTimeout, maxRetransmissionTimeoutMs*min(timeScale, 2))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMs)
		if timeScale == 1 { // Without any backoff, one delay would make thousands of connections retransmit repeatedly.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		}
	})
}

// checkCongestionControl asks the kernel on an unconnected socket. A process without
// CAP_NET_ADMIN may select only what net.ipv4.tcp_allowed_congestion_control lists.
func checkCongestionControl(algorithm string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create a TCP socket: %w", err)
	}
	defer unix.Close(descriptor)
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm); err != nil {
		actual, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION) // Empty if unknown.
		return fmt.Errorf("the kernel refuses the TCP congestion control %q and would use %q: %w", algorithm, actual, err)
	}
	return nil
}

func (s *socket) getInfo() (info *unix.TCPInfo, found bool) {
	err := s.raw.Control(func(descriptor uintptr) {
		var err error
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		found = err == nil
	})
	return info, found && err == nil
}

func (s *socket) getStatus() (status tcpStatus) {
	if info, found := s.getInfo(); found {
		status.isClosedByPeer = info.State == unix.BPF_TCP_CLOSE || info.State == unix.BPF_TCP_CLOSE_WAIT
		status.retransmissionCount = int(info.Retransmits)
	}
	return status
}

func (s *socket) getAcknowledgedBytes() (byteCount uint64) {
	if info, found := s.getInfo(); found {
		byteCount = info.Bytes_acked
	}
	return byteCount
}

func (s *socket) getProgress() tcpProgress {
	info, found := s.getInfo()
	if !found {
		return tcpProgress{isIdle: true}
	}
	// Selective acknowledgements count at once, because a filled gap would otherwise appear as a burst.
	return tcpProgress{
		deliveredBytes: int(info.Bytes_acked) + int(info.Sacked)*int(info.Snd_mss), lostBytes: int(info.Bytes_retrans),
		roundTrip: time.Duration(info.Rtt) * time.Microsecond, minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		windowBytes: int(info.Snd_cwnd) * int(info.Snd_mss), isIdle: info.Unacked == 0 && info.Notsent_bytes == 0,
	}
}

func (s *socket) setUnsentLimit(byteCount int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// restartCongestionControl returns an idle connection to BBR's startup phase, and keeps its window. Afterwards
// BBR would pace each burst at the rate of the previous ones, and raise that by only a quarter in eight round
// trips. A proposer's links carry many times their usual traffic for one second.
func (s *socket) restartCongestionControl() {
	const startupGain = 2 << 8 // The least pacing gain of that phase, in the kernel's fixed-point format.
	_ = s.raw.Control(func(descriptor uintptr) {
		// Only BBR reports this structure.
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != congestionControl {
			return
		}
		if info, err := unix.GetsockoptTCPCCBBRInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CC_INFO); err != nil || info.Pacing_gain >= startupGain {
			return
		}
		// The kernel initializes an algorithm only if it differs from the current one. Every kernel has and allows Reno.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl)
	})
}
