package credentials

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"time"

	"nerova.example/ledger/protocol"
)

// restrictedPrefix starts the line of a token with a restriction. Releases 1 to 3
// read that line as a comment, so they refuse the token instead of ignoring its restriction.
const restrictedPrefix = "#restricted "

// A revocation marker, which release 5 wrote, is a plain line with the client name and the ID of a restricted
// token, and a hash that no token has. `token revoke` of every release removes it. A restricted line that
// contains markerComment is valid only while its marker exists.
const markerComment = "#requires-marker"

func computeMarkerHash(tokenHash protocol.Hash) (markerHash protocol.Hash) {
	copy(markerHash[:tokenIDLength/2], tokenHash[:])
	return markerHash
}

var clientNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Grant is what a token permits.
type Grant struct {
	// Client names the holder. Tokens with the same name share that client's budgets.
	Client string `json:"client"`
	Scopes Scopes `json:"scopes"`
	// Expiry is in UTC, or zero if the token never expires.
	Expiry time.Time `json:"expiry,omitzero"`
	// Accounts is an unknown attribute to release 4, which therefore denies the token everything.
	Accounts AccountLimit `json:"accounts,omitzero"`
}

// IsRestricted reports whether the token lacks a scope, or has an expiry or an account limit.
func (g Grant) IsRestricted() bool {
	return g.Scopes != AllScopes || !g.Expiry.IsZero() || !g.Accounts.IsZero()
}

// IsExpired reports whether the token is no longer valid at now.
func (g Grant) IsExpired(now time.Time) bool { return !g.Expiry.IsZero() && !now.Before(g.Expiry) }

// ComputeTokenHash returns the plain SHA-256 of token, as sha256sum prints it.
// A token has 128 random bits, so it needs neither a salt nor a slow hash.
func ComputeTokenHash(token string) protocol.Hash { return sha256.Sum256([]byte(token)) }

func formatLine(hash protocol.Hash, grant Grant) string {
	line := fmt.Sprintf("%s %s", hash, grant.Client)
	if grant.IsRestricted() {
		line = fmt.Sprintf("%s%s scopes=%s", restrictedPrefix, line, grant.Scopes)
	}
	if !grant.Expiry.IsZero() {
		line += " expiry=" + grant.Expiry.UTC().Format(time.RFC3339)
	}
	if !grant.Accounts.IsZero() {
		line += " accounts=" + grant.Accounts.String()
	}
	return line + "\n"
}

// ParseTokens maps the token hashes of a tokens file to their grants; docs/specification/formats.md
// has the format. It returns the valid lines even with an error, which never
// quotes a line because it might hold a token.
func ParseTokens(text string) (map[protocol.Hash]Grant, error) {
	grants := make(map[protocol.Hash]Grant)
	var firstError error
	var lines []tokenLine
	isMarker := map[protocol.Hash]bool{}
	for index, lineText := range strings.Split(text, "\n") {
		switch line, isValid := parseLine(lineText); {
		case !isValid && firstError == nil:
			firstError = fmt.Errorf("line %d is not a hexadecimal SHA-256 hash followed by a client name", index+1)
		case line == nil:
		case line.hash == computeMarkerHash(line.hash):
			isMarker[line.hash] = true
		default:
			lines = append(lines, *line)
		}
	}
	for _, line := range lines {
		if !line.requiresMarker || isMarker[computeMarkerHash(line.hash)] {
			grants[line.hash] = line.grant
		}
	}
	return grants, firstError
}

// tokenLine is a token or a revocation marker.
type tokenLine struct {
	hash           protocol.Hash
	grant          Grant
	requiresMarker bool
}

// parseLine returns nil for an empty line, a comment or an invalid line.
func parseLine(text string) (line *tokenLine, isValid bool) {
	text, isRestricted := strings.CutPrefix(strings.TrimSpace(text), restrictedPrefix)
	content, _, _ := strings.Cut(text, "#")
	fields := strings.Fields(content)
	var hash protocol.Hash
	hasToken := len(fields) >= 2 && hash.UnmarshalText([]byte(fields[0])) == nil && clientNamePattern.MatchString(fields[1])
	switch {
	case hasToken && isRestricted:
		return &tokenLine{hash, parseRestrictions(fields[1], fields[2:]), strings.Contains(text, markerComment)}, true
	case hasToken && len(fields) == 2:
		return &tokenLine{hash: hash, grant: Grant{Client: fields[1], Scopes: AllScopes}}, true
	}
	return nil, len(fields) == 0 || isRestricted
}

// parseRestrictions returns a grant without scopes if an attribute is invalid or
// unknown, so that a later release can add restrictions and still be rolled back.
func parseRestrictions(clientName string, attributes []string) Grant {
	grant := Grant{Client: clientName}
	for _, attribute := range attributes {
		var err error
		switch name, value, _ := strings.Cut(attribute, "="); name {
		case "scopes":
			grant.Scopes, err = ParseScopes(value)
		case "expiry":
			grant.Expiry, err = time.Parse(time.RFC3339, value)
			grant.Expiry = grant.Expiry.UTC()
		case "accounts":
			grant.Accounts, err = ParseAccountLimit(strings.Split(value, ","))
		default:
			return Grant{Client: clientName}
		}
		if err != nil {
			return Grant{Client: clientName}
		}
	}
	return grant
}
