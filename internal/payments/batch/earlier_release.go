package batch

import (
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
)

// The first record of a journal of releases 1 to 4. Those releases and the migration of release 5 also used 3, 4, 5 and 8.
const (
	recordRelease3Signed = 1
	recordRelease4Signed = 6
)

// rejectEarlierRelease refuses a file beside the state or the results of releases 1 to 4.
// Those releases identified a row by its contents, so payment IDs would pay it again.
func rejectEarlierRelease(options Options) error {
	const advice = "if the account has migrated since, that run fails with result_19, and the not_sent rows of its results are final; " +
		"save new payments under a new file name"
	paths := options.Paths
	names, err := options.FS.List(filepath.Dir(paths.PaymentFile))
	for _, directory := range append([]string{paths.StateDirectory}, selectLabeledPaths(names, paths.PaymentFile+stateSuffix, stateSuffix)...) {
		if (&journal{fs: options.FS, directory: directory}).isFromEarlierRelease() {
			return fmt.Errorf("nothing was sent, because a release before 5 has begun or finished paying this file: to finish it or get its results, "+
				"run this command with release 5.1 on the unchanged file, with --state-directory %s; %s", directory, advice)
		}
	}
	for _, path := range selectLabeledPaths(names, trimExtension(paths.PaymentFile)+resultsSuffix, resultsSuffix) {
		if hasLegacyResults(options.FS, path) {
			return fmt.Errorf("nothing was sent, because %s has the results of a release before 5, and %s has no record of that run: "+
				"to finish the file, run this command with release 5.1 and that run's --state-directory; %s", path, paths.StateDirectory, advice)
		}
	}
	return err
}

// selectLabeledPaths returns those of names, the entries beside path, that equal it except for a label before suffix.
func selectLabeledPaths(names []string, path, suffix string) (paths []string) {
	directory, stem := filepath.Split(strings.TrimSuffix(path, suffix))
	for _, name := range names {
		rest, hasStem := strings.CutPrefix(name, stem)
		if label, hasSuffix := strings.CutSuffix(rest, suffix); hasStem && hasSuffix && labelPattern.MatchString(label) {
			paths = append(paths, directory+name)
		}
	}
	return paths
}

var labelPattern = regexp.MustCompile(`^(\.[a-z0-9_-]+)?$`)

// isFromEarlierRelease needs no lock, because a record never changes.
func (j *journal) isFromEarlierRelease() bool {
	kind := readPrefix(j.fs, j.getRecordPath(0), 1)
	return kind != "" && (kind[0] == recordRelease3Signed || kind[0] == recordRelease4Signed)
}

func hasLegacyResults(fileSystem vfs.FS, path string) bool {
	header := readPrefix(fileSystem, path, len(resultHeader))
	return strings.HasPrefix(header, resultHeaderPrefix) && !strings.Contains(header, idColumnName)
}

// readPrefix returns "" for a file that cannot be read.
func readPrefix(fileSystem vfs.FS, path string, maxSize int) string {
	file, err := fileSystem.Open(path, vfs.ReadOnly)
	if err != nil {
		return ""
	}
	defer file.Close()
	prefix, _ := io.ReadAll(io.NewSectionReader(file, 0, int64(maxSize)))
	return string(prefix)
}
