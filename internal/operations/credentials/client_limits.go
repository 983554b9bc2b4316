package credentials

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
)

// limitPrefix starts the line of a client's limits. Releases 1 to 5 read it as a comment, so its tokens survive a rollback.
const limitPrefix = "#client-limit "

// DefaultFailureRate is about 1% of the rate of a large bank, whose successes earn further failures.
const DefaultFailureRate = 100

// FailureRateVariable replaces DefaultFailureRate in a node. It is no setting, because releases 1 to 5 refuse unknown ones.
const FailureRateVariable = "NEROVA_FAILURE_RATE"

// ReadDefaultFailureRate returns the failure rate of the clients that have none of their own.
func ReadDefaultFailureRate() (uint32, error) {
	text := cmp.Or(os.Getenv(FailureRateVariable), strconv.Itoa(DefaultFailureRate))
	rate, err := strconv.ParseUint(text, 10, 32)
	if err != nil || rate == 0 {
		return 0, fmt.Errorf("%s is %q, but must be an integer from 1 to %d", FailureRateVariable, text, uint32(math.MaxUint32))
	}
	return uint32(rate), nil
}

// ClientLimit bounds the transactions of all tokens with one name, per second and node. Replacing a token thus keeps it.
type ClientLimit struct {
	// Rate applies to all transactions. 0 is no limit.
	Rate uint32 `json:"rate,omitzero"`
	// FailureRate applies to failing transactions. 0 is DefaultFailureRate.
	FailureRate uint32 `json:"failure_rate"`
}

// ApplyDefaults returns the limit that a node enforces.
func (l ClientLimit) ApplyDefaults() ClientLimit {
	l.FailureRate = cmp.Or(l.FailureRate, DefaultFailureRate)
	return l
}

// ParseClientLimits maps the client names of a tokens file to their limits. It returns those of the valid lines even with an error.
func ParseClientLimits(text string) (limits map[string]ClientLimit, firstError error) {
	limits = make(map[string]ClientLimit)
	for index, line := range strings.Split(text, "\n") {
		clientName, limit, err := parseLimitLine(line)
		if err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("line %d: %w", index+1, err))
		} else if clientName != "" {
			limits[clientName] = limit
		}
	}
	return limits, firstError
}

// parseLimitLine returns no name for a line of another kind. It skips unknown attributes, which a later release may add.
func parseLimitLine(line string) (clientName string, limit ClientLimit, err error) {
	line, isLimit := strings.CutPrefix(strings.TrimSpace(line), limitPrefix)
	line, _, _ = strings.Cut(line, "#")
	fields := strings.Fields(line)
	if !isLimit || len(fields) == 0 {
		return "", limit, nil
	}
	rates := map[string]*uint32{"rate": &limit.Rate, "failure-rate": &limit.FailureRate}
	for _, attribute := range fields[1:] {
		if name, text, _ := strings.Cut(attribute, "="); rates[name] != nil {
			value, err := strconv.ParseUint(text, 10, 32)
			if err != nil {
				return fields[0], ClientLimit{}, fmt.Errorf("%s is not a number of transactions per second", name)
			}
			*rates[name] = uint32(value)
		}
	}
	return fields[0], limit, nil
}

// UpdateClientLimit durably applies update to the limit of clientName, which must have a token, and returns the result with its defaults.
func UpdateClientLimit(path, clientName string, update func(*ClientLimit)) (ClientLimit, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return ClientLimit{}, err
	}
	var remaining []byte
	var limit ClientLimit
	hasToken := false
	for lineText := range strings.Lines(string(text)) {
		if name, previous, _ := parseLimitLine(lineText); name != "" && name == clientName {
			limit = previous // An invalid line is replaced.
			continue
		}
		line, _ := parseLine(lineText)
		hasToken = hasToken || line != nil && line.grant.Client == clientName
		remaining = append(remaining, strings.TrimSuffix(lineText, "\n")+"\n"...)
	}
	if !hasToken {
		// The name is not quoted, because it might be a token.
		return ClientLimit{}, fmt.Errorf("%s has no token with that client name", path)
	}
	if update(&limit); limit != (ClientLimit{}) {
		remaining = fmt.Appendf(remaining, "%s%s rate=%d failure-rate=%d\n", limitPrefix, clientName, limit.Rate, limit.FailureRate)
	}
	return limit.ApplyDefaults(), vfs.WriteFileAtomically(vfs.OS, path, remaining)
}
