package devnet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// maxAccountKeyFiles is the number of funded accounts that get a key file.
const maxAccountKeyFiles = 4

// Specification determines a new network.
type Specification struct {
	Scenario *scenario.Scenario  `json:"scenario"`
	Accounts loadgen.TraceHeader `json:"accounts"`
	// FillerCount is the number of balances that enlarge the state and that no
	// transaction uses. No file holds them, so a wiped validator needs a snapshot.
	FillerCount uint64 `json:"filler_count,omitempty"`
	// AssetScale is the number of decimal places of every asset.
	AssetScale uint8 `json:"asset_scale"`
	// Seed determines the validators' keys and the API credentials of a fleet.
	Seed uint64 `json:"seed"`
	// GenesisTime defaults to the time of creation. An earlier one leaves room for generated blocks.
	GenesisTime time.Time `json:"genesis_time,omitzero"`
	// HasStatementIndex enables the statement index in the new home of validator 0.
	HasStatementIndex bool `json:"-"`
}

// deriveSecret returns the same bytes on every machine that has the same seed.
func deriveSecret(seed uint64, purpose string) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "nerova devnet %d %s", seed, purpose))
}

// DeriveValidatorKey returns the key of validator index in a network with that seed.
func DeriveValidatorKey(seed uint64, index int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(deriveSecret(seed, fmt.Sprintf("validator %d", index)))
}

// DeriveValidators returns the genesis validators of plan.
func DeriveValidators(plan *scenario.Scenario, seed uint64) []protocol.Validator {
	validators := make([]protocol.Validator, plan.Validators)
	for index := range validators {
		validators[index] = protocol.Validator{
			PublicKey: DeriveValidatorKey(seed, index).PublicKey(), Power: plan.Power.GetValue(index), Operator: fmt.Sprintf("operator-%d", plan.GetOperator(index)),
		}
	}
	return validators
}

// CreateNetwork writes genesis and the home directories of this machine's
// validators. It starts no process.
func CreateNetwork(ctx context.Context, specification Specification, options Options) (*Network, error) {
	if homes, _ := filepath.Glob(filepath.Join(options.Directory, "validator-*")); len(homes) > 0 || HasNetwork(options.Directory) {
		return nil, fmt.Errorf("directory %s already holds a network: remove it or choose another", options.Directory)
	}
	if err := specification.Scenario.Validate(); err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	initialBinaries := map[int]string{}
	for index := range specification.Scenario.Validators {
		initialBinaries[index] = specification.Scenario.GetInitialBinary(index)
	}
	if err := specification.Scenario.CheckPeerReleases(initialBinaries); err != nil {
		return nil, err
	}
	if specification.FillerCount > maxFillerCount {
		return nil, fmt.Errorf("filler balance count is %d, maximum is %d", specification.FillerCount, uint64(maxFillerCount))
	}
	network, err := newNetwork(manifest{Specification: specification}, options)
	if err != nil {
		return nil, err
	}
	if err := network.createFiles(ctx); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

func (n *Network) createFiles(ctx context.Context) (err error) {
	if err := n.checkScenarioBinaries(); err != nil {
		return err
	}
	if err := n.assignLocations(); err != nil {
		return err
	}
	if n.Genesis, err = n.buildGenesis(); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	if err := n.lockDirectory(); err != nil {
		return err
	}
	n.logf("creating genesis for %d validators and %d accounts in %s", n.manifest.Scenario.Validators, n.manifest.Accounts.Accounts, n.Directory)
	if n.manifest.BalancesPath, err = PrepareBalances(ctx, cmp.Or(n.options.CacheDirectory, n.Directory), n.manifest.Accounts); err != nil {
		return err
	}
	if err := n.linkStateDirectories(); err != nil {
		return err
	}
	if err := n.Genesis.Seal(n.importGenesisState); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	for _, validator := range n.listNodes() {
		if err := n.createHome(validator); err != nil {
			return err
		}
	}
	if err := cmp.Or(n.Genesis.Save(config.GenesisPath(n.Directory)), n.writeAccountKeys(), n.writeCredentials()); err != nil {
		return err
	}
	return n.saveManifest() // Last, so that its presence means that all files are complete.
}

func (n *Network) linkStateDirectories() error {
	template := n.options.StateDirectory
	if template == "" {
		return nil
	} else if len(n.validators) > 1 && !strings.Contains(template, "{index}") {
		return fmt.Errorf("state directory %s must contain {index}, because this machine has %d validators", template, len(n.validators))
	}
	for _, v := range n.validators {
		target, err := filepath.Abs(strings.ReplaceAll(template, "{index}", strconv.Itoa(v.index)))
		if err := cmp.Or(err, vfs.OS.MkdirAll(target), vfs.OS.MkdirAll(config.DataDirectory(v.home)), os.Symlink(target, config.StateDirectory(v.home))); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) checkScenarioBinaries() error {
	plan := n.manifest.Scenario
	err := n.checkBinary(plan.GetBinary(plan.InitialRelease))
	for _, binary := range plan.InitialBinaries {
		err = cmp.Or(err, n.checkBinary(binary))
	}
	if len(plan.Standbys) > 0 {
		err = cmp.Or(err, n.checkBinary(plan.GetBinary(scenario.LatestRelease)))
	}
	for _, event := range plan.Events {
		if event.Release != 0 {
			err = cmp.Or(err, n.checkBinary(cmp.Or(event.Binary, plan.GetBinary(event.Release))))
		}
	}
	return err
}

func (n *Network) buildGenesis() (*genesis.Document, error) {
	plan, accounts := n.manifest.Scenario, n.manifest.Accounts
	genesisTime := cmp.Or(n.manifest.GenesisTime, time.Now())
	if n.options.Fleet != nil {
		genesisTime = n.options.Fleet.StartTime.Add(-maxStartDelay)
	}
	document := genesis.New(genesis.DevnetName, uint64(genesisTime.UnixMilli()), release.NewRegistry().Supported()[plan.InitialRelease-1])
	document.Parameters.ActivationDelay, document.Parameters.BlockIntervalMs = plan.ActivationDelay, plan.BlockIntervalMs
	document.PaymentRetentionMs = plan.PaymentRetentionMs
	for index, validator := range DeriveValidators(plan, n.manifest.Seed) {
		document.AddValidator(validator.PublicKey, validator.Power, validator.Operator, n.locations[index].formatAddress(peerPortOffset))
	}
	if regions := n.buildRegions(); document.Version >= rules.FirstRegionsVersion {
		for index := range document.Validators {
			document.Validators[index].Region = regions.GetName(index)
		}
		document.PreferredRegions = regions.Preferred
	}
	supply, ok := accounts.InitialBalance.Mul(accounts.Accounts)
	assetSupply, isFillerInRange := supply.Add(protocol.NewAmount(n.manifest.FillerCount))
	if !ok || !isFillerInRange {
		return nil, fmt.Errorf("%d accounts times an initial balance of %v exceeds 128 bits", accounts.Accounts, accounts.InitialBalance)
	}
	issuer := loadgen.DeriveKey(0).PublicKey().Address()
	for index := range int(accounts.Assets) {
		document.AddAsset(protocol.Asset{Code: formatAssetCode(index), Scale: n.manifest.AssetScale, Issuer: issuer}, assetSupply)
		assetSupply = supply // Only asset 0 has filler balances.
	}
	return document, document.Validate()
}

func formatAssetCode(index int) string {
	if codes := []string{"EUR", "USD", "GBP", "CHF"}; index < len(codes) {
		return codes[index]
	}
	return fmt.Sprintf("X%d", index)
}

// ImportGenesisState writes the genesis state into the empty state directory of this machine's first validator.
func (n *Network) ImportGenesisState() error {
	_, err := n.importGenesisState(n.Genesis.SystemEntries())
	return err
}

// importGenesisState returns the state root. A machine with validators gets it
// from the import into its first one, which saves a pass over all balances.
func (n *Network) importGenesisState(systemEntries []trie.Entry) (protocol.Hash, error) {
	entries := mergeFiller(n.manifest.FillerCount, entryfile.Merge(systemEntries, entryfile.Read(n.manifest.BalancesPath)))
	if len(n.validators) == 0 {
		return state.ComputeRoot(entries)
	}
	return state.Import(vfs.OS, config.StateDirectory(n.validators[0].home), 0, entries)
}

func (n *Network) createHome(v *validator) error {
	if err := vfs.OS.MkdirAll(config.DataDirectory(v.home)); err != nil {
		return err
	}
	if first := n.validators[0]; v != first {
		if err := copyDirectory(config.StateDirectory(v.home), config.StateDirectory(first.home)); err != nil {
			return err
		}
	}
	plan, key := n.manifest.Scenario, DeriveValidatorKey(n.manifest.Seed, v.index)
	v.record = record{Release: plan.InitialRelease, Binary: plan.GetInitialBinary(v.index)}
	settings := config.Default()
	settings.Statements.IsEnabled = n.manifest.HasStatementIndex && v.index == 0
	if n.manifest.FillerCount == 0 {
		settings.GenesisBalances = n.manifest.BalancesPath
	}
	var identityErr error
	if v.pair == nil {
		identityErr = cmp.Or(keyfile.Create(config.KeyPath(v.home), key), signer.CreateRecord(vfs.OS, config.SignerDirectory(v.home), key.PublicKey()))
	} else {
		_, maxSignalVersion := plan.GetPairBinary(plan.InitialRelease, plan.InitialBinaries[v.index])
		settings.Upgrade.MaxSignalVersion, identityErr = protocol.Version(maxSignalVersion), v.pair.createIdentity(v, key)
	}
	return cmp.Or(
		identityErr,
		n.Genesis.Save(config.GenesisPath(v.home)),
		n.saveNodeConfig(v, settings),
		v.saveRecord(),
	)
}

func (n *Network) writeAccountKeys() error {
	for account, path := range n.ListAccountKeyPaths() {
		if err := vfs.OS.MkdirAll(filepath.Dir(path)); err != nil {
			return err
		}
		if err := keyfile.Create(path, loadgen.DeriveKey(uint64(account))); err != nil {
			return err
		}
	}
	return nil
}

// ListAccountKeyPaths returns the key files of funded accounts, by account index.
func (n *Network) ListAccountKeyPaths() (paths []string) {
	for account := range min(n.manifest.Accounts.Accounts, maxAccountKeyFiles) {
		paths = append(paths, GetAccountKeyPath(n.Directory, account))
	}
	return paths
}
