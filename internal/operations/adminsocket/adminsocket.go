// Package adminsocket locates admin.sock, on which a node serves HTTP to its own user.
package adminsocket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"nerova.example/ledger/internal/config"
)

const (
	socketName       = "admin.sock"
	descriptorPrefix = "/proc/self/fd/"
	// maxSocketPathLength excludes the terminating zero of sockaddr_un.
	maxSocketPathLength = len(syscall.RawSockaddrUnix{}.Path) - 1
)

// useSocket calls use with the socket in home and, if that fails, with the one in the data
// directory, where a node listens whose home is read-only.
func useSocket[T any](home string, use func(path string) (T, error)) (T, error) {
	result, err := useSocketPath(home, use)
	if err != nil {
		if fallback, fallbackErr := useSocketPath(config.DataDirectory(home), use); !errors.Is(fallbackErr, fs.ErrNotExist) {
			return fallback, fallbackErr
		}
	}
	return result, err
}

// useSocketPath calls use with a name of the socket in parent that fits a socket
// address. Linux can name a directory of any depth by an open descriptor.
func useSocketPath[T any](parent string, use func(path string) (T, error)) (result T, err error) {
	if path := filepath.Join(parent, socketName); len(path) <= maxSocketPathLength {
		return use(path)
	}
	directory, err := os.Open(parent)
	if err != nil {
		return result, err
	}
	defer directory.Close()
	return use(fmt.Sprintf("%s%d/%s", descriptorPrefix, directory.Fd(), socketName))
}

// Listen replaces the socket of an earlier node. The lock on the data
// directory guarantees that no running node owns it.
func Listen(home string) (net.Listener, error) {
	return useSocket(home, func(path string) (net.Listener, error) {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
		if err != nil {
			return nil, err
		}
		// A descriptor in path may name another directory by then.
		listener.SetUnlinkOnClose(!strings.HasPrefix(path, descriptorPrefix))
		if err := os.Chmod(path, 0o600); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
		return listener, nil
	})
}

// NewTransport returns a transport that sends every request to the node in home, on a new connection.
func NewTransport(home string) *http.Transport {
	return &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return useSocket(home, func(path string) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", path) })
	}}
}
