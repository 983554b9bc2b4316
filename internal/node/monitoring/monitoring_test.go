package monitoring

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"nerova.example/ledger/internal/ledger/election"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

type fakeSource struct {
	status     nodeinfo.Status
	system     *rules.System
	delay      time.Duration
	queryCount atomic.Int64
}

func (s *fakeSource) GetSystem() *rules.System { return s.system }

func (s *fakeSource) GetStatus() nodeinfo.Status {
	s.queryCount.Add(1)
	time.Sleep(s.delay)
	return s.status
}

// newFakeSource returns the first of four validators with powers 1, 2, 4 and 8.
func newFakeSource(t *testing.T) *fakeSource {
	members := make([]protocol.Validator, 4)
	for index := range members {
		members[index] = protocol.Validator{PublicKey: protocol.GenerateKey().PublicKey(), Power: 1 << index, Operator: "operator"}
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	newSignal := func(digest byte) *protocol.Signal {
		return &protocol.Signal{Versions: []protocol.VersionDigest{{Version: 2, Digest: protocol.Hash{digest}}}}
	}
	return &fakeSource{
		system: &rules.System{
			Version: 1, Validators: validators, NextValidators: validators, Parameters: protocol.NewDefaultParameters("test"),
			Signals: map[protocol.PublicKey]*protocol.Signal{members[1].PublicKey: newSignal(1), members[3].PublicKey: newSignal(2)},
		},
		status: nodeinfo.Status{PublicKey: members[0].PublicKey, Release: 1, Mode: nodeinfo.ModeVoting, IsCurrent: true, Peers: []nodeinfo.Peer{
			{PublicKey: members[1].PublicKey, IsConnected: true, IsLive: true, Release: 2},
			{PublicKey: members[2].PublicKey, IsConnected: true, Release: 200},
			{PublicKey: members[3].PublicKey, IsLive: true, Release: 2},
		}},
	}
}

func newMux(source Source) *http.ServeMux {
	mux, sampler := http.NewServeMux(), NewSampler(source)
	RegisterProbes(mux, sampler)
	mux.Handle("/metrics", NewMetricsHandler(sampler))
	return mux
}

func sendRequest(mux *http.ServeMux, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, http.NoBody))
	return response
}

func TestMetricsSumPowerByLivenessReleaseAndSignal(t *testing.T) {
	source := newFakeSource(t)
	actual := sendRequest(newMux(source), "/metrics").Body.String()
	for _, expected := range []string{
		"nerova_voting_power 15", "nerova_live_power 3", "nerova_connected_peers 2",
		`nerova_release_power{release="0"} 4`, `nerova_release_power{release="1"} 1`, `nerova_release_power{release="2"} 10`,
		"nerova_upgrade_ready_power 8", "nerova_upgrade_mismatched_power 2", "nerova_upgrade_required_power 13",
	} {
		require.Contains(t, actual, "\n"+expected+"\n")
	}
	source.status.Mode = nodeinfo.ModeFollowing
	require.NotContains(t, sendRequest(newMux(source), "/metrics").Body.String(), "nerova_live_power")
}

func TestMetricsCountEachMissingLinkOnce(t *testing.T) {
	source := newFakeSource(t)
	peers := source.status.Peers
	peers[0].MissingLinks, peers[1].MissingLinks, peers[2].Relays = []int{1}, []int{0, 2}, []protocol.PublicKey{peers[0].PublicKey}
	actual := sendRequest(newMux(source), "/metrics").Body.String()
	require.Contains(t, actual, "\nnerova_missing_links 3\n")
	require.Contains(t, actual, "\nnerova_relayed_peers 1\n")
}

func TestOnlyACurrentNodeThatIsNotDrainingIsReady(t *testing.T) {
	for _, test := range []struct {
		mode           nodeinfo.Mode
		isCurrent      bool
		expectedStatus int
	}{
		{nodeinfo.ModeVoting, true, http.StatusOK},
		{nodeinfo.ModeFollowing, true, http.StatusOK},
		{nodeinfo.ModeVoting, false, http.StatusServiceUnavailable},
		{nodeinfo.ModeDraining, true, http.StatusServiceUnavailable},
		{nodeinfo.ModeDiverged, false, http.StatusServiceUnavailable},
	} {
		source := newFakeSource(t)
		source.status.Mode, source.status.IsCurrent = test.mode, test.isCurrent
		require.Equal(t, test.expectedStatus, sendRequest(newMux(source), "/readyz").Code, test)
		require.Equal(t, http.StatusOK, sendRequest(newMux(source), "/healthz").Code, test)
	}
}

func TestReadersShareQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newFakeSource(t)
		mux := newMux(source)
		for range 900 {
			require.Equal(t, http.StatusOK, sendRequest(mux, "/healthz").Code)
			time.Sleep(time.Millisecond)
		}
		require.EqualValues(t, 4, source.queryCount.Load())
	})
}

func TestBlockedEventLoopIsReportedAndGetsOneQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newFakeSource(t)
		source.delay = time.Minute
		mux := newMux(source)
		var probes sync.WaitGroup
		for range 100 {
			probes.Go(func() { sendRequest(mux, "/readyz") })
		}
		probes.Wait()
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(mux, "/healthz").Code)
		require.Contains(t, sendRequest(mux, "/metrics").Body.String(), "\nnerova_healthy 0\n")
		require.EqualValues(t, 1, source.queryCount.Load())
		time.Sleep(source.delay)
	})
}

func TestMetricsShowSuspendedProposers(t *testing.T) {
	source := newFakeSource(t)
	source.system.Proposers = &election.Record{Suspensions: []election.Suspension{{Proposer: source.status.PublicKey, EndHeight: 1 << 20}}}
	actual := sendRequest(newMux(source), "/metrics").Body.String()
	require.Contains(t, actual, "\nnerova_suspended_proposers 1\n")
	require.Contains(t, actual, "\nnerova_is_suspended 1\n")
}
