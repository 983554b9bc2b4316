package batch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
)

func TestRelease4KeysAreFrozen(t *testing.T) {
	row, assignKey := instruction{transfer: protocol.Transfer{To: recipient, Asset: 2, Amount: protocol.NewAmount(3)}, reference: "INV-1"}, newKeyAssigner("2027-01")
	for index := range 2 {
		require.Equal(t, fmt.Sprint("78755e3f4457ebc08060578205f344bc:", index), assignKey(row).String())
	}
	for reference, expected := range map[string]string{
		"007": "7", "'007": "7", "+49": "49", "000": "0", "100": "100", "1,50": "1.5", "2.00": "2", "a\r\n\u00a0b": "A B", "INV-007": "INV-007",
		"true": "TRUE", "Mu\u0308ller": "MÜLLER", "2027-03-05 14:30:15": "date 3-5-27 2:30", "2027-001": "2027-001", "2027-45": "2027-45", "Rent 1": "RENT 1",
		"05. Mrz 27": "date 3-5-27 0:0", "03.2027": "date 1-3-27 0:0",
	} {
		require.Equal(t, expected, normalizeReference(reference))
	}
}

// The end-to-end tests use the state directories that the real programs wrote.
func TestFileOfAnEarlierReleaseIsNotPaidAnewWithIDs(t *testing.T) {
	for _, kind := range []byte{recordRelease3Signed, recordRelease4Signed} {
		for _, directory := range []string{"/files/payments.csv.batch", "/files/payments.csv.may.batch", "/state"} {
			f := newFixture(t)
			require.NoError(t, f.disk.MkdirAll(directory))
			require.NoError(t, vfs.WriteFileAtomically(f.disk, directory+"/00000000.record", checksum.Append([]byte{kind})))
			stateDirectories := []string{directory}
			if directory != "/state" {
				stateDirectories = append(stateDirectories, "", "/files/other")
			}
			for _, stateDirectory := range stateDirectories {
				f.options.Paths = NewPaths("/files/payments.csv", stateDirectory)
				f.requireError("release 5.1 on the unchanged file, with --state-directory "+directory, "a;1")
			}
			require.Empty(t, f.node.ListReceived())
		}
	}
}

func TestFileWithOnlyTheResultsOfAnEarlierReleaseIsNotPaidAnewWithIDs(t *testing.T) {
	for _, resultsPath := range []string{"/files/payments.results.csv", "/files/payments.may.results.csv"} {
		f := newFixture(t)
		require.NoError(t, vfs.WriteFileAtomically(f.disk, resultsPath, []byte(resultHeaderPrefix+",run,idempotency_key\n")))
		f.requireError("has no record of that run: to finish the file, run this command with release 5.1", "a;1")
		require.Empty(t, f.node.ListReceived())
	}
}

func TestIDsThatRelease5ExportedAreRecognized(t *testing.T) {
	for id, isExported := range map[string]bool{
		"key-45231911854159109643804977730207:0": true, "45231911854159109643804977730a07:0": true, "INV-1": false,
	} {
		require.Equal(t, isExported, isExportedID(id), id)
	}
}
