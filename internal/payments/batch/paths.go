package batch

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
)

var labelPattern = regexp.MustCompile(`^[a-z0-9_-]{1,64}$`)

// Paths names the files of a batch.
type Paths struct {
	StateDirectory string `json:"state_directory"`
	Results        string `json:"results_file"`
	Receipts       string `json:"receipts_file"`
}

// ParseLabel returns the form of text that Options.Label and NewPaths take.
func ParseLabel(text string) (string, error) {
	if label := strings.ToLower(text); labelPattern.MatchString(label) {
		return label, nil
	}
	return "", fmt.Errorf("label is %q, expected 1 to 64 ASCII letters, digits, hyphens or underscores", text)
}

// NewPaths returns the paths beside a payment file, which differ for each label. A
// stateDirectory other than "" continues the batch of a file that had another name.
func NewPaths(paymentFile, label, stateDirectory string) Paths {
	stem := strings.TrimSuffix(paymentFile, filepath.Ext(paymentFile))
	if label != "" {
		stem, paymentFile = stem+"."+label, paymentFile+"."+label
	}
	return Paths{
		StateDirectory: filepath.Clean(cmp.Or(stateDirectory, paymentFile+stateSuffix)),
		Results:        stem + ".results.csv", Receipts: stem + ".receipts",
	}
}
