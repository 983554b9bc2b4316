package devnet

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	summaryFilePattern = "summary-*.json.gz"
	// maxSummarySize bounds a decompressed summary.
	maxSummarySize = 256 << 20
)

// Summary is all that the report needs from one machine. Its size depends on
// the duration of the run, apart from one bit per trace line if payments are re-signed.
type Summary struct {
	MachineReport
	MachineCount int               `json:"machine_count"`
	Seed         uint64            `json:"seed"`
	StartTime    time.Time         `json:"start_time"`
	DurationMs   int64             `json:"duration_ms"`
	GenesisHash  protocol.Hash     `json:"genesis_hash"`
	Genesis      *genesis.Document `json:"genesis,omitempty"`
	// Failures are errors of the run itself, each of which invalidates it.
	Failures []string `json:"failures,omitempty"`

	// The following fields come from a machine with validators.
	Validators   []ValidatorReport      `json:"validators,omitempty"`
	Nodes        []*checker.NodeSummary `json:"nodes,omitempty"`
	Observations []checker.Observation  `json:"observations,omitempty"`
	Timings      []*breakdown.Validator `json:"timings,omitempty"`
	// EndMs is the time at which the machine began to stop its validators.
	EndMs int64 `json:"end_ms,omitempty"`

	// The following fields come from a machine that sent load.
	Enactments []Enactment             `json:"enactments,omitempty"`
	Statistics *loadgen.Statistics     `json:"statistics,omitempty"`
	History    *checker.HistorySummary `json:"history,omitempty"`
}

func (s *Summary) addFailure(err error) {
	if err != nil {
		s.Failures = append(s.Failures, err.Error())
	}
}

// Save writes the summary into directory and returns the file's path.
func (s *Summary) Save(directory string) (string, error) {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	if err := errors.Join(json.NewEncoder(compressor).Encode(s), compressor.Close(), vfs.OS.MkdirAll(directory)); err != nil {
		return "", fmt.Errorf("write the summary: %w", err)
	}
	path := filepath.Join(directory, fmt.Sprintf("summary-%d.json.gz", s.Index))
	return path, vfs.WriteFileAtomically(vfs.OS, path, buffer.Bytes())
}

// LoadSummaries reads every summary file in or below directory.
func LoadSummaries(directory string) (summaries []*Summary, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if isSummary, _ := filepath.Match(summaryFilePattern, entry.Name()); !isSummary {
			return nil
		}
		summary, err := readSummary(path)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		summaries = append(summaries, summary)
		return nil
	})
	if err == nil && len(summaries) == 0 {
		err = fmt.Errorf("no file below %s matches %s", directory, summaryFilePattern)
	}
	return summaries, err
}

func readSummary(path string) (*Summary, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	summary := new(Summary)
	return summary, json.NewDecoder(io.LimitReader(decompressor, maxSummarySize)).Decode(summary)
}
