package payment

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/settlement"
)

// The TypeScript client is tested against the same file.
func TestIDVectors(t *testing.T) {
	contents, err := os.ReadFile("testdata/ids.json")
	require.NoError(t, err)
	var vectors []struct{ Text, Key, Error string }
	require.NoError(t, json.Unmarshal(contents, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		id, err := ParseID(vector.Text)
		if vector.Error != "" {
			require.ErrorContains(t, err, vector.Error, vector.Text)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, vector.Key, id.Key().String(), vector.Text)
	}
}

// The TypeScript client is tested against the same value.
func TestRelease4KeyIsStable(t *testing.T) {
	transfer := protocol.Transfer{To: protocol.Address{1}, Asset: 7, Amount: protocol.NewAmount(1250)}
	require.Equal(t, "44841014eb1b7d10f0be8a658f06fde3:0", DeriveRelease4Key("rent", transfer, "May").String())
}

func TestOrderOfLegsChangesNeitherAccountNorContents(t *testing.T) {
	newLeg := func(from byte, amount uint64) settlement.Leg {
		return settlement.Leg{From: protocol.Address{from}, To: protocol.Address{9}, Amount: protocol.NewAmount(amount)}
	}
	decodeLegs := func(legs ...settlement.Leg) Payment {
		decoded, err := DecodeOperation(OrderLegs(settlement.Settlement{Legs: legs}), protocol.Address{})
		require.NoError(t, err)
		return decoded
	}
	a, b, c := newLeg(1, 5), newLeg(2, 5), newLeg(3, 5)
	expected := decodeLegs(a, b, c)
	for _, reordered := range []Payment{decodeLegs(c, b, a), decodeLegs(b, a, c)} {
		require.Equal(t, a.From, reordered.Account)
		require.True(t, reordered.HasSameContents(expected))
	}
	for _, changed := range []Payment{decodeLegs(a, b), decodeLegs(a, b, b), decodeLegs(a, b, c, c), decodeLegs(a, b, newLeg(3, 6))} {
		require.False(t, changed.HasSameContents(expected))
	}
}

func TestCancelOfEitherKeyHidesNoPayment(t *testing.T) {
	idStatuses := []keyed.Status{keyed.StatusOpen, keyed.StatusCanceled, keyed.StatusConsumed}
	for release4Status, expected := range map[keyed.Status][]bool{
		keyed.StatusOpen:     {false, false, false},
		keyed.StatusCanceled: {true, false, false},
		keyed.StatusConsumed: {true, true, true},
	} {
		for index, idStatus := range idStatuses {
			require.Equal(t, expected[index], PrefersRelease4Key(release4Status, idStatus), "release4Status %v, idStatus %v", release4Status, idStatus)
		}
	}
}

func TestRefusedIDIsNotAdvisedToBeRenamedIfRelease4PaidIt(t *testing.T) {
	for _, text := range []string{"007", "2027-01"} {
		_, err := ParseID(text)
		require.ErrorContains(t, err, "unless release 4 has paid it, add a prefix")
	}
}
