package e2e

import (
	"bufio"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// listEarlierClients returns the binaries of releases 4, 5.0 and 5.1.
func listEarlierClients() []string {
	return []string{getReleasePath(4), getReleasePath(5) + "-pinned", getReleasePath(5)}
}

func (p *payer) requireFailure(script string) string {
	p.t.Helper()
	output, err := p.newShell(script).CombinedOutput()
	require.Error(p.t, err, "%s", output)
	return string(output)
}

// activateRecords is activateVersion6, and waits until both validators serve that version.
func (p *payer) activateRecords() {
	p.activateVersion6()
	require.NoError(p.t, p.network.WaitUntilVoting(p.t.Context(), time.Now().Add(waitTimeout)))
	(&testNetwork{Network: p.network, t: p.t, client: p.ledger}).waitForBlocks(2)
}

// paymentPhase is the state of the network and the account when a command runs.
type paymentPhase int

const (
	beforeActivation paymentPhase = iota
	beforeMigration
	afterMigration
)

type clientRun struct {
	binary string
	phase  paymentPhase
}

// clientOrder is one payment ID that two clients pay in turn.
type clientOrder struct {
	first, second clientRun
	// killsFirst ends the first client once it has signed. correctsSecond gives the second another reference.
	killsFirst, correctsSecond bool
	id                         string
	recipient                  protocol.Address
}

// isProtected is false if the second client and the rules that it meets predate payment records, and cannot know of the first payment.
func (o clientOrder) isProtected() bool {
	release4, release50 := listEarlierClients()[0], listEarlierClients()[1]
	switch {
	case o.second.phase == afterMigration || (o.second.binary == "nerova" && o.second.phase == beforeMigration):
		return true
	case o.correctsSecond:
		return o.first.binary != release4 && o.second.binary != release4
	default:
		return o.second.binary != release4 || o.first.binary == release4 || (o.first.binary != release50 && !o.killsFirst)
	}
}

func listClientOrders() (orders []clientOrder) {
	var runs []clientRun
	for phase := beforeActivation; phase <= afterMigration; phase++ {
		for _, binary := range append(listEarlierClients(), "nerova") {
			runs = append(runs, clientRun{binary, phase})
		}
	}
	for _, first := range runs {
		for _, second := range runs {
			for _, order := range []clientOrder{{}, {killsFirst: true}, {correctsSecond: true}} {
				order.first, order.second, order.id = first, second, fmt.Sprint("order-", len(orders))
				if order.recipient = protocol.GenerateKey().PublicKey().Address(); first.phase <= second.phase && order.isProtected() {
					orders = append(orders, order)
				}
			}
		}
	}
	return orders
}

// runClient returns the exit code, which is negative after a kill.
func (p *payer) runClient(order clientOrder, binary, reference string, isKilled bool) (exitCode int, output string) {
	command := p.newShell(fmt.Sprintf("exec %s transfer --key treasury.key --asset EUR --amount 1 --payment-id %s --to %s --reference %s 2>&1",
		binary, order.id, order.recipient, reference))
	pipe, err := command.StdoutPipe()
	if !assert.NoError(p.t, err) || !assert.NoError(p.t, command.Start()) {
		return -1, ""
	}
	for lines := bufio.NewScanner(pipe); lines.Scan(); output += lines.Text() + "\n" {
		if isKilled && strings.HasPrefix(lines.Text(), "Submitting") {
			// The kills fall before the submission, before the receipt and before the cancel of release 4's key.
			time.Sleep(time.Duration(order.recipient[0]) * time.Millisecond)
			_ = command.Process.Kill() // It may have ended.
		}
	}
	_ = command.Wait() // The exit code has its result.
	return command.ProcessState.ExitCode(), output
}

func TestEveryOrderOfCommandsPaysAnIDOnce(t *testing.T) {
	t.Parallel()
	const exitCodeConsumed, exitCodeConflict = 6, 7
	p := startKeyedPayer(t)
	orders, network := listClientOrders(), testNetwork{Network: p.network, t: t, client: p.ledger}
	runAll := func(run func(order clientOrder)) {
		var group errgroup.Group
		group.SetLimit(12)
		for _, order := range orders {
			group.Go(func() error { run(order); return nil })
		}
		require.NoError(t, group.Wait())
		network.waitForBlocks(3)
	}
	runPhase := func(phase paymentPhase) {
		runAll(func(order clientOrder) {
			if order.first.phase != phase {
				return
			}
			exitCode, output := p.runClient(order, order.first.binary, "Rent", order.killsFirst)
			switch isLatest := order.first.binary == "nerova"; {
			case exitCode < 0:
			case isLatest && phase == beforeMigration:
				assert.Equal(t, exitCodeTransactionFailed, exitCode, output)
				assert.Contains(t, output, "nerova account migrate")
			case !isLatest && phase == afterMigration:
				assert.Equal(t, exitCodeTransactionFailed, exitCode, output)
				assert.Regexp(t, "transaction failed: .*19", output)
			default:
				assert.Zero(t, exitCode, output)
			}
		})
		runAll(func(order clientOrder) {
			if order.second.phase == phase {
				p.runClient(order, order.second.binary, map[bool]string{false: "Rent", true: "Corrected"}[order.correctsSecond], false)
			}
		})
	}
	runPhase(beforeActivation)
	p.activateRecords()
	runPhase(beforeMigration)
	// The ledger finds the other payments of release 4 by their contents.
	var listedIDs []string
	for _, order := range orders {
		release4 := getReleasePath(4)
		if order.correctsSecond && order.first.binary == release4 && order.first.phase != afterMigration {
			listedIDs = append(listedIDs, order.id)
		}
	}
	p.requireExitCode(0, "nerova account migrate --key treasury.key --release-4-ids "+writeLines(t, listedIDs...))
	runPhase(afterMigration)
	runAll(func(order clientOrder) {
		exitCode, output := p.runClient(order, "nerova", "Rent", false)
		if order.correctsSecond {
			assert.Contains(t, []int{0, exitCodeConsumed, exitCodeConflict}, exitCode, output)
		} else {
			assert.Zero(t, exitCode, output)
		}
	})
	for _, order := range orders {
		balance, err := p.ledger.GetBalance(t.Context(), order.recipient, 0)
		require.NoError(t, err)
		assert.Equal(t, "100", balance.Amount.String(), "%+v", order)
	}
	t.Logf("%d orders", len(orders))
}

func TestCorrectedPaymentOfRelease4IsNotPaidAfterActivation(t *testing.T) {
	t.Parallel()
	const exitCodeUsage, exitCodeRefused, exitCodeConsumed = 2, 3, 6
	p, recipient := startKeyedPayer(t), protocol.Address{1}
	// Validator 1 has no statement index, which is the default.
	transfer := " transfer --key treasury.key --node " + p.network.ListEndpoints()[1]
	contents := " --asset EUR --amount 1 --to " + recipient.String() + " --payment-id "
	p.requireExitCode(0, getReleasePath(4)+transfer+contents+"listed --reference Rnet; "+getReleasePath(4)+transfer+contents+"unlisted")
	p.requireExitCode(exitCodeRefused, "nerova account migrate --key treasury.key")
	require.Contains(t, p.requireExitCode(0, "nerova upgrade status"), "such as 'nerova credits'")
	p.activateRecords()

	treasury := loadgen.DeriveKey(0).PublicKey()
	single := "nerova" + transfer + contents + "listed --reference Rent"
	file := " --file " + writeLines(t, "payment_id,to,asset,amount,reference", "listed,"+recipient.String()+",EUR,1.00,Rent")
	offline := " --output unsigned --signer " + treasury.String()
	for _, migrate := range []string{"nerova account migrate --key treasury.key", "nerova transaction create migrate" + offline} {
		require.Regexp(t, "(?s)--release-4-ids FILE.*--no-release-4-ids.*Export them", p.requireExitCode(exitCodeUsage, migrate))
		p.requireExitCode(exitCodeUsage, migrate+" --no-release-4-ids=false")
		require.Contains(t, p.requireExitCode(exitCodeUsage, migrate+" --no-release-4-ids --release-4-ids "+writeLines(t, "listed")), "contradicts")
		require.Contains(t, p.requireFailure(migrate+" --release-4-ids "+writeLines(t, "payment_id")), "--no-release-4-ids")
	}
	require.NoFileExists(t, p.getPath("unsigned"))
	_, err := p.ledger.MigrateAccount(t.Context(), protocol.Address{}, nil, loadgen.DeriveKey(0))
	require.ErrorIs(t, err, client.ErrRelease4IDsRequired)
	planning := p.newClient(client.Config{PlanMigration: func(protocol.Address) ([]string, bool) { return nil, true }})
	_, err = planning.PayOnce(t.Context(), newIDPayment("listed", recipient, 100), loadgen.DeriveKey(0))
	require.ErrorIs(t, err, client.ErrRelease4IDsRequired)
	for _, script := range []string{single, "nerova" + transfer + file, "nerova approval create" + offline + file, "nerova transaction create transfer" + offline + contents + "listed"} {
		require.Contains(t, p.requireFailure(script), "nerova account migrate")
	}
	show := "nerova account show " + treasury.Address().String()
	require.Contains(t, p.requireExitCode(0, show), "nerova account migrate")
	ids := []string{"payment_id", "listed"}
	for index := range record.MaxListSize {
		ids = append(ids, fmt.Sprint("other-", index))
	}
	createMigration := "nerova transaction create migrate --output migrate.json --signer " + treasury.String() + " --release-4-ids "
	require.Contains(t, p.requireFailure(createMigration+writeLines(t, ids...)), "--partial")
	p.requireExitCode(0, createMigration+writeLines(t, "offline")+" --partial; nerova transaction sign migrate.json --key treasury.key; nerova transaction submit migrate.json")
	require.Contains(t, p.requireFailure(single), "nerova account migrate")
	p.requireExitCode(0, "nerova account migrate --key treasury.key --receipt migrate.receipts --release-4-ids "+writeLines(t, ids...)+"; nerova receipt verify migrate.receipts")
	for _, script := range []string{
		single, "nerova" + transfer + file, "nerova" + transfer + contents + "offline", "nerova" + transfer + contents + "other-255",
		"nerova cancel --key treasury.key --from " + treasury.Address().String() + contents + "unlisted",
	} {
		p.requireExitCode(exitCodeConsumed, script)
	}
	require.NotContains(t, p.requireExitCode(0, show), "migrate")
	// An account that has migrated needs no list.
	p.requireExitCode(0, "nerova account migrate --key treasury.key")
	require.Contains(t, p.requireExitCode(0, "nerova"+transfer+contents+"unlisted"), "paid by an earlier transaction")
	require.Equal(t, "200", p.getUnits(recipient, 0))
}

func TestMigrationNeedsNoListOnANetworkThatBeganAtVersion6(t *testing.T) {
	t.Parallel()
	startPayer(t, latestRelease).requireExitCode(0, "nerova account migrate --key treasury.key")
}

func TestPaymentsOfRelease4ThatNoMigrationListsAreNotPaidOrCanceled(t *testing.T) {
	t.Parallel()
	const exitCodeConsumed = 6
	p, recipient, release4 := startKeyedPayer(t), protocol.Address{1}, getReleasePath(4)
	payers := []protocol.PublicKey{loadgen.DeriveKey(0).PublicKey(), loadgen.DeriveKey(1).PublicKey()}
	require.NoError(t, keyfile.Create(p.getPath("other.key"), loadgen.DeriveKey(1)))
	keyNames := []string{"treasury", "other"}
	if payers[0].Address().String() < payers[1].Address().String() {
		slices.Reverse(payers)
		slices.Reverse(keyNames)
	}
	formatLeg := func(index int) string { return fmt.Sprintf("%s,%s,EUR,1.00", payers[index].Address(), recipient) }
	createSettlement := fmt.Sprintf(" transaction create settlement --payment-id trade --signer %s --signer %s --file %s --output ",
		payers[0], payers[1], writeLines(t, "from,to,asset,amount", formatLeg(0), formatLeg(1)))
	row := recipient.String() + ",EUR,1.00"
	p.requireExitCode(0, fmt.Sprintf("%s%sold.json; for key in treasury other; do %[1]s transaction sign --key $key.key old.json; done; %[1]s transaction submit old.json; "+
		"%[1]s transfer --key treasury.key --file %[3]s", release4, createSettlement, writeLines(t, "to,asset,amount", row)))
	createNumbered := func(binary, path string, firstIndex int) string {
		return fmt.Sprintf("%s transaction create settlement --idempotency-key 0123456789abcdef0123456789abcdef:1 --signer %s --signer %s --file %s --output %s",
			binary, payers[0], payers[1], writeLines(t, "from,to,asset,amount", formatLeg(firstIndex), formatLeg(1-firstIndex)), path)
	}
	p.requireExitCode(0, createNumbered(getReleasePath(5), "keyed.json", 0)+
		"; for key in treasury other; do nerova transaction sign --key $key.key keyed.json; done; nerova transaction submit keyed.json")
	p.activateRecords()
	p.requireExitCode(0, createNumbered("nerova", "reordered.json", 1))
	p.requireExitCode(exitCodeConsumed, "nerova cancel --transaction reordered.json --key "+keyNames[1]+".key")
	p.requireExitCode(0, "for key in treasury other; do nerova account migrate --key $key.key --no-release-4-ids; done; nerova"+createSettlement+"new.json")
	p.requireExitCode(exitCodeConsumed, "nerova cancel --transaction new.json --key "+keyNames[1]+".key")
	p.requireExitCode(exitCodeConsumed, "nerova transaction create cancel --transaction new.json --output cancel.json --signer "+payers[1].String())
	withIDs := "nerova transfer --key treasury.key --file " + writeLines(t, "payment_id,to,asset,amount", "inv-4,"+row)
	require.Contains(t, p.requireExitCode(1, withIDs), "--repeat-release-4-rows")
	require.Equal(t, "500", p.getUnits(recipient, 0))
	p.requireExitCode(0, withIDs+" --repeat-release-4-rows")
	require.Equal(t, "600", p.getUnits(recipient, 0))

	// The keys are unreadable, as those of the other payer are with a limited token. The ID is closed all the same.
	p.requireExitCode(0, "nerova"+strings.Replace(createSettlement, "--payment-id trade", "--payment-id stopped", 1)+
		"stopped.json; for key in treasury other; do nerova transaction sign --key $key.key stopped.json; done")
	p.requireExitCode(exitCodeNoAnswer, "nerova cancel --transaction stopped.json --key "+keyNames[1]+".key --node "+
		p.startNodeWithout(nerovav1connect.LedgerServiceGetKeyStatusesProcedure))
	require.Contains(t, p.requireExitCode(exitCodeTransactionFailed, "nerova transaction submit stopped.json"), "key_canceled")
}

func TestFileThatWasBegunBeforeActivationFinishesOnce(t *testing.T) {
	t.Parallel()
	const rowCount = 3000
	for _, binary := range []string{"nerova-5-pinned", "nerova-5", "nerova-6"} {
		t.Run(binary, func(t *testing.T) {
			t.Parallel()
			const pay = payFileCommand + "payments.csv"
			p, recipient := startKeyedPayer(t), protocol.Address{1}
			payEarlier := filepath.Join(releaseDirectory, binary) + strings.TrimPrefix(pay, "nerova")
			p.writeInvoices("payments.csv", recipient, rowCount)
			p.killAtRecord(payEarlier, 1)
			p.activateRecords()
			p.writeInvoices("payments.csv", recipient, rowCount+1)
			require.Contains(t, p.requireFailure(pay), "nerova account migrate")
			p.requireExitCode(0, "nerova account migrate --key treasury.key --no-release-4-ids")
			records, err := filepath.Glob(p.getPath("payments.csv.batch/*.record"))
			require.NoError(t, err)
			p.killAtRecord(pay, len(records))
			p.requireExitCode(0, pay)
			require.Equal(t, rowCount+1, p.countResults("payments", "paid"))
			p.requireFailure("cp payments.csv copy.csv; " + strings.Replace(payEarlier, "payments.csv", "copy.csv", 1))
			require.Equal(t, fmt.Sprint(rowCount+1), p.getUnits(recipient, 0))
		})
	}
}

func TestRunningFileContinuesAcrossActivation(t *testing.T) {
	t.Parallel()
	const rowCount = 10_000
	for _, migrates := range []bool{false, true} {
		t.Run(fmt.Sprint("with migration: ", migrates), func(t *testing.T) {
			t.Parallel()
			p, recipient := startKeyedPayer(t), protocol.Address{1}
			p.writeInvoices("payments.csv", recipient, rowCount)
			command := p.newShell("exec " + payFileCommand + "payments.csv")
			var output strings.Builder
			command.Stdout, command.Stderr = &output, &output
			require.NoError(t, command.Start())
			p.waitForRecord(0)
			require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
			if p.activateRecords(); migrates {
				p.requireExitCode(0, "nerova account migrate --key treasury.key --no-release-4-ids")
			}
			require.NoError(t, command.Process.Signal(syscall.SIGCONT))
			require.NoError(t, command.Wait(), &output)
			require.Equal(t, rowCount, p.countResults("payments", "paid"))
			require.Equal(t, fmt.Sprint(rowCount), p.getUnits(recipient, 0))
		})
	}
}

func TestSignedFilesFinishBeforeTheMigrationOrAreSignedAgain(t *testing.T) {
	t.Parallel()
	const exitCodePaidEarlier = 6
	p, recipient := startKeyedPayer(t), protocol.Address{1}
	signDraft := func(binary, id string) {
		p.requireExitCode(0, fmt.Sprintf("%s transaction create transfer --signer %s --asset EUR --amount 1 --to %s --payment-id %s --output %[4]s.json; "+
			"%[1]s transaction sign --key treasury.key %[4]s.json", binary, loadgen.DeriveKey(0).PublicKey(), recipient, id))
	}
	signApproval := func(binary, id string) {
		p.requireExitCode(0, fmt.Sprintf(`printf 'payment_id,to,asset,amount\n%s,%s,EUR,1.00\n' > %[1]s.csv; rm -f %[1]s.approval
			%[3]s approval create --file %[1]s.csv --signer %[4]s --output %[1]s.approval --expires 10m; %[3]s approval sign --key treasury.key %[1]s.approval`,
			id, recipient, binary, loadgen.DeriveKey(0).PublicKey()))
	}
	formatPayment := func(id string) string {
		return fmt.Sprintf("nerova transfer --file %s.csv --approval %[1]s.approval", id)
	}
	binaries := []string{getReleasePath(5), "nerova"}
	for index, binary := range binaries {
		for _, name := range []string{"early", "late", "stopped"} {
			signDraft(binary, fmt.Sprint("draft-", name, index))
			signApproval(binary, fmt.Sprint("row-", name, index))
		}
	}
	p.activateRecords()
	for index := range binaries {
		p.requireExitCode(0, fmt.Sprintf("nerova transaction submit draft-early%d.json; %s", index, formatPayment(fmt.Sprint("row-early", index))))
	}
	p.requireExitCode(0, "nerova account migrate --key treasury.key --no-release-4-ids")
	for index := range binaries {
		draft, row := fmt.Sprint("draft-late", index), fmt.Sprint("row-late", index)
		require.Contains(t, p.requireExitCode(exitCodeTransactionFailed, "cp "+draft+".json old.json; nerova transaction submit "+draft+".json"), "create and sign")
		require.Contains(t, p.requireExitCode(1, formatPayment(row)), "create and sign it again")
		p.requireExitCode(0, fmt.Sprintf("rm %s.json draft-early%d.json", draft, index))
		signDraft("nerova", draft)
		signDraft("nerova", fmt.Sprint("draft-early", index))
		signApproval("nerova", row)
		p.requireExitCode(0, "nerova transaction submit "+draft+".json; "+formatPayment(row)+"; "+formatPayment(fmt.Sprint("row-early", index)))
		p.requireExitCode(exitCodePaidEarlier, fmt.Sprintf("nerova transaction submit draft-early%d.json", index))
		p.requireFailure("nerova transaction submit old.json")
		p.requireExitCode(0, fmt.Sprintf("nerova cancel --key treasury.key --transaction draft-stopped%d.json", index))
		require.Contains(t, p.requireFailure(fmt.Sprintf("nerova transfer --key treasury.key --asset EUR --amount 1 --to %s --payment-id draft-stopped%d", recipient, index)), "key_canceled")
	}
	require.Equal(t, "800", p.getUnits(recipient, 0))
}

func TestReadersOfRelease5StopAtAPaymentRecord(t *testing.T) {
	t.Parallel()
	p, watched := startKeyedPayer(t), protocol.Address{1}
	const transfer = "nerova transfer --key treasury.key --asset EUR --amount 1 --to "
	p.requireExitCode(0, transfer+watched.String()+" --reference before")
	p.activateRecords()
	p.requireExitCode(0, "nerova account migrate --key treasury.key --no-release-4-ids; "+transfer+protocol.Address{2}.String()+" --payment-id unrelated; "+transfer+watched.String()+" --reference after")
	p.getUnits(watched, 0)
	credits := fmt.Sprintf(" credits %s --to-height %d", watched, p.ledger.GetVerifiedHeight())
	for _, binary := range listEarlierClients()[1:] {
		output := p.requireFailure(binary + credits)
		require.Regexp(t, `(?s)"before".*protocol version 6`, output)
		require.NotContains(t, output, `"after"`)
	}
	require.Regexp(t, `(?s)"before".*"after"`, p.requireExitCode(0, "nerova"+credits))
}
