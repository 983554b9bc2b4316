package credentials

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// tokenIDLength is the number of hexadecimal digits of a hash that identify a token.
const tokenIDLength = 16

// FormatTokenID returns the name by which an operator lists and revokes one token.
func FormatTokenID(hash protocol.Hash) string { return hash.String()[:tokenIDLength] }

// GenerateToken returns a new secret. Its prefix lets secret scanners recognize it.
func GenerateToken() string { return "nerova_" + rand.Text() }

// RegisterToken is RegisterGrant for a token without restrictions.
func RegisterToken(path, clientName, token string) error {
	return RegisterGrant(path, token, Grant{Client: clientName, Scopes: AllScopes})
}

// AddToken generates a token for clientName and applies RegisterToken.
func AddToken(path, clientName string) (string, error) {
	token := GenerateToken()
	return token, RegisterToken(path, clientName, token)
}

// RegisterGrant adds the hash of token to the tokens file at path, which it creates if necessary.
func RegisterGrant(path, token string, grant Grant) error {
	if !clientNamePattern.MatchString(grant.Client) {
		return fmt.Errorf("client name %q does not match %s", grant.Client, clientNamePattern)
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(text) > 0 && text[len(text)-1] != '\n' {
		text = append(text, '\n')
	}
	return vfs.WriteFileAtomically(vfs.OS, path, append(text, formatLine(ComputeTokenHash(token), grant)...))
}

// SaveToken stores token in a new file that only its owner can read.
func SaveToken(path, token string) error {
	return writeFile(path, os.O_EXCL, 0o600, []byte(token+"\n"))
}

// TokenEntry identifies a token without revealing it.
type TokenEntry struct {
	Grant
	ID string `json:"id"`
	// Limit is that of the client, with its defaults.
	Limit ClientLimit `json:"limit"`
}

// ListTokens returns the tokens of the file at path, sorted by client name. With
// an error about an invalid line it still returns those of the other lines; the
// list is nil only if the file is unreadable.
func ListTokens(path string) ([]TokenEntry, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	grants, err := ParseTokens(string(text))
	limits, limitsError := ParseClientLimits(string(text))
	entries := []TokenEntry{}
	for hash, grant := range grants {
		entries = append(entries, TokenEntry{Grant: grant, ID: FormatTokenID(hash), Limit: limits[grant.Client].ApplyDefaults()})
	}
	slices.SortFunc(entries, func(a, b TokenEntry) int { return cmp.Or(cmp.Compare(a.Client, b.Client), cmp.Compare(a.ID, b.ID)) })
	return entries, errors.Join(err, limitsError)
}

// RevokeTokens durably removes the tokens whose client name or ID is selector,
// keeps every other line, and returns the number removed, which is positive.
func RevokeTokens(path, selector string) (revokedCount int, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var remaining []byte
	for lineText := range strings.Lines(string(text)) {
		if line, _ := parseLine(lineText); line == nil || (selector != line.grant.Client && selector != FormatTokenID(line.hash)) {
			remaining = append(remaining, lineText...)
		} else if line.hash != computeMarkerHash(line.hash) {
			revokedCount++
		}
	}
	if revokedCount == 0 {
		// The selector is not quoted, because it might be a token.
		return 0, fmt.Errorf("%s has no token with that client name or ID", path)
	}
	return revokedCount, vfs.WriteFileAtomically(vfs.OS, path, remaining)
}
