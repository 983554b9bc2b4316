// Command writefixture stores files that a release binary has written in
// test/releases/testdata. All keys and tokens in them are public test values.
//
//	make releases
//	go run ./test/releases/writefixture -release 5.1           # release-5.1.zip, see writeHome
//	go run ./test/releases/writefixture -release 5.1 -network  # release-5.1-network.zip, see writeNetwork
package main

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/internal/testnet/devnet"
)

const timeout = 5 * time.Minute

func main() {
	release := flag.String("release", "", "name in releases.toml of the release that writes the data; bin/nerova-N must be that build")
	isNetwork := flag.Bool("network", false, "store the files of a network and its clients instead of one crashed validator")
	flag.Parse()
	if err := writeFixture(*release, *isNetwork); err != nil {
		log.Fatal(err)
	}
}

func writeFixture(releaseName string, isNetwork bool) error {
	number, _, _ := strings.Cut(releaseName, ".")
	release, err := strconv.Atoi(number)
	if err != nil {
		return fmt.Errorf("-release is %q, expected a name such as 5 or 5.1", releaseName)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	binaryPath, err := filepath.Abs(fmt.Sprintf("bin/nerova-%d", release))
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "nerova-fixture-")
	if err != nil {
		return err
	}
	name, source := fmt.Sprintf("release-%s-network.zip", releaseName), directory
	if isNetwork {
		err = writeNetwork(ctx, directory, binaryPath)
	} else {
		name, source = fmt.Sprintf("release-%s.zip", releaseName), devnet.GetHomeDirectory(directory, 0)
		err = writeHome(ctx, directory, binaryPath, release)
	}
	if err != nil {
		return fmt.Errorf("%w; the files are kept in %s", err, directory)
	}
	return errors.Join(archiveDirectory(filepath.Join("test/releases/testdata", name), source), os.RemoveAll(directory))
}

// runRelease lets a release describe its own data, so no expected value comes from the working tree.
func runRelease(ctx context.Context, directory, binaryPath string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return output, nil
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
