// Command mutations shows that the simulator can fail. For each injected bug, or
// each one named in its arguments, it builds the soak command with a source
// overlay and requires a violation at a seed that passes without the bug. Run it
// from the repository root. It modifies no source file.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/internal/testnet/sim"
)

// maxSeedCount bounds the search for each mutation.
const maxSeedCount = 3000

func main() {
	if err := checkMutations(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "mutations:", err)
		os.Exit(1)
	}
}

func checkMutations(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.name == name }) {
			return fmt.Errorf("unknown mutation %q", name)
		}
	}
	directory, err := os.MkdirTemp("", "mutations")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	baselinePath := filepath.Join(directory, "baseline")
	if err := buildSoak(baselinePath, ""); err != nil {
		return err
	}
	var failures []error
	for _, m := range mutations {
		if len(names) > 0 && !slices.Contains(names, m.name) {
			continue
		}
		if testName, hasScenario := scenarioByMutation[m.name]; hasScenario {
			failures = append(failures, m.runScenario(directory, testName))
		} else if violation, err := m.findViolation(directory, baselinePath); err != nil {
			fmt.Printf("%-36s FAILED\n", m.name)
			failures = append(failures, fmt.Errorf("%s: %w", m.name, err))
		} else {
			fmt.Printf("%-36s violates %-21s at seed %d\n", m.name, violation.Property, violation.Seed)
		}
	}
	return errors.Join(failures...)
}

func (m mutation) findViolation(directory, baselinePath string) (*sim.Violation, error) {
	mutantPath, err := m.buildMutant(directory)
	if err != nil {
		return nil, err
	}
	violations, err := runSoak(mutantPath, 1, maxSeedCount)
	if err != nil {
		return nil, err
	} else if len(violations) == 0 {
		return nil, fmt.Errorf("no violation in %d seeds", maxSeedCount)
	}
	unrelated, err := runSoak(baselinePath, violations[0].Seed, 1)
	if len(unrelated) > 0 {
		return nil, fmt.Errorf("the seed also fails without the mutation: %s", &unrelated[0])
	}
	return &violations[0], err
}

func (m mutation) readMutatedSource(rootDirectory string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(rootDirectory, m.path))
	if err != nil {
		return nil, err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return nil, fmt.Errorf("%s contains %q %d times, expected once", m.path, m.original, count)
	}
	return []byte(strings.Replace(string(source), m.original, m.replacement, 1)), nil
}

// runScenario requires that testName, a test of the simulator, a consensus package or the signer, fails with the mutation.
func (m mutation) runScenario(directory, testName string) error {
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return err
	}
	output, err := exec.Command("go", "test", "-vet=off", "-timeout=3m", "-overlay="+overlayPath, "-run=^"+testName+"$",
		"./internal/testnet/sim", "./internal/consensus/...", "./internal/storage/signer").CombinedOutput()
	if !strings.Contains(string(output), "--- FAIL: "+testName) {
		return errors.Join(fmt.Errorf("%s: %s did not fail: %s", m.name, testName, output), err)
	}
	fmt.Printf("%-36s fails %s\n", m.name, testName)
	return nil
}

func (m mutation) buildMutant(directory string) (binaryPath string, err error) {
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return "", err
	}
	binaryPath = filepath.Join(directory, "mutant")
	return binaryPath, buildSoak(binaryPath, overlayPath)
}

func (m mutation) writeOverlay(directory string) (overlayPath string, err error) {
	source, err := m.readMutatedSource(".")
	if err != nil {
		return "", err
	}
	sourcePath, overlayPath := filepath.Join(directory, m.name+".go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {m.path: sourcePath}})
	return overlayPath, errors.Join(err, os.WriteFile(sourcePath, source, 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

func buildSoak(binaryPath, overlayPath string) error {
	output, err := exec.Command("go", "build", "-overlay="+overlayPath, "-o", binaryPath, "./internal/testnet/sim/soak").CombinedOutput()
	if err != nil {
		return fmt.Errorf("go build: %w: %s", err, output)
	}
	return nil
}

func runSoak(binaryPath string, firstSeed uint64, seedCount int) ([]sim.Violation, error) {
	// A violation gives exit code 1, so only a missing summary is an error.
	output, runErr := exec.Command(binaryPath, "--fail-fast", fmt.Sprint("--first-seed=", firstSeed), fmt.Sprint("--count=", seedCount)).Output()
	var summary sim.Summary
	if err := json.Unmarshal(output, &summary); err != nil {
		return nil, fmt.Errorf("run %s: %w", binaryPath, errors.Join(runErr, err))
	}
	return summary.Violations, nil
}
