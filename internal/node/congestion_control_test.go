package node

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
)

func TestMissingBBRRefusesAFirstStartAndIsReportedAtAnyOther(t *testing.T) {
	refusal := errors.New("refused")
	for name, test := range map[string]struct {
		cause                                   error
		headHeight                              uint64
		isLocal, isAllowed, isRefused, isLogged bool
	}{
		"with BBR":      {},
		"first start":   {cause: refusal, isRefused: true},
		"restart":       {cause: refusal, headHeight: 1, isLogged: true},
		"allowed":       {cause: refusal, isAllowed: true, isLogged: true},
		"local network": {cause: refusal, isLocal: true},
	} {
		var log strings.Builder
		n := &network{settings: config.Peer{AllowsWithoutBBR: test.isAllowed}, logger: slog.New(slog.NewTextHandler(&log, nil))}
		err := n.requireCongestionControl(test.cause, test.headHeight, test.isLocal)
		require.Equal(t, test.isRefused, errors.Is(err, refusal), name)
		require.Equal(t, test.isLogged, strings.Contains(log.String(), "level=ERROR"), name)
		require.Equal(t, test.cause == nil, n.hasBBR, name)
	}
	require.Contains(t, congestionControlAdvice, "deploy/sysctl/60-nerova.conf")
	require.FileExists(t, "../../deploy/sysctl/60-nerova.conf")
}
