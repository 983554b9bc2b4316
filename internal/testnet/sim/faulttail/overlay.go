package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// transactionWeight is the value of sim.TransactionWeight under the overlay. Without
// it, 150 replicas at 10,000 transactions per second would need tens of gigabytes.
const transactionWeight = "20"

// edit replaces the one match of pattern in the non-test files of directory.
type edit struct{ directory, pattern, replacement string }

// scaleConstant applies operator and transactionWeight to the value of the constant name.
func scaleConstant(directory, name, operator string) edit {
	return edit{"internal/" + directory, `(?m)^((?:\t|const )` + name + ` += )(.+)$`, "${1}(${2}) " + operator + transactionWeight}
}

// edits scale every limit that counts transactions or their bytes.
var edits = []edit{
	scaleConstant("testnet/sim", "TransactionWeight", "*"),
	scaleConstant("consensus/flowcontrol", "minCapacity", "/"),
	scaleConstant("consensus/flowcontrol", "initialCapacity", "/"),
	scaleConstant("consensus/flowcontrol", "maxExtrapolatedCount", "/"),
	scaleConstant("consensus/segments", "minSegmentCount", "/"),
	scaleConstant("consensus/segments", "maxUnverifiedCount", "/"),
	scaleConstant("consensus/lanes", "minRate", "/"),
	scaleConstant("consensus/lanes", "minBatchUnits", "/"),
	scaleConstant("consensus/lanes", "maxBatchUnits", "/"),
	scaleConstant("consensus/lanes", "verificationUnits", "/"),
	scaleConstant("consensus/lanes", "minBacklogUnits", "/"),
	scaleConstant("consensus/laneplane", "minBlockUnits", "/"),
	scaleConstant("consensus/laneplane", "initialBlockUnits", "/"),
	scaleConstant("consensus/laneplane", "minPrefixUnits", "/"),
	{"internal/consensus/lanes", `minCredit += 16`, "minCredit = 1"},
	scaleConstant("consensus/lanes", "burstCredit", "/"),
	scaleConstant("network/broadcast", "MaxSegmentSize", "/"),
	scaleConstant("network/broadcast", "minBalancedBytesPerRelay", "/"),
	scaleConstant("synchronization/catchup", "maxWindowSize", "/"),
	scaleConstant("synchronization/catchup", "maxBytesPerSecond", "/"),
	scaleConstant("synchronization/catchup", "minBytesPerSecond", "/"),
	scaleConstant("synchronization/catchup", "logBytesPerSecond", "/"),
	scaleConstant("synchronization/catchup", "pullBytesPerSecond", "/"),
	{"internal/network/broadcast", `selectRelayCount\(size\*`, "selectRelayCount(size*" + transactionWeight + "*"},
	// All replicas verify the same votes, which would take most of a run. They share the results.
	{"protocol", `(?s)import \((.*)func \(p PublicKey\) Verify\(`, `import ("sync"${1}
		var verificationResults sync.Map
		func (p PublicKey) Verify(digest Hash, signature Signature) bool {
			arguments := [...]any{p, digest, signature}
			isValid, isCached := verificationResults.Load(arguments)
			if !isCached {
				isValid, _ = verificationResults.LoadOrStore(arguments, p.verifyUncached(digest, signature))
			}
			return isValid.(bool)
		}
		func (p PublicKey) verifyUncached(`},
	{"protocol", `(func \(b \*SignatureBatch\) Add\(.*)`, "${1}\nif key.Verify(digest, signature) { return }"},
}

// apply updates sources, which holds the edited files under rootDirectory by path.
func (e edit) apply(rootDirectory string, sources map[string][]byte) error {
	paths, err := filepath.Glob(filepath.Join(rootDirectory, e.directory, "*.go"))
	if err != nil {
		return err
	}
	pattern, matchCount := regexp.MustCompile(e.pattern), 0
	for _, path := range paths {
		source, isEdited := sources[path]
		if !isEdited {
			if source, err = os.ReadFile(path); err != nil {
				return err
			}
		}
		if matches := pattern.FindAll(source, -1); len(matches) > 0 && !strings.HasSuffix(path, "_test.go") {
			sources[path], matchCount = pattern.ReplaceAll(source, []byte(e.replacement)), matchCount+len(matches)
		}
	}
	if matchCount != 1 {
		return fmt.Errorf("%s has %d matches of %s, expected one", e.directory, matchCount, e.pattern)
	}
	return nil
}

// writeOverlay writes the edited sources of the repository at rootDirectory to outputDirectory.
func writeOverlay(rootDirectory, outputDirectory string) (overlayPath string, err error) {
	sources, replacements := map[string][]byte{}, map[string]string{}
	for _, e := range edits {
		if err := e.apply(rootDirectory, sources); err != nil {
			return "", err
		}
	}
	for path, source := range sources {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprint(len(replacements), ".go"))
		if err := os.WriteFile(replacements[path], source, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
