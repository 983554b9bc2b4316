package dashboard

import (
	"fmt"
	"testing"

	"github.com/go-rod/rod/lib/input"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/dashboard/browsertest"
	"nerova.example/ledger/internal/nodeinfo"
)

func TestLowSparePowerRefusedPaymentsAndAFenceAreShown(t *testing.T) {
	node := newFakeNode(t)
	page := browsertest.OpenPage(t, startFaultyServer(t, node.newConfig()).url)
	page.SetWidth(390)
	page.WaitForText("#figures", "power 1,430, 1,001 required, 429 spare")
	require.Zero(t, page.CountElements("#notices .notice"))

	node.updateStatus(func(status *nodeinfo.Status) {
		status.Peers = status.Peers[:108]
		status.Storage = &nodeinfo.Storage{
			Retention: nodeinfo.RetentionBudget, AvailableSize: 2e9, DaysLeft: 0.5, PauseReason: "only the reserve is left",
			Archives: []nodeinfo.Archive{{Operator: markup, EarliestHeight: 1, Height: 9}}, ArchiveOperatorCount: 1, RequiredOperatorCount: 2,
		}
	})
	page.WaitForText("#mode", "refusing payments")
	page.WaitForText("#notices .critical", "only the reserve is left")
	page.WaitForText("#notices .critical", "1 of the 2 required operators run an archive")
	page.WaitForText("#storage", "2.000 GB available, for 0.5 days")
	page.WaitForText("#storage", markup+", heights 1 to 9")
	page.WaitForText("#figures", "29 spare")
	require.Zero(t, page.CountElements("#notices .warning"), "no operator has a live power above 20")

	node.updateStatus(func(status *nodeinfo.Status) {
		status.Mode, status.Reason = nodeinfo.ModeFenced, "it signs nothing until height 9"
	})
	page.WaitForText("#notices", "The spare power is 19. Each of these operators has more: operator-1,")
	page.WaitForText("#notices", "This node is not voting: it signs nothing until height 9")
	page.CheckLayout("low-spare-power")
}

func TestValidatorDetailsAndMissingLinksNeedNoPointer(t *testing.T) {
	node := newFakeNode(t)
	node.status.Peers[0].MissingLinks = []int{58}
	page := browsertest.OpenPage(t, startFaultyServer(t, node.newConfig()).url)
	page.SetWidth(390)
	page.WaitForText("#missing-links", "No link between validator 1 of operator-1 and validator 59 of "+longOperator)
	findButton := func(index int) string { return fmt.Sprintf("button[value=%q]", node.keys[index].PublicKey()) }
	page.MustElement(findButton(1)).MustType(input.Enter)
	page.WaitForText("#validator-details", node.keys[1].PublicKey().String())
	page.WaitForText("#validator-details", "validator 59 of "+longOperator)
	page.CheckLayout("validator-details")

	node.updateStatus(func(status *nodeinfo.Status) { status.Peers = status.Peers[1:] })
	page.WaitForText("#validator-details", "offline")
	require.Equal(t, node.keys[1].PublicKey().String(), page.MustEval(`() => document.activeElement.value`).Str())

	page.MustElement(findButton(2)).MustTap()
	page.WaitForText("#validator-details", "other rules digest")
}
