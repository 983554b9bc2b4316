package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestTokenForOtherAccountsDoesNotHideAnExpiry(t *testing.T) {
	firstExpiry := time.Now().Add(time.Hour)
	a := authenticator{credentials: map[protocol.Hash]*credential{}}
	for index := range byte(2) {
		accounts, err := credentials.ParseAccountLimit([]string{protocol.Address{index + 1}.String()})
		require.NoError(t, err)
		grant := credentials.Grant{Client: "bank", Expiry: firstExpiry.AddDate(int(index), 0, 0), Accounts: accounts}
		a.credentials[protocol.Hash{index}] = &credential{Grant: grant}
	}
	knownissue.ExpectFailure(t, "the first expiry is not reported", func(t require.TestingT) {
		require.WithinDuration(t, firstExpiry, a.listExpiries()["bank"], 0, "the first expiry is not reported")
	})
}
