package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// continueNetwork opens an existing network for another trace. It takes only the events and the
// binaries from specification, whose accounts and validators must be those of the network.
func continueNetwork(_ context.Context, specification Specification, options Options) (*Network, error) {
	network, err := OpenNetwork(options)
	if err != nil {
		return nil, fmt.Errorf("open the network to continue: %w", err)
	}
	if err := network.replaceEvents(specification); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

func (n *Network) replaceEvents(specification Specification) error {
	plan, next := n.manifest.Scenario, specification.Scenario
	if specification.Accounts != n.manifest.Accounts || next.Validators != plan.Validators || next.Operators != plan.Operators {
		return fmt.Errorf("the network in %s has %d validators of %d operators and accounts %+v, but this run has %d, %d and %+v",
			n.Directory, plan.Validators, plan.Operators, n.manifest.Accounts, next.Validators, next.Operators, specification.Accounts)
	} else if next.NeedsProxies() != plan.NeedsProxies() {
		return errors.New("either every scenario of a network has a partition or cut_links event, or none")
	}
	plan.Events, plan.Binaries = next.Events, next.Binaries
	currentBinaries := map[int]string{}
	for _, v := range n.validators {
		currentBinaries[v.index] = v.record.Binary
	}
	if err := cmp.Or(plan.CheckPeerReleases(currentBinaries), n.checkScenarioBinaries()); err != nil {
		return err
	}
	for _, v := range n.validators {
		v.record = record{Release: v.record.Release, Binary: v.record.Binary}
	}
	prefix := time.Now().UTC().Format("20060102T150405Z-")
	for _, name := range []string{ReportFileName, HistoryFileName} {
		if err := os.Rename(filepath.Join(n.Directory, name), filepath.Join(n.Directory, prefix+name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return n.saveManifest()
}
