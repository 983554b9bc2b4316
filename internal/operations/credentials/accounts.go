package credentials

import (
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"

	"nerova.example/ledger/protocol"
)

// maxAccountCount bounds a line of the tokens file, which a node parses every second.
const maxAccountCount = 1000

// AccountLimit is the set of accounts to which a token is limited. The zero value is no limit.
type AccountLimit struct {
	// sortedAddresses is a concatenation, so that a Grant is comparable.
	sortedAddresses string
}

// ParseAccountLimit reads a non-empty list of addresses.
func ParseAccountLimit(texts []string) (AccountLimit, error) {
	if len(texts) == 0 || len(texts) > maxAccountCount {
		return AccountLimit{}, fmt.Errorf("there are %d accounts, expected 1 to %d", len(texts), maxAccountCount)
	}
	addresses := make([]string, len(texts))
	for index, text := range texts {
		address, err := protocol.ParseAddress(strings.TrimSpace(text))
		if err != nil {
			return AccountLimit{}, err
		}
		addresses[index] = string(address[:])
	}
	slices.Sort(addresses)
	return AccountLimit{strings.Join(slices.Compact(addresses), "")}, nil
}

// IsZero reports whether there is no limit.
func (l AccountLimit) IsZero() bool { return l.sortedAddresses == "" }

// Permits reports whether the token may use address.
func (l AccountLimit) Permits(address protocol.Address) bool {
	_, isFound := sort.Find(len(l.sortedAddresses)/len(address), func(index int) int {
		return strings.Compare(string(address[:]), l.sortedAddresses[index*len(address):][:len(address)])
	})
	return isFound || l.IsZero()
}

// ListAddresses returns the accounts in increasing order.
func (l AccountLimit) ListAddresses() (addresses []protocol.Address) {
	for encoded := range slices.Chunk([]byte(l.sortedAddresses), protocol.HashSize) {
		addresses = append(addresses, protocol.Address(encoded))
	}
	return addresses
}

func (l AccountLimit) String() string {
	var texts []string
	for _, address := range l.ListAddresses() {
		texts = append(texts, address.String())
	}
	return strings.Join(texts, ",")
}

// MarshalJSON implements json.Marshaler.
func (l AccountLimit) MarshalJSON() ([]byte, error) { return json.Marshal(l.ListAddresses()) }
