package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A fault is a file name of the faulty build, which selects its behavior by that name.
const (
	// faultWrongResult moves one unit too many in a transfer of defectiveAmount.
	faultWrongResult = "wrong-result"
	// faultInflation does not debit the sender of a transfer of defectiveAmount.
	faultInflation = "inflation"
	// faultWrongRoot computes another state root for every block that writes.
	faultWrongRoot = "wrong-root"
	// faultWrongVersion4 encodes balances differently under protocol version 4.
	faultWrongVersion4 = "wrong-version-4"
	// faultOtherBlock votes for another block, and faultStaleVersion does so under the previous version.
	faultOtherBlock   = "other-block"
	faultStaleVersion = "stale-version"
	// faultConflictingVotes votes for another block and for the proposed one.
	faultConflictingVotes = "conflicting-votes"
	// faultWithheldVotes signs only proposals and timeouts.
	faultWithheldVotes = "withheld-votes"
	// faultInactiveFormat adds a transfer of protocol version 2 to its proposals.
	faultInactiveFormat = "inactive-format"
	// faultDisputedDuplicate proposes one transaction three times and disputes the first.
	faultDisputedDuplicate = "disputed-duplicate"
	// faultClockAhead and faultClockBehind have a clock error of four hours.
	faultClockAhead  = "clock-ahead"
	faultClockBehind = "clock-behind"
	// faultSmallBlocks has a capacity of about 25 transactions a block.
	faultSmallBlocks = "small-blocks"
	// faultSlowBlockLog takes 200 ms longer to store a committed block.
	faultSlowBlockLog = "slow-block-log"

	defectiveAmount = 666
	// injectionMessage is logged with the height of each faulty vote or proposal.
	injectionMessage = "injected a fault"
)

var faults = []string{
	faultWrongResult, faultInflation, faultWrongRoot, faultWrongVersion4, faultOtherBlock, faultStaleVersion, faultConflictingVotes,
	faultWithheldVotes, faultInactiveFormat, faultDisputedDuplicate, faultClockAhead, faultClockBehind, faultSmallBlocks, faultSlowBlockLog,
}

func prepareFaultyBuild(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("builds a faulty release")
	}
	require.NoError(t, buildFaultyRelease())
}

// buildFaultyRelease builds the latest release with testdata/faults/G.P.go added
// to each package internal/G/P, and links it under the name of every fault.
var buildFaultyRelease = sync.OnceValue(func() error {
	overlay := sourceOverlay{}
	additions, err := filepath.Glob("testdata/faults/*.go")
	for _, path := range additions {
		err = errors.Join(err, overlay.addFile(path))
	}
	overlayPath, binaryPath := filepath.Join(releaseDirectory, "overlay.json"), filepath.Join(releaseDirectory, "faulty")
	if err := errors.Join(err, overlay.writeFiles(overlayPath)); err != nil {
		return err
	}
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", binaryPath, "nerova.example/ledger/cmd/nerova").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build with testdata/faults: %w\n%s", err, output)
	}
	for _, fault := range faults {
		err = errors.Join(err, os.Link(binaryPath, filepath.Join(releaseDirectory, fault)))
	}
	return err
})

// sourceOverlay maps absolute paths to the contents that the compiler reads instead.
type sourceOverlay map[string]string

var methodDeclaration = regexp.MustCompile(`(?m)^func \(\w+ \*\w+\) \w+`)

// addFile adds a file to the package of its name. If both declare a method M,
// the package's is renamed to MWithoutFault, so the file's wraps it.
func (o sourceOverlay) addFile(path string) error {
	addition, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	directory, err := filepath.Abs(filepath.Join("../../internal", strings.ReplaceAll(strings.TrimSuffix(filepath.Base(path), ".go"), ".", "/")))
	if err != nil {
		return err
	}
	// Files are initialized in the order of their names.
	o[filepath.Join(directory, "zz_faults.go")] = string(addition)
	sourcePaths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	for _, sourcePath := range sourcePaths {
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		o[sourcePath] = string(source)
		for _, declaration := range methodDeclaration.FindAllString(string(addition), -1) {
			o[sourcePath] = strings.Replace(o[sourcePath], declaration+"(", declaration+"WithoutFault(", 1)
		}
	}
	return err
}

// writeFiles writes the argument of `go build -overlay` to path, and the contents beside it.
func (o sourceOverlay) writeFiles(path string) error {
	replacements := map[string]string{}
	for sourcePath, source := range o {
		replacementPath := fmt.Sprintf("%s.%d", path, len(replacements))
		replacements[sourcePath] = replacementPath
		if err := os.WriteFile(replacementPath, []byte(source), 0o600); err != nil {
			return err
		}
	}
	data, err := json.Marshal(map[string]any{"Replace": replacements})
	return errors.Join(err, os.WriteFile(path, data, 0o600))
}
