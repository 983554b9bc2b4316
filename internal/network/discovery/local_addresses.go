package discovery

import (
	"net"

	"nerova.example/ledger/internal/platform/netaddress"
)

// getHost returns "" for an empty address.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// isNetworkLocal reports whether this node advertises a local host, or every address of the genesis is one.
// A single one does not count, because its validator chose it.
func isNetworkLocal(settings Config) bool {
	localCount, addressCount := 0, 0
	for _, address := range settings.GenesisAddresses {
		if address != "" {
			addressCount++
		}
		if netaddress.IsLocal(getHost(address)) {
			localCount++
		}
	}
	return (localCount > 0 && localCount == addressCount) || netaddress.IsLocal(getHost(settings.Settings.AdvertisedAddress))
}

// IsNetworkLocal reports whether all nodes are expected on this machine or its link.
func (d *Directory) IsNetworkLocal() bool { return d.isNetworkLocal }

// isRemote reports whether an address that a peer chose must not lead to this machine's own
// services. The node's own host name may, because many systems resolve it to a loopback address.
func (d *Directory) isRemote(address string) bool {
	return !d.isNetworkLocal && getHost(address) != getHost(d.config.Settings.AdvertisedAddress)
}
