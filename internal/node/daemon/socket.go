package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"syscall"

	"nerova.example/ledger/internal/operations/adminsocket"
)

// ErrNotRunning means that no node listens on the administrative socket.
var ErrNotRunning = errors.New("no node is running")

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
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path+"?"+arguments.Encode(), input)
	if err != nil {
		return nil, err
	}
	response, err := adminsocket.NewTransport(home).RoundTrip(request)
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
		return nil, fmt.Errorf("the node in %s does not serve %s now; it may be loading a snapshot, or run an earlier release that lacks this request. "+
			"A release before 4 needs the commands of release 5.1 until it is upgraded", home, path)
	}
	body, err := io.ReadAll(response.Body)
	return nil, errors.Join(errors.New(strings.TrimSpace(string(body))), err)
}
