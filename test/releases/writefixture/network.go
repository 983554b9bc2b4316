package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"nerova.example/ledger/internal/testnet/devnet/ports"
)

//go:embed network.sh
var networkScript string

// reportCommands read the stored files. reports.json maps each to the release's own output.
var reportCommands = []string{
	"genesis show genesis/genesis.json",
	"genesis show latest/genesis.json",
	"key show treasury.key",
	"token list --home alpha",
	"peer list --home alpha",
	"evidence --home bravo",
	"verify --home alpha",
	"verify --home backup",
	"receipt verify --genesis genesis/genesis.json rent.receipts",
	"receipt verify --genesis genesis/genesis.json settlement.receipts",
	"receipt verify --genesis genesis/genesis.json payments.receipts",
	"receipt verify --genesis genesis/genesis.json fee.receipts",
	"receipt verify --genesis genesis/genesis.json signers.receipts",
	"receipt verify --genesis genesis/genesis.json dated.receipts",
	"receipt verify --genesis genesis/genesis.json settled.receipts",
	"receipt verify --genesis genesis/genesis.json return.receipts",
	"approval inspect --genesis genesis/genesis.json approved.approval",
	"transaction inspect --genesis genesis/genesis.json keyed.json",
	"transaction inspect --genesis genesis/genesis.json unsigned.json",
	"transaction inspect --genesis genesis/genesis.json partial.json",
	"transaction inspect --genesis genesis/genesis.json signed.json",
}

// writeNetwork fills directory with every kind of file that nodes and clients of binaryPath write.
func writeNetwork(ctx context.Context, directory, binaryPath string) error {
	const homeCount = 5
	script := exec.CommandContext(ctx, "bash", "-c", networkScript, "network.sh")
	for range homeCount {
		block, err := ports.Reserve(0)
		if err != nil {
			return err
		}
		defer block.Release()
		script.Args = append(script.Args, fmt.Sprint(block.Base))
	}
	script.Dir, script.Stdout, script.Stderr = directory, os.Stderr, os.Stderr
	script.Env = []string{"PATH=" + os.Getenv("PATH"), "NEROVA=" + binaryPath, "XDG_CONFIG_HOME=" + filepath.Join(directory, "user-config")}
	script.Cancel = func() error { return script.Process.Signal(os.Interrupt) }
	if err := script.Run(); err != nil {
		return fmt.Errorf("run network.sh: %w", err)
	}
	if err := errors.Join(
		runWithFaultyPeer(ctx, directory, binaryPath, "bravo", (*faultyPeer).causeDivergence),
		runWithFaultyPeer(ctx, directory, binaryPath, "charlie", (*faultyPeer).causeConflict),
	); err != nil {
		return err
	}
	reports := map[string]string{}
	for _, line := range reportCommands {
		output, err := runRelease(ctx, directory, binaryPath, append(strings.Fields(line), "--json")...)
		if err != nil {
			return err
		}
		reports[line] = string(output)
	}
	encoded, err := json.MarshalIndent(reports, "", "  ")
	return errors.Join(err, os.WriteFile(filepath.Join(directory, "reports.json"), encoded, 0o600))
}
