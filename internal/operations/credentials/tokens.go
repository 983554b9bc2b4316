package credentials

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"nerova.example/ledger/protocol"
)

// tokenPrefix lets secret scanners recognize a token.
const tokenPrefix = "nerova_"

var clientNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ComputeTokenHash returns the plain SHA-256 of token, as sha256sum prints it.
// A token has 128 random bits, so it needs neither a salt nor a slow hash.
func ComputeTokenHash(token string) protocol.Hash { return sha256.Sum256([]byte(token)) }

// AddToken generates a token for clientName and applies RegisterToken.
func AddToken(path, clientName string) (string, error) {
	token := tokenPrefix + rand.Text()
	if err := RegisterToken(path, clientName, token); err != nil {
		return "", err
	}
	return token, nil
}

// RegisterToken appends the hash of token to the tokens file at path, which it
// creates if necessary. Tokens with the same clientName share that client's
// limits. Deleting the line revokes the token.
func RegisterToken(path, clientName, token string) error {
	if !clientNamePattern.MatchString(clientName) {
		return fmt.Errorf("client name %q does not match %s", clientName, clientNamePattern)
	}
	existing, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	line := fmt.Sprintf("%s %s\n", ComputeTokenHash(token), clientName)
	if len(existing) > 0 && existing[len(existing)-1] != '\n' {
		line = "\n" + line
	}
	return writeFile(path, os.O_APPEND, 0o600, []byte(line))
}

// ParseTokens maps the token hashes of a tokens file to client names. Each line
// holds a hash and a name; "#" starts a comment. It returns the valid lines
// even with an error, which never quotes a line because it might hold a token.
func ParseTokens(text string) (map[protocol.Hash]string, error) {
	clientNames := make(map[protocol.Hash]string)
	var firstError error
	for index, line := range strings.Split(text, "\n") {
		content, _, _ := strings.Cut(line, "#")
		fields := strings.Fields(content)
		var hash protocol.Hash
		switch {
		case len(fields) == 2 && hash.UnmarshalText([]byte(fields[0])) == nil && clientNamePattern.MatchString(fields[1]):
			clientNames[hash] = fields[1]
		case len(fields) > 0 && firstError == nil:
			firstError = fmt.Errorf("line %d is not a hexadecimal SHA-256 hash followed by a client name", index+1)
		}
	}
	return clientNames, firstError
}
