// Command faultybuild builds the latest release with each test/e2e/testdata/faults/G.P.go
// added to package internal/G/P. The result selects its fault by its own file name.
// Run it from the root of the repository:
//
//	go run ./test/e2e/faultybuild OUTPUT_DIRECTORY FAULT...
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: faultybuild OUTPUT_DIRECTORY FAULT...")
	}
	if err := buildFaults(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

// buildFaults links one binary into outputDirectory under the name of each fault.
func buildFaults(outputDirectory string, faults []string) error {
	additions, _ := filepath.Glob("test/e2e/testdata/faults/*.go")
	if len(additions) == 0 {
		return errors.New("test/e2e/testdata/faults is missing: the working directory must be the root of the repository")
	}
	buildDirectory, err := os.MkdirTemp(outputDirectory, "faulty-")
	if err != nil {
		return err
	}
	overlay := sourceOverlay{}
	for _, path := range additions {
		err = errors.Join(err, overlay.addFile(path))
	}
	overlayPath, binaryPath := filepath.Join(buildDirectory, "overlay.json"), filepath.Join(buildDirectory, "faulty")
	if err := errors.Join(err, overlay.writeFiles(overlayPath)); err != nil {
		return err
	}
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", binaryPath, "./cmd/nerova").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build with %s: %w\n%s", overlayPath, err, output)
	}
	for _, fault := range faults {
		linkPath := filepath.Join(buildDirectory, fault)
		err = errors.Join(err, os.Link(binaryPath, linkPath), os.Rename(linkPath, filepath.Join(outputDirectory, fault)))
	}
	return errors.Join(err, os.RemoveAll(buildDirectory))
}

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
	directory, err := filepath.Abs(filepath.Join("internal", strings.ReplaceAll(strings.TrimSuffix(filepath.Base(path), ".go"), ".", "/")))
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
