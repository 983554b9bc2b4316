// Package netaddress classifies network addresses.
package netaddress

import (
	"net/netip"
	"strings"
)

// ComputeSource returns the IP address of hostPort, or its /64 for IPv6, which one
// host commonly controls. Other kinds of address share the zero source.
func ComputeSource(hostPort string) netip.Prefix {
	const ipv6PrefixLength = 64
	parsed, _ := netip.ParseAddrPort(hostPort)
	host := parsed.Addr().Unmap()
	source, _ := host.Prefix(min(host.BitLen(), ipv6PrefixLength))
	return source
}

// IsLocal reports whether host is "localhost", or an IP address that is not routed beyond this machine's links.
func IsLocal(host string) bool {
	address, err := netip.ParseAddr(host)
	if err != nil {
		return strings.EqualFold(host, "localhost")
	}
	address = address.Unmap()
	return address.IsLoopback() || address.IsUnspecified() || address.IsLinkLocalUnicast()
}
