package wire_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	goldenPath = "testdata/messages.txt"
	// lastUnnegotiatedKind is the highest kind of the releases that have no capabilities.
	lastUnnegotiatedKind = 38
	lastRelease4Kind     = 86
)

// release5Kinds are those that release 5 added.
var release5Kinds = []wire.Kind{87, 88, 89, 90, 96, 97, 112, 120}

func listKnownKinds() []wire.Kind {
	var kinds []wire.Kind
	for value := range math.MaxUint8 + 1 {
		if _, err := wire.Decode(wire.Kind(value), nil); !errors.Is(err, wire.ErrUnknownKind) {
			kinds = append(kinds, wire.Kind(value))
		}
	}
	return kinds
}

func formatGoldenEntry(message wire.Message) string {
	kind := message.Kind()
	return fmt.Sprintf("%T kind=%d lane=%d capability=%#x bytes=%x", message, kind, kind.Lane(), kind.Capability(), codec.Encode(message))
}

// Nothing rewrites the golden file, because the entries of a release never change.
func TestMessagesMatchGoldenFile(t *testing.T) {
	contents, err := os.ReadFile(goldenPath)
	require.NoError(t, err)
	entries := strings.Split(strings.TrimSpace(string(contents)), "\n")
	sampledKinds := map[wire.Kind]bool{}
	for _, message := range buildSamples(t) {
		sampledKinds[message.Kind()] = true
		// An entry begins with the name that its Go type had then, which is not part of the protocol.
		_, expected, _ := strings.Cut(formatGoldenEntry(message), " ")
		if index := slices.IndexFunc(entries, func(entry string) bool { return strings.HasSuffix(entry, " "+expected) }); index >= 0 {
			entries = slices.Delete(entries, index, index+1)
		} else {
			t.Errorf("the peer protocol changed; if no release has this kind, add this line to %s:\n%s", goldenPath, formatGoldenEntry(message))
		}
	}
	assert.Empty(t, entries, "no sample matches these entries of %s", goldenPath)
	assert.Equal(t, listKnownKinds(), slices.Sorted(maps.Keys(sampledKinds)), "every kind needs a sample in buildSamples")
}

func TestEarlierReleasesGetOnlyTheKindsThatTheyKnow(t *testing.T) {
	recipients := []protocol.PublicKey{{0}, {4}, {5}, {6}}
	for _, kind := range listKnownKinds() {
		expected := recipients[3:]
		switch {
		case kind <= lastUnnegotiatedKind:
			expected = recipients
		case kind <= lastRelease4Kind:
			expected = recipients[1:]
		case slices.Contains(release5Kinds, kind):
			expected = recipients[2:]
		}
		assert.Equal(t, expected, wire.SelectRecipients(kind, recipients, sessionsByRelease{}), "kind %d", kind)
	}
}

// sessionsByRelease takes the first byte of a key for the peer's release.
type sessionsByRelease struct{}

func (sessionsByRelease) GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool) {
	if peer[0] == 0 {
		return transport.PeerInfo{}, true // A faulty peer can offer no capability.
	}
	return transport.PeerInfo{Capabilities: wire.GetCapabilities(int(peer[0]))}, true
}
