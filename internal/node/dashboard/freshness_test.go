package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/node/dashboard/browsertest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// faultyServer serves the dashboard unless a fault is set.
type faultyServer struct {
	url           string
	isHanging     atomic.Bool
	failureStatus atomic.Int32
	// isUpgraded makes the data come from another release until the page is loaded again.
	isUpgraded atomic.Bool
	stop       func()
}

func startFaultyServer(t *testing.T, sources Config) *faultyServer {
	s, mux := &faultyServer{}, http.NewServeMux()
	Register(mux, mux, sources)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if s.isHanging.Load() {
			select {
			case <-request.Context().Done():
			case <-t.Context().Done():
			}
		} else if status := s.failureStatus.Load(); status != 0 {
			w.WriteHeader(int(status))
		} else if request.URL.Path != "/" && s.isUpgraded.Load() {
			fmt.Fprint(w, `{"page_version": "other"}`)
		} else {
			if request.URL.Path == "/" {
				s.isUpgraded.Store(false)
			}
			mux.ServeHTTP(w, request)
		}
	}))
	t.Cleanup(server.Close)
	s.url, s.stop = server.URL, server.Close
	return s
}

func TestScheduledVersionThatTheNodeLacksIsAnnounced(t *testing.T) {
	node := newFakeNode(t)
	node.status.Supported = []protocol.Version{1}
	node.system.Schedule = rules.Schedule{Target: protocol.VersionDigest{Version: 2, Digest: protocol.Hash{1}}, Height: lastHeight + 20}
	page := browsertest.OpenPage(t, startFaultyServer(t, node.newConfig()).url)
	page.SetWidth(390)
	page.WaitForText("#mode", "stops after height 1,234,587")
	page.WaitForText("#notices", "lacks the scheduled rules of protocol version 2")
	page.WaitForText("#upgrade", "in about 20 s")
	page.CheckLayout("unsupported-schedule")

	node.updateStatus(func(status *nodeinfo.Status) { status.Supported = []protocol.Version{1, 2} })
	page.WaitForText("#mode", "voting")
	node.updateStatus(func(status *nodeinfo.Status) { status.IsCurrent = false })
	page.WaitForText("#upgrade", "time unknown")
}

func TestLivePowerIsUnknownUntilVotesAreSeen(t *testing.T) {
	node := newFakeNode(t)
	for index := range node.status.Peers {
		node.status.Peers[index].IsLive = false
	}
	page := browsertest.OpenPage(t, startFaultyServer(t, node.newConfig()).url)
	page.WaitForText("#figures", "unknown until votes are seen")
	page.WaitForText("#validator-legend", "144 votes not observed")
	node.updateStatus(func(status *nodeinfo.Status) { status.IsCurrent = false })
	page.WaitForText("#figures", "1 of 150 voting")
}

func TestOverviewIsMarkedStaleOrCleared(t *testing.T) {
	server := startFaultyServer(t, newFakeNode(t).newConfig())
	page := browsertest.OpenPage(t, server.url)
	setHidden := func(isHidden bool) {
		page.MustEval(`(value) => {
			Object.defineProperty(document, "hidden", { value, configurable: true });
			document.dispatchEvent(new Event("visibilitychange"));
		}`, isHidden)
	}
	page.WaitForText("#mode", "voting")
	setHidden(true)
	require.Equal(t, "Nerova: paused", page.MustEval(`() => document.title`).Str())
	setHidden(false)
	page.WaitForText("#mode", "voting")

	server.failureStatus.Store(http.StatusUnauthorized)
	page.WaitForText("#mode", "token required")
	server.failureStatus.Store(http.StatusBadGateway)
	page.WaitForText("#mode", "unreachable")
	require.NotContains(t, page.MustHTML(), "operator-")

	server.failureStatus.Store(0)
	page.WaitForText("#operators", longOperator)
	server.isHanging.Store(true)
	page.WaitForText("#connection", "The data below is from")
	require.Equal(t, 1, page.CountElements("#overview.stale"))
}

func TestLatestBlocksKeepTheirScrollPositionAndAnnounceAPause(t *testing.T) {
	node := newFakeNode(t)
	page := browsertest.OpenPage(t, startFaultyServer(t, node.newConfig()).url)
	page.SetWidth(390)
	page.WaitForText("#blocks", "1,234,567")
	page.MustEval(`() => { document.querySelector("#blocks .table").scrollLeft = 100 }`)
	node.updateStatus(func(status *nodeinfo.Status) { status.Header.Height++ })
	page.WaitForText("#blocks", "1,234,568")
	require.Equal(t, 100, page.MustEval(`() => document.querySelector("#blocks .table").scrollLeft`).Int())
	page.MustEval(`() => document.querySelector("#blocks a").focus({ focusVisible: true })`)
	page.WaitForText("#blocks", "paused while a link is selected")
}

func TestOpenTabReloadsAfterAnUpgradeAndExplainsAStoppedNode(t *testing.T) {
	_, server, page := openSearchPage(t)
	server.isUpgraded.Store(true)
	apitest.WaitUntil(t, func() bool { return !server.isUpgraded.Load() })
	page.WaitForText("#search-result", "succeeded")
	page.WaitForText("#mode", "voting")
	earlierReleaseRequest := `async () => (await (await fetch("dashboard/api/overview?after=0")).json()).message`
	require.Contains(t, page.MustEval(earlierReleaseRequest).Str(), "reload this page")

	server.stop()
	page.SubmitText("#query", "7")
	page.WaitForText("#search-result", "the connection to the node failed")
}

func TestNodeThatIsNotCurrentPresentsNoOldVotesOrReadiness(t *testing.T) {
	node := newFakeNode(t)
	node.status.IsCurrent = false
	page := browsertest.OpenPage(t, startFaultyServer(t, node.newConfig()).url)
	page.WaitForText("#mode", "no recent block")
	require.Contains(t, page.MustElement("#figures").MustText(), "unknown until votes are seen")
	require.Contains(t, page.MustElement("#validator-legend").MustText(), "142 votes not observed")
	require.Contains(t, page.MustElement("#upgrade").MustText(), "is not current. This is its state at height 1,234,567")
}
