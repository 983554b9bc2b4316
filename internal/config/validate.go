package config

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"nerova.example/ledger/protocol"
)

// MaxPeerNodes bounds Peer.Nodes.
const MaxPeerNodes = 4096

// hostPattern matches a DNS name or an IP address that, with a port, fits in 255 bytes.
var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,240}$`)

// ValidateAdvertisedAddress checks that another machine can dial address. Errors call it name.
func ValidateAdvertisedAddress(name, address string) error {
	host, err := parseHost(name, address, 1)
	if err == nil && (!hostPattern.MatchString(host) || net.ParseIP(host).IsUnspecified() || len(address) > math.MaxUint8) {
		return fmt.Errorf("%s is %q, expected a DNS name or a specific IP address, and a port", name, address)
	}
	return err
}

// Validate reports invalid settings by their keys.
func (c *Config) Validate() error {
	return errors.Join(c.validatePaths(), c.Peer.validate(), c.API.validate(), c.Sync.validate(), c.History.validate())
}

func (c *Config) validatePaths() (err error) {
	paths := c.listPaths()
	for _, key := range slices.Sorted(maps.Keys(paths)) {
		err = errors.Join(err, ValidatePath(key, *paths[key]))
	}
	return err
}

func (p Peer) validate() error {
	if _, err := parseHost("peer.listen_address", p.ListenAddress, 0); err != nil {
		return err
	}
	if p.AdvertisedAddress != "" {
		if err := ValidateAdvertisedAddress("peer.advertised_address", p.AdvertisedAddress); err != nil {
			return err
		}
	}
	if p.PartnerAddress != "" {
		if err := ValidateAdvertisedAddress("peer.partner_address", p.PartnerAddress); err != nil {
			return err
		}
		if p.AdvertisedAddress == "" || p.AdvertisedAddress == p.PartnerAddress {
			return fmt.Errorf("peer.advertised_address is %q, expected this node's own address, because peer.partner_address is set", p.AdvertisedAddress)
		}
	}
	if len(p.Nodes) > MaxPeerNodes {
		return fmt.Errorf("peer.nodes has %d entries, maximum is %d", len(p.Nodes), MaxPeerNodes)
	}
	isListed := make(map[protocol.PublicKey]bool, len(p.Nodes))
	for index, node := range p.Nodes {
		name := fmt.Sprintf("peer.nodes[%d]", index)
		if err := node.PublicKey.Validate(); err != nil {
			return fmt.Errorf("%s.public_key is missing or invalid: %w", name, err)
		}
		if isListed[node.PublicKey] {
			return fmt.Errorf("%s.public_key %s is listed twice", name, node.PublicKey)
		}
		isListed[node.PublicKey] = true
		if node.Address == "" {
			continue
		}
		if _, err := parseHost(name+".address", node.Address, 1); err != nil {
			return err
		}
	}
	return nil
}

func (a API) validate() error {
	host, err := parseHost("api.listen_address", a.ListenAddress, 0)
	if err != nil {
		return err
	}
	if (a.TLSCertificate == "") != (a.TLSKey == "") {
		return errors.New("api.tls_certificate and api.tls_key must be set together")
	}
	if !IsLoopbackHost(host) && (a.TLSCertificate == "" || a.TokensFile == "") {
		return fmt.Errorf("api.listen_address %q is not a loopback address: "+
			"set api.tls_certificate, api.tls_key and api.tokens_file", a.ListenAddress)
	}
	return nil
}

// IsLoopbackHost reports whether only this machine can reach host.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// parseHost checks that address has the form host:port and returns the host.
func parseHost(name, address string, minPort uint64) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("%s is %q, expected host:port", name, address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number < minPort {
		return "", fmt.Errorf("%s has port %q, expected a number from %d to 65535", name, port, minPort)
	}
	return host, nil
}
