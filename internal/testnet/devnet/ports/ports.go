// Package ports reserves loopback ports for processes that stop and start again.
//
// A port from the kernel's ephemeral range could be given to any outgoing
// connection while its process is down, so blocks lie outside that range. The
// owner of a block listens on its first port, which excludes all other users of
// this package and needs no cleanup after a crash.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

const (
	// BlockSize is the number of ports in a block, including the first one.
	BlockSize = 4

	minPort    = 10000
	maxPort    = 65535
	blockCount = (maxPort - minPort) / BlockSize
)

// Block is a reservation of the ports after Base and below Base+BlockSize.
type Block struct {
	Base int
	lock net.Listener
}

// Release ends the reservation.
func (b *Block) Release() { _ = b.lock.Close() }

// Reserve returns a free block: the one at preferredBase if that is not 0 and
// still free, or else a random one.
func Reserve(preferredBase int) (*Block, error) {
	firstEphemeral, lastEphemeral := readEphemeralRange()
	var bases []int
	if preferredBase != 0 {
		bases = append(bases, preferredBase)
	}
	for _, index := range rand.Perm(blockCount) {
		bases = append(bases, minPort+index*BlockSize)
	}
	lastErr := fmt.Errorf("the ephemeral range %d to %d covers them all", firstEphemeral, lastEphemeral)
	for _, base := range bases {
		if base+BlockSize > firstEphemeral && base <= lastEphemeral {
			continue
		}
		block, err := reserveAt(base)
		if err == nil {
			return block, nil
		}
		lastErr = err
	}
	return nil, fmt.Errorf("no %d consecutive ports from %d to %d are free: %w", BlockSize, minPort, maxPort, lastErr)
}

func reserveAt(base int) (*Block, error) {
	lock, err := listenOnLoopback(base)
	if err != nil {
		return nil, err
	}
	for port := base + 1; port < base+BlockSize; port++ {
		probe, err := listenOnLoopback(port)
		if err != nil {
			_ = lock.Close()
			return nil, err
		}
		_ = probe.Close()
	}
	return &Block{Base: base, lock: lock}, nil
}

func listenOnLoopback(port int) (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
}

// readEphemeralRange returns Linux's setting. Elsewhere it returns a range that
// includes the defaults of Linux and macOS.
func readEphemeralRange() (first, last int) {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &first, &last); err != nil {
		return 32768, maxPort
	}
	return first, last
}
