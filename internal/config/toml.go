package config

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

const byteOrderMark = "\uFEFF"

// typeMismatchPattern matches the library's message, which names a Go field instead of the key.
var typeMismatchPattern = regexp.MustCompile(`cannot decode TOML (.+?) into`)

// DecodeTOML decodes a file that an operator edits into value. An unknown key is an error.
// So is a file without any key: a failed write leaves one, and it must not select the defaults.
func DecodeTOML(contents []byte, value any) error {
	if !utf8.Valid(contents) {
		return errors.New("text is not valid UTF-8; save the file with that encoding")
	}
	contents = bytes.TrimPrefix(contents, []byte(byteOrderMark))
	var keys map[string]any
	if toml.Unmarshal(contents, &keys) == nil && len(keys) == 0 {
		return errors.New("the file has no setting; restore its contents")
	}
	return describeDecodeError(toml.NewDecoder(bytes.NewReader(contents)).DisallowUnknownFields().Decode(value), contents)
}

// describeDecodeError adds the line and the key, which the library's messages omit. It does
// not quote the line, because a mistyped path may have named a file that holds a secret.
func describeDecodeError(err error, contents []byte) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(first.Key(), "."))
	}
	invalid, isInvalid := errors.AsType[*toml.DecodeError](err)
	if !isInvalid {
		return err
	}
	line, column := invalid.Position()
	// The library would name only the first byte of the character.
	if character := findCharacter(contents, line, column); character >= utf8.RuneSelf && character != utf8.RuneError {
		return fmt.Errorf("line %d: unexpected character %#U; use plain spaces and straight quotes", line, character)
	}
	if match := typeMismatchPattern.FindStringSubmatch(err.Error()); match != nil && len(invalid.Key()) > 0 {
		return fmt.Errorf("line %d: %s cannot be a TOML %s; write text in quotes, and whole numbers, true and false without",
			line, strings.Join(invalid.Key(), "."), match[1])
	}
	return fmt.Errorf("line %d: %w", line, err)
}

// findCharacter counts line and byteColumn from 1, and returns utf8.RuneError outside contents.
func findCharacter(contents []byte, line, byteColumn int) rune {
	for ; line > 1; line-- {
		_, contents, _ = bytes.Cut(contents, []byte("\n"))
	}
	character, _ := utf8.DecodeRune(contents[min(max(byteColumn-1, 0), len(contents)):])
	return character
}
