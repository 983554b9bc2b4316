package transport

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialTriesEveryAddressOfAName(t *testing.T) {
	t.Parallel()
	for name, serveBadAddress := range map[string]func(*testing.T, net.Listener){
		"refused": func(t *testing.T, listener net.Listener) { require.NoError(t, listener.Close()) },
		"silent":  func(*testing.T, net.Listener) {},
		"another node": func(t *testing.T, listener net.Listener) {
			startNode(t, func(config *Config) { config.Listener = listener }).SetPeers(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener := startNode(t)
			_, port, err := net.SplitHostPort(listener.asPeer().Address)
			require.NoError(t, err)
			badListener, err := net.Listen("tcp", "127.0.0.2:"+port)
			require.NoError(t, err)
			t.Cleanup(func() { _ = badListener.Close() })
			serveBadAddress(t, badListener)
			dialer := startNode(t, func(config *Config) {
				config.lookUpHost = func(context.Context, string) ([]string, error) { return []string{"127.0.0.2", "127.0.0.1"}, nil }
			})

			connectNodes(dialer, listener, "peer.test:"+port)

			requireTraffic(t, dialer, listener)
		})
	}
}

func TestRotationIgnoresTheResolverOrderAndResumesAtTheWorkingAddress(t *testing.T) {
	var rotation addressRotation
	require.Equal(t, "a", rotation.takeNextAddress([]string{"a", "b", "c"}))
	require.Equal(t, "b", rotation.takeNextAddress([]string{"c", "a", "b"}))
	rotation.preferAddress("b")
	require.Equal(t, "b", rotation.takeNextAddress([]string{"a", "b", "c"}))
	require.Equal(t, "d", rotation.takeNextAddress([]string{"d"}))
}
