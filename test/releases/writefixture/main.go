// Command writefixture runs one validator of a release from protocol version 1
// to the release's last, kills it, and stores its home directory as
// test/releases/testdata/release-N.zip. Its keys are public test keys.
//
//	make releases && go run ./test/releases/writefixture -release 3
package main

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
)

const timeout = 2 * time.Minute

func main() {
	release := flag.Int("release", 0, "number of the release in bin/ that writes the data")
	flag.Parse()
	if err := writeFixture(*release); err != nil {
		log.Fatal(err)
	}
}

func writeFixture(release int) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "nerova-fixture-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := runValidator(ctx, directory, release); err != nil {
		return err
	}
	home := devnet.GetHomeDirectory(directory, 0)
	// The release describes itself and its data, so no expected value comes from the working tree.
	for _, arguments := range [][]string{{"version", "--json"}, {"verify", "--json", "--home", home}} {
		command := exec.CommandContext(ctx, fmt.Sprintf("bin/nerova-%d", release), arguments...)
		command.Stderr = os.Stderr
		output, err := command.Output()
		if err := cmp.Or(err, os.WriteFile(filepath.Join(home, arguments[0]+".json"), output, 0o600)); err != nil {
			return err
		}
	}
	if err := makeRelocatable(home); err != nil {
		return err
	}
	return archiveDirectory(fmt.Sprintf("test/releases/testdata/release-%d.zip", release), home)
}

func makeRelocatable(home string) error {
	settings, err := config.Load(home)
	if err != nil {
		return err
	}
	source := settings.GenesisBalances
	settings.GenesisBalances = "balances"
	return errors.Join(
		os.Rename(source, filepath.Join(home, settings.GenesisBalances)), settings.Save(home),
		os.Remove(filepath.Join(home, "admin.sock")), os.Remove(filepath.Join(home, devnet.LogFileName)),
	)
}

// archiveDirectory never overwrites a fixture.
func archiveDirectory(path, directory string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	archive := zip.NewWriter(file)
	return errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close())
}
