package datadir

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeDataFiles creates a home whose data directory holds files, each given as path=contents.
func writeDataFiles(t *testing.T, files string) string {
	t.Helper()
	home := t.TempDir()
	for _, file := range strings.Fields(files + " ../genesis.json=") {
		name, contents, _ := strings.Cut(file, "=")
		path := filepath.Join(home, "data", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		if contents != "live" { // Only such a file was written after the commit.
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		}
	}
	return home
}

func readDataFiles(t *testing.T, home string) (files []string) {
	t.Helper()
	data := os.DirFS(filepath.Join(home, "data"))
	require.NoError(t, fs.WalkDir(data, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := fs.ReadFile(data, path)
		files = append(files, path+"="+string(contents))
		return err
	}))
	return files
}

func TestInterruptedRestoreEndsWithAllOldOrAllNewFiles(t *testing.T) {
	const (
		commit                        = "restore.tmp/commit=.T "
		oldState, oldBlocks           = "state/a=old state/b=old ", "blocks/1=old blocks/2=old "
		stagedState                   = "state/restore.tmp/a=new state/restore.tmp/b=new "
		stagedBlocks                  = "blocks/restore.tmp/1=new blocks/restore.tmp/3=new "
		incomingState                 = "state/restore.incoming/a=new state/restore.incoming/b=new "
		previousState, previousBlocks = "state.T/a=old state.T/b=old ", "blocks.T/1=old blocks.T/2=old "
		newBlocks                     = previousState + previousBlocks + "blocks/1=new blocks/3=new "
		restored                      = newBlocks + "state/a=new state/b=new "
	)
	for name, test := range map[string]struct{ files, expected string }{
		"while copying":            {"restore.tmp/genesis.json= " + oldState + oldBlocks + stagedState, oldState + oldBlocks},
		"after the commit":         {commit + oldState + oldBlocks + stagedState + stagedBlocks + "snapshot.json=", restored},
		"while the state leaves":   {commit + "state/replaced.T/a=old state/b=old " + oldBlocks + stagedState + stagedBlocks, restored},
		"after the state has left": {commit + "state/replaced.T/a=old state/replaced.T/b=old " + oldBlocks + stagedState + stagedBlocks, restored},
		"before the blocks leave":  {commit + previousState + incomingState + oldBlocks + stagedBlocks, restored},
		"while the blocks arrive":  {commit + previousState + previousBlocks + incomingState + "blocks/restore.incoming/1=new blocks/3=new", restored},
		"while the state arrives":  {commit + newBlocks + "state/restore.incoming/a=new state/b=new", restored},
		"with a damaged file":      {commit + oldState + oldBlocks + stagedState + stagedBlocks + "blocks/0.damaged=kept", restored + "blocks/0.damaged=kept"},
		"after an earlier release has run on the previous files": {
			commit + oldState + "blocks/1=live " + stagedState + stagedBlocks, oldState + "blocks/1=live",
		},
		"after an earlier release has run": {
			commit + previousState + previousBlocks + incomingState + "blocks/restore.incoming/1=new blocks/1=live state/a=live",
			previousState + previousBlocks + "blocks/1=live state/a=live",
		},
		"before the cleanup": {commit + restored, restored},
	} {
		home := writeDataFiles(t, test.files)
		require.NoError(t, FinishInterruptedRestore(home), name)
		require.ElementsMatch(t, strings.Fields(test.expected), readDataFiles(t, home), name)
	}
}

func TestStoreIsMovedAsideWithoutReplacingItsLink(t *testing.T) {
	home := writeDataFiles(t, "volume/1=old")
	link := filepath.Join(home, "data", "blocks")
	require.NoError(t, os.Symlink("volume", link))

	require.NoError(t, moveStoreFilesAside(link, formatTimestampSuffix()))

	target, err := os.Readlink(link)
	require.NoError(t, err)
	require.Equal(t, "volume", target)
	require.NoFileExists(t, filepath.Join(link, "1"))
	previous, err := filepath.Glob(link + ".*/1")
	require.NoError(t, err)
	require.Len(t, previous, 1)
}

func TestInterruptedActivationOfARebuiltStateDeletesThePreviousOne(t *testing.T) {
	home := writeDataFiles(t, "state/a=old blocks/1=old")
	require.NoError(t, StageState(home, func(directory string) error {
		require.NoError(t, os.Mkdir(directory, 0o700))
		return os.WriteFile(filepath.Join(directory, "a"), []byte("new"), 0o600)
	}))
	require.NoError(t, commitRestore(home))

	require.NoError(t, FinishInterruptedRestore(home))
	require.ElementsMatch(t, []string{"state/a=new", "blocks/1=old"}, readDataFiles(t, home))
}
