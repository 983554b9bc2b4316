package devnet

import (
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/ports"
)

// assignLocations gives every validator its ports and selects this machine's.
func (n *Network) assignLocations() error {
	machineIndex := 0
	if fleet := n.options.Fleet; fleet != nil {
		n.locations, _ = fleet.assignLocations(n.manifest.Scenario.Validators, n.manifest.Scenario.Standbys...)
		machineIndex = fleet.MachineIndex
	} else if err := n.reserveLoopbackPorts(); err != nil {
		return err
	}
	for index, location := range n.locations[:n.manifest.Scenario.Validators] {
		if location.machineIndex == machineIndex {
			n.validators = append(n.validators, &validator{network: n, index: index, endpoint: index, home: GetHomeDirectory(n.Directory, index)})
			if n.manifest.Scenario.HasStandby(index) {
				n.addSecondNode(n.validators[len(n.validators)-1])
			}
		}
	}
	return nil
}

// reserveLoopbackPorts keeps the ports of the last start where they are free.
func (n *Network) reserveLoopbackPorts() error {
	basePorts := make([]int, n.manifest.Scenario.Validators+len(n.manifest.Scenario.Standbys))
	copy(basePorts, n.manifest.BasePorts)
	for index, preferredBase := range basePorts {
		block, err := ports.Reserve(preferredBase)
		if err != nil {
			return err
		}
		n.cleanups = append(n.cleanups, block.Release)
		n.locations = append(n.locations, location{host: loopbackHost, basePort: block.Base})
		basePorts[index] = block.Base
	}
	n.manifest.BasePorts = basePorts
	return nil
}

// saveNodeConfig sets the addresses and credentials, and keeps all other settings.
func (n *Network) saveNodeConfig(v *validator, settings *config.Config) error {
	location := n.locations[v.endpoint]
	if v.pair != nil {
		settings.Peer.AdvertisedAddress, settings.Peer.PartnerAddress = location.formatAddress(peerPortOffset), n.locations[v.getPartner().endpoint].formatAddress(peerPortOffset)
	}
	settings.API.ListenAddress = location.formatListenAddress(apiPortOffset)
	settings.Peer.ListenAddress = location.formatListenAddress(peerPortOffset)
	if n.manifest.Scenario.NeedsProxies() {
		settings.Peer.ListenAddress = location.formatBackendAddress()
	}
	if n.options.Fleet != nil {
		settings.API.TLSCertificate, settings.API.TLSKey, settings.API.TokensFile = n.getCredentialPaths()
	}
	for index, peer := range n.Genesis.Validators {
		settings.Peer.Nodes = slices.DeleteFunc(settings.Peer.Nodes, func(node config.PeerNode) bool { return node.PublicKey == peer.PublicKey })
		if address := n.locations[index].formatAddress(peerPortOffset); address != peer.PeerAddress {
			settings.Peer.Nodes = append(settings.Peer.Nodes, config.PeerNode{PublicKey: peer.PublicKey, Address: address})
		}
	}
	return settings.Save(v.home)
}

// ListEndpoints returns the API URL of every validator, by validator index, and then those of the second nodes.
func (n *Network) ListEndpoints() (endpoints []string) {
	scheme := "http://"
	if n.options.Fleet != nil {
		scheme = "https://"
	}
	for _, location := range n.locations {
		endpoints = append(endpoints, scheme+location.formatAddress(apiPortOffset))
	}
	return endpoints
}

// NewClient returns a client whose endpoint i is validator i. Close closes it.
func (n *Network) NewClient() (*client.Client, error) { return n.createClient(mainClient) }

func (n *Network) buildClientConfig(kind clientKind) (settings client.Config, err error) {
	checkpoint := n.Genesis.Checkpoint()
	settings = client.Config{Endpoints: n.ListEndpoints(), Genesis: checkpoint.Header.ComputeHash(), Checkpoint: &checkpoint}
	settings.MaxOverloadRetries = n.options.MaxOverloadRetries
	if n.options.Fleet != nil {
		certificatePath, _, _ := n.getCredentialPaths()
		settings.TLS, err = client.LoadTLSConfig(certificatePath)
		settings.Token = n.deriveToken(kind.formatName(n.options.Fleet.MachineIndex))
	}
	return settings, err
}

func (n *Network) createClient(kind clientKind) (*client.Client, error) {
	settings, err := n.buildClientConfig(kind)
	if err != nil {
		return nil, err
	}
	connection, err := client.New(settings)
	if err != nil {
		return nil, err
	}
	n.cleanups = append(n.cleanups, func() { connection.Close() })
	return connection, nil
}
