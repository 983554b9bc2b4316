package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
)

const (
	socketName       = "admin.sock"
	descriptorPrefix = "/proc/self/fd/"
	// maxSocketPathLength excludes the terminating zero of sockaddr_un.
	maxSocketPathLength = len(syscall.RawSockaddrUnix{}.Path) - 1
)

// ErrNotRunning means that no node listens on the administrative socket.
var ErrNotRunning = errors.New("no node is running")

var errNotServed = errors.New("it may be loading a snapshot")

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

// listenOnSocket replaces the socket of an earlier node. The lock on the data
// directory guarantees that no running node owns it.
func listenOnSocket(home string) (net.Listener, error) {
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

// CallAdministration posts a request to the node that runs in home, and returns the body of its response.
func CallAdministration(ctx context.Context, home, path string, arguments url.Values) ([]byte, error) {
	response, err := postAdministration(ctx, home, path, arguments, http.NoBody)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// postAdministration returns only a successful response, whose body the caller closes.
func postAdministration(ctx context.Context, home, path string, arguments url.Values, input io.Reader) (*http.Response, error) {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return useSocket(home, func(path string) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", path) })
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path+"?"+arguments.Encode(), input)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf("%w in %s", ErrNotRunning, home)
	} else if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("the node in %s does not serve %s now; %w", home, path, errNotServed)
	}
	body, err := io.ReadAll(response.Body)
	return nil, errors.Join(errors.New(strings.TrimSpace(string(body))), err)
}

// IsRunningBeforeRelease4 reports whether a node of release 1 to 3 answers in home.
func IsRunningBeforeRelease4(ctx context.Context, home string) bool {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := CallAdministration(ctx, home, storageWarningsPath, nil)
	// No release serves that path while it loads a snapshot.
	request, _ := datadir.LoadSnapshotRequest(home)
	return errors.Is(err, errNotServed) && request == nil
}
