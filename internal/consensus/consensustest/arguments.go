package consensustest

import (
	"cmp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// Arguments holds the `flag`, `key=value` and `key=(value,value)` words of a command.
// An absent argument has the zero value, and one that the command does not read fails the test.
type Arguments struct {
	t      *testing.T
	values map[string][]string
	isRead map[string]bool
}

// GetStrings returns the values of key.
func (a Arguments) GetStrings(key string) []string {
	a.isRead[key] = true
	return a.values[key]
}

// HasKey reports whether key is present.
func (a Arguments) HasKey(key string) bool {
	a.isRead[key] = true
	_, exists := a.values[key]
	return exists
}

// GetString returns the value of key.
func (a Arguments) GetString(key string) string { return strings.Join(a.GetStrings(key), ",") }

// GetInt returns the value of key.
func (a Arguments) GetInt(key string) int { return a.parseInt(cmp.Or(a.GetString(key), "0")) }

// GetInts returns the values of key.
func (a Arguments) GetInts(key string) (values []int) {
	for _, text := range a.GetStrings(key) {
		values = append(values, a.parseInt(text))
	}
	return values
}

// GetHeight returns the value of "height".
func (a Arguments) GetHeight() uint64 { return uint64(a.GetInt("height")) }

// GetDuration returns the value of key.
func (a Arguments) GetDuration(key string) time.Duration {
	duration, err := time.ParseDuration(cmp.Or(a.GetString(key), "0"))
	require.NoError(a.t, err)
	return duration
}

func (a Arguments) parseInt(text string) int {
	value, err := strconv.Atoi(text)
	require.NoError(a.t, err)
	return value
}

// GetVoteType returns the value of "type".
func (a Arguments) GetVoteType() protocol.VoteType {
	for voteType := protocol.VoteProposal; voteType <= protocol.VoteTimeout; voteType++ {
		if voteType.String() == a.GetString("type") {
			return voteType
		}
	}
	a.t.Fatalf("unknown vote type %q", a.GetString("type"))
	return 0
}
