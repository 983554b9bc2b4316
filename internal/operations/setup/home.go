package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// The files that set-up adds to a home directory.
const (
	DescriptorFileName = "descriptor.toml"
	BalancesFileName   = "balances.entries"
	// OperatorTokenFileName holds the token that commands use for the home's own node.
	OperatorTokenFileName = "operator.token"
)

// HomeOptions describes a new node. Only Operator is required.
type HomeOptions struct {
	Operator          string
	AdvertisedAddress string
	// ListenAddress defaults to the port of AdvertisedAddress on every interface, or
	// to loopback if no other machine is told to dial this node.
	ListenAddress string
	APIAddress    string
	// APIHosts are the names and addresses by which clients reach the API. They
	// enable TLS, as any APIAddress other than loopback does.
	APIHosts []string
	Seeds    []config.PeerNode
	// StartsFromSnapshot loads the state from peers instead of the opening balances.
	StartsFromSnapshot bool
	// IsArchive keeps every block.
	IsArchive bool
}

// CreateHome fills home, which must be absent or empty, and returns the
// descriptor of its new key. After an error, home holds no new file.
func CreateHome(home string, options HomeOptions) (Descriptor, error) {
	key, settings := protocol.GenerateKey(), options.buildConfig()
	descriptor, err := SignDescriptor(key, options.Operator, options.AdvertisedAddress)
	if err = cmp.Or(err, settings.Validate()); err != nil {
		return Descriptor{}, err
	}
	if err := createEmptyDirectory(home); err != nil {
		return Descriptor{}, err
	}
	// The key comes first: it is created exclusively, so concurrent calls cannot both continue.
	if err := keyfile.Create(config.KeyPath(home), key); err != nil {
		return Descriptor{}, err
	}
	err = signer.CreateRecord(vfs.OS, config.SignerDirectory(home), key.PublicKey())
	if err == nil {
		err = createCredentials(home, settings.API, options.listCertificateHosts())
	}
	if err == nil {
		err = cmp.Or(settings.Save(home), descriptor.Save(filepath.Join(home, DescriptorFileName)))
	}
	if err != nil {
		return Descriptor{}, errors.Join(fmt.Errorf("create the home directory: %w", err), removeFiles(home))
	}
	return descriptor, nil
}

func (o HomeOptions) buildConfig() *config.Config {
	settings := config.Default()
	settings.Sync.AllowSnapshots = !o.IsArchive
	if !o.StartsFromSnapshot {
		settings.GenesisBalances = BalancesFileName
	}
	settings.Peer.AdvertisedAddress, settings.Peer.Nodes = o.AdvertisedAddress, o.Seeds
	settings.Peer.ListenAddress = cmp.Or(o.ListenAddress, deriveListenAddress(o.AdvertisedAddress))
	settings.API.ListenAddress = cmp.Or(o.APIAddress, settings.API.ListenAddress)
	if host, _, _ := net.SplitHostPort(settings.API.ListenAddress); !config.IsLoopbackHost(host) || len(o.APIHosts) > 0 {
		settings.API.TLSCertificate, settings.API.TLSKey = "api.crt", "api.key"
	}
	// Loopback needs tokens too, because a reverse proxy makes remote callers look local.
	settings.API.TokensFile = "tokens"
	return settings
}

func deriveListenAddress(advertisedAddress string) string {
	host, port, err := net.SplitHostPort(advertisedAddress)
	switch {
	case err != nil:
		return "127.0.0.1:0"
	case config.IsLoopbackHost(host):
		return advertisedAddress
	default:
		return ":" + port
	}
}

func (o HomeOptions) listCertificateHosts() []string {
	hosts := append([]string{"localhost", "127.0.0.1", "::1"}, o.APIHosts...)
	for _, address := range []string{o.APIAddress, o.AdvertisedAddress} {
		if host, _, _ := net.SplitHostPort(address); host != "" && !net.ParseIP(host).IsUnspecified() {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func createCredentials(home string, api config.API, hosts []string) error {
	token, err := credentials.AddToken(filepath.Join(home, api.TokensFile), "operator")
	if err == nil {
		err = credentials.SaveToken(filepath.Join(home, OperatorTokenFileName), token)
	}
	if err != nil || api.TLSCertificate == "" {
		return err
	}
	return credentials.CreateCertificate(filepath.Join(home, api.TLSCertificate), filepath.Join(home, api.TLSKey), hosts)
}

func createEmptyDirectory(directory string) error {
	paths, err := listFiles(directory)
	if len(paths) > 0 {
		return fmt.Errorf("directory %s is not empty: it holds %s", directory, filepath.Base(paths[0]))
	}
	return cmp.Or(err, vfs.OS.MkdirAll(directory))
}

func removeFiles(home string) error {
	paths, err := listFiles(home)
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// listFiles returns the contents of home apart from what prepared volumes add to it:
// the data directory, its subdirectories and lost+found.
func listFiles(home string) (paths []string, err error) {
	directories := append([]string{home, config.DataDirectory(home)}, config.ListStoreDirectories(home)...)
	for _, directory := range directories {
		names, err := vfs.OS.List(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			if path := filepath.Join(directory, name); name != vfs.LostAndFoundName && !slices.Contains(directories, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths, nil
}

// RenewDescriptor signs and saves the descriptor of home with its current advertised address.
func RenewDescriptor(home, operator string) (Descriptor, error) {
	settings, configErr := config.Load(home)
	key, keyErr := datadir.LoadKey(home)
	if err := cmp.Or(configErr, keyErr); err != nil {
		return Descriptor{}, err
	}
	descriptor, err := SignDescriptor(key, operator, settings.Peer.AdvertisedAddress)
	if err != nil {
		return Descriptor{}, err
	}
	return descriptor, descriptor.Save(filepath.Join(home, DescriptorFileName))
}

// EditHome calls edit under a lock, so that concurrent commands cannot undo each other's changes.
func EditHome(home string, edit func() error) error {
	lock, err := vfs.OS.LockDirectory(home)
	if err != nil {
		return fmt.Errorf("lock the home directory: %w", err)
	}
	return errors.Join(edit(), lock.Close())
}
