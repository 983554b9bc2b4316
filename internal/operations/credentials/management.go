package credentials

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// tokenIDLength is the number of hexadecimal digits of a hash that identify a token.
const tokenIDLength = 16

// FormatTokenID returns the name by which an operator lists and revokes one token.
func FormatTokenID(hash protocol.Hash) string { return hash.String()[:tokenIDLength] }

// CreateTokenFile is AddToken, but stores the token in a new file that only its
// owner can read. After an error, neither the file nor the token exists.
func CreateTokenFile(path, clientName, outputPath string) error {
	token := tokenPrefix + rand.Text()
	if err := writeFile(outputPath, os.O_EXCL, 0o600, []byte(token+"\n")); err != nil {
		return err
	}
	if err := RegisterToken(path, clientName, token); err != nil {
		return errors.Join(err, os.Remove(outputPath))
	}
	return nil
}

// TokenEntry identifies a token without revealing it.
type TokenEntry struct {
	Client string `json:"client"`
	ID     string `json:"id"`
}

// ListTokens returns the tokens of the file at path, sorted by client name. With
// an error about an invalid line it still returns those of the other lines; the
// list is nil only if the file is unreadable.
func ListTokens(path string) ([]TokenEntry, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	clientNames, err := ParseTokens(string(text))
	entries := []TokenEntry{}
	for hash, clientName := range clientNames {
		entries = append(entries, TokenEntry{Client: clientName, ID: FormatTokenID(hash)})
	}
	slices.SortFunc(entries, func(a, b TokenEntry) int { return cmp.Or(cmp.Compare(a.Client, b.Client), cmp.Compare(a.ID, b.ID)) })
	return entries, err
}

// RevokeTokens durably removes the tokens whose client name or ID is selector,
// keeps every other line, and returns the number removed, which is positive.
func RevokeTokens(path, selector string) (revokedCount int, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var remaining []byte
	for line := range strings.Lines(string(text)) {
		if isSelected(line, selector) {
			revokedCount++
		} else {
			remaining = append(remaining, line...)
		}
	}
	if revokedCount == 0 {
		// The selector is not quoted, because it might be a token.
		return 0, fmt.Errorf("%s has no token with that client name or ID", path)
	}
	temporaryPath := path + ".tmp"
	if err := writeFile(temporaryPath, os.O_TRUNC, 0o600, remaining); err != nil {
		return 0, err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return 0, err
	}
	return revokedCount, vfs.OS.SyncDirectory(filepath.Dir(path))
}

func isSelected(line, selector string) bool {
	clientNames, _ := ParseTokens(line) // An invalid line holds no token.
	for hash, clientName := range clientNames {
		if selector == clientName || selector == FormatTokenID(hash) {
			return true
		}
	}
	return false
}
