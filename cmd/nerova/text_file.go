package main

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readTextFile reads UTF-8, or UTF-16 with a byte order mark, and omits that mark.
func readTextFile(path string) (string, error) {
	contents, err := os.ReadFile(path)
	if err == nil {
		contents, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	}
	return string(contents), err
}
