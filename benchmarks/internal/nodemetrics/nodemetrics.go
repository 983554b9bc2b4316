// Package nodemetrics reads the metrics of a node on this machine.
package nodemetrics

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"nerova.example/ledger/internal/operations/adminsocket"
)

// ReadValue returns the metric with name, which has no labels, of the node that runs in home.
func ReadValue(ctx context.Context, home, name string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/metrics", http.NoBody)
	if err != nil {
		return 0, err
	}
	response, err := adminsocket.NewTransport(home).RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	match := regexp.MustCompile(`\n` + name + ` (\S+)`).FindSubmatch(metrics)
	if match == nil {
		return 0, cmp.Or(err, fmt.Errorf("the metrics lack %s", name))
	}
	return strconv.ParseFloat(string(match[1]), 64)
}
