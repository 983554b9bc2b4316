package transport

import (
	"context"
	"fmt"
	"net"
	"slices"

	"nerova.example/ledger/internal/platform/netaddress"
)

// lookUpFunc returns the IP addresses of a DNS name, or the host itself if it is an IP address.
type lookUpFunc func(ctx context.Context, host string) ([]string, error)

// selectAddress resolves the peer's address to the one that all lanes of c dial. net.Dialer
// would always start with the first, and stay there if it is silent or accepts for another node.
func (t *Transport) selectAddress(c *candidate, address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	hosts, err := t.lookUpHost(c.ctx, host)
	if err != nil {
		return "", err
	} else if len(hosts) == 0 {
		return "", fmt.Errorf("host %s has no address", host)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var addresses []string
	for _, resolved := range hosts {
		if !c.peer.isAddressRemote(address) || !netaddress.IsLocal(resolved) {
			addresses = append(addresses, net.JoinHostPort(resolved, port))
		}
	}
	if len(addresses) == 0 {
		return "", fmt.Errorf("host %s has only loopback or link-local addresses, which this node dials only if they are in peer.nodes", host)
	}
	selected := c.peer.rotation.takeNextAddress(addresses)
	c.peer.dialedSource = netaddress.ComputeSource(selected)
	return selected, nil
}

// addressRotation dials each address of a name in turn, whatever order the resolver gives.
type addressRotation struct{ queue []string }

// takeNextAddress requires at least one current address.
func (r *addressRotation) takeNextAddress(current []string) string {
	r.queue = slices.DeleteFunc(r.queue, func(address string) bool { return !slices.Contains(current, address) })
	for _, address := range current {
		if !slices.Contains(r.queue, address) {
			r.queue = append(r.queue, address)
		}
	}
	next := r.queue[0]
	r.queue = append(r.queue[1:], next)
	return next
}

// preferAddress makes the next dial start at an address where the peer has authenticated.
func (r *addressRotation) preferAddress(address string) {
	if index := slices.Index(r.queue, address); index > 0 {
		r.queue = slices.Concat(r.queue[index:], r.queue[:index])
	}
}
