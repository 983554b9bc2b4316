package e2e

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestSettlementFilesOfSeveralBuildsPayOnce(t *testing.T) {
	t.Parallel()
	const exitCodeError, exitCodeKeyConsumed = 1, 6
	shared, oldBinary := startKeyedPayer(t), getReleasePath(4)
	shared.requireExitCode(0, "nerova key create other.key")
	other, err := keyfile.Load(shared.getPath("other.key"))
	require.NoError(t, err)
	shared.requireExitCode(0, "nerova transfer --key treasury.key --asset EUR --amount 100 --to "+other.PublicKey().Address().String())
	treasury := loadgen.DeriveKey(0).PublicKey()
	// The first payer owns release 4's key, and the second, with the lowest address, owns the payment ID.
	payers, keyFiles := []protocol.Address{treasury.Address(), other.PublicKey().Address()}, []string{"treasury.key", "other.key"}
	if bytes.Compare(payers[0][:], payers[1][:]) < 0 {
		slices.Reverse(payers)
		slices.Reverse(keyFiles)
	}
	var recipient protocol.Address
	var fileCount int
	createFile := func(p *payer, binary, flags string, firstPayerIndex int) string {
		fileCount++
		path, suffix := fmt.Sprintf(" %d.json", fileCount), ","+recipient.String()+",EUR,1.00"
		legs := writeLines(p.t, "from,to,asset,amount", payers[firstPayerIndex].String()+suffix, payers[1-firstPayerIndex].String()+suffix)
		p.requireExitCode(0, fmt.Sprintf("%s transaction create settlement --file %s --signer %s --signer %s %s --output %s", binary, legs, treasury, other.PublicKey(), flags, path))
		return path
	}
	signFile := func(p *payer, binary, arguments string) string {
		for _, keyFile := range keyFiles {
			p.requireExitCode(0, binary+" transaction sign --key "+keyFile+arguments)
		}
		return arguments
	}
	// runCase passes a signed file of release 4 and an unsigned new file for one ID and a new recipient.
	runCase := func(name string, run func(p *payer, oldFile, newFile string)) {
		recipient[0]++
		t.Run(name, func(t *testing.T) {
			p, flags := *shared, "--payment-id "+name
			p.t = t
			run(&p, signFile(&p, oldBinary, createFile(&p, oldBinary, flags, 0)), createFile(&p, "nerova", flags, 0))
		})
	}
	const submit = " transaction submit"
	cancel := "nerova cancel --asset EUR --key " + keyFiles[1] + " --transaction"
	runCase("canceled", func(p *payer, oldFile, newFile string) {
		p.requireExitCode(0, cancel+signFile(p, "nerova", newFile))
		require.Contains(p.t, p.requireExitCode(exitCodeTransactionFailed, oldBinary+submit+oldFile), "key_canceled")
	})
	runCase("canceled_before_validity", func(p *payer, _, _ string) {
		laterFile := signFile(p, "nerova", createFile(p, "nerova", "--payment-id later --expires 2h", 0))
		require.Contains(p.t, p.requireExitCode(0, cancel+laterFile), "release 4 may pay this ID")
	})
	runCase("canceled_offline", func(p *payer, oldFile, newFile string) {
		owner, err := keyfile.Load(p.getPath(keyFiles[1]))
		require.NoError(p.t, err)
		p.requireExitCode(0, "nerova transaction create cancel --asset EUR --output cancel.json --signer "+owner.PublicKey().String()+" --transaction"+signFile(p, "nerova", newFile))
		p.requireExitCode(0, "nerova transaction sign cancel.json --key "+keyFiles[1]+"; nerova transaction submit cancel.json")
		require.Contains(p.t, p.requireExitCode(exitCodeTransactionFailed, oldBinary+submit+oldFile), "key_canceled")
	})
	runCase("paid_by_release_4", func(p *payer, oldFile, newFile string) {
		p.requireExitCode(0, oldBinary+submit+oldFile)
		p.requireExitCode(exitCodeKeyConsumed, "nerova"+submit+signFile(p, "nerova", newFile))
		p.requireExitCode(exitCodeKeyConsumed, cancel+newFile)
		require.Equal(p.t, "200", p.getUnits(recipient, 0))
	})
	runCase("canceled_by_release_4", func(p *payer, oldFile, newFile string) {
		oldKey := regexp.MustCompile("[0-9a-f]{32}:0").FindString(p.requireExitCode(0, oldBinary+" transaction inspect"+oldFile))
		p.requireExitCode(0, oldBinary+" cancel --asset EUR --key "+keyFiles[0]+" --idempotency-key "+oldKey)
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova"+submit+signFile(p, "nerova", newFile)), "is canceled")
	})
	runCase("resubmitted", func(p *payer, _, newFile string) {
		p.requireExitCode(0, "nerova"+submit+signFile(p, "nerova", newFile))
		p.requireExitCode(0, "nerova"+submit+newFile)
	})
	runCase("plain_key", func(p *payer, _, _ string) {
		flag := " --idempotency-key " + protocol.IdempotencyKey{Series: client.GenerateSeries()}.String()
		first, second := createFile(p, oldBinary, flag, 0)+flag, createFile(p, oldBinary, flag, 1)+flag
		p.requireExitCode(0, "nerova"+submit+signFile(p, "nerova", first))
		p.requireExitCode(exitCodeKeyConsumed, "nerova"+submit+signFile(p, "nerova", second))
	})
	runCase("created_by_the_pinned_build", func(p *payer, oldFile, _ string) {
		const flag = " --payment-id created_by_the_pinned_build"
		p.requireExitCode(0, "nerova"+submit+signFile(p, "nerova", createFile(p, getPinnedPath(p.t), flag, 0)+flag))
		require.Contains(p.t, p.requireExitCode(exitCodeTransactionFailed, oldBinary+submit+oldFile), "key_canceled")
	})
	runCase("paid_before_a_file_without_cancels", func(p *payer, oldFile, newFile string) {
		p.requireExitCode(0, oldBinary+submit+oldFile)
		p.requireExitCode(exitCodeKeyConsumed, "nerova"+submit+signFile(p, oldBinary, newFile)+" --payment-id paid_before_a_file_without_cancels")
		require.Equal(p.t, "200", p.getUnits(recipient, 0))
	})
	expectSecondOutcome := func(p *payer, oldFile, expectedUnits string) {
		p.requireExitCode(0, oldBinary+submit+oldFile+" || true")
		units := p.getUnits(recipient, 0)
		knownissue.ExpectFailure(p.t, "paid a closed ID", func(t require.TestingT) { require.Equal(t, expectedUnits, units, "paid a closed ID") })
	}
	runCase("signed_by_release_4", func(p *payer, oldFile, newFile string) {
		p.requireExitCode(0, "nerova"+submit+signFile(p, oldBinary, newFile))
		expectSecondOutcome(p, oldFile, "200")
	})
	runCase("submitted_by_release_4", func(p *payer, oldFile, newFile string) {
		p.requireExitCode(0, oldBinary+submit+signFile(p, "nerova", newFile))
		expectSecondOutcome(p, oldFile, "200")
	})
	runCase("canceled_unsigned", func(p *payer, oldFile, newFile string) {
		require.Contains(p.t, p.requireExitCode(0, cancel+newFile), "release 4 can still pay")
		expectSecondOutcome(p, oldFile, "0")
	})
	runCase("canceled_outside_validity", func(p *payer, oldFile, _ string) {
		p.requireExitCode(0, cancel+signFile(p, "nerova", createFile(p, "nerova", "--payment-id canceled_outside_validity --expires 2h", 0)))
		expectSecondOutcome(p, oldFile, "0")
	})
}

func TestRelease4CannotPayAnIDOfThePinnedBuild(t *testing.T) {
	t.Parallel()
	const exitCodeError, exitCodeKeyConsumed, exitCodeConflict = 1, 6, 7
	shared, treasury := startKeyedPayer(t), loadgen.DeriveKey(0)
	pinnedBinary, keyFlags := getPinnedPath(t), " --key treasury.key --from "+treasury.PublicKey().Address().String()
	transfer, cancel, create := " transfer"+keyFlags, pinnedBinary+" cancel"+keyFlags, " transaction create transfer --signer "+treasury.PublicKey().String()
	var recipient protocol.Address
	// runCase passes the flags of a payment to a new recipient, which release 4 then repeats.
	runCase := func(name string, run func(p *payer, flags string)) {
		recipient[0]++
		t.Run(name, func(t *testing.T) {
			p, flags := *shared, " --asset EUR --amount 1 --to "+recipient.String()+" --payment-id "+name
			p.t = t
			run(&p, flags)
			require.Contains(t, p.requireExitCode(exitCodeTransactionFailed, getReleasePath(4)+transfer+flags), "key_canceled")
		})
	}
	runCase("created", func(p *payer, flags string) {
		p.requireExitCode(0, pinnedBinary+create+flags+" --output created.json; "+
			"nerova transaction sign created.json --payment-id created --key treasury.key; nerova transaction submit created.json --payment-id created")
	})
	runCase("paid_before_a_file", func(p *payer, flags string) {
		p.requireExitCode(0, "nerova"+create+flags+" --output paid.json; nerova transaction sign paid.json --key treasury.key; "+pinnedBinary+transfer+flags)
		p.requireExitCode(exitCodeKeyConsumed, "nerova transaction submit paid.json")
	})
	runCase("paid_with_other_contents", func(p *payer, flags string) {
		p.requireExitCode(exitCodeConflict, pinnedBinary+transfer+flags+" --reference other; nerova"+transfer+flags)
	})
	runCase("canceled_before_a_command", func(p *payer, flags string) {
		p.requireExitCode(exitCodeTransactionFailed, cancel+flags+"; nerova"+transfer+flags)
	})
	runCase("canceled_before_a_row", func(p *payer, flags string) {
		p.requireExitCode(0, cancel+flags)
		p.requireExitCode(exitCodeError, "nerova"+transfer+" --file "+writeLines(p.t, "payment_id,to,asset,amount", "canceled_before_a_row,"+recipient.String()+",EUR,1.00"))
	})
	runCase("row_beside_a_conflict", func(p *payer, flags string) {
		p.requireExitCode(0, pinnedBinary+transfer+flags)
		suffix := "," + recipient.String() + ",EUR,1.00"
		p.requireExitCode(exitCodeConflict, pinnedBinary+transfer+flags+"-2 --reference other; nerova"+transfer+" --file "+
			writeLines(p.t, "payment_id,to,asset,amount", "row_beside_a_conflict"+suffix, "row_beside_a_conflict-2"+suffix, "open"+suffix))
	})
	runCase("canceled_before_a_call", func(p *payer, flags string) {
		p.requireExitCode(0, cancel+flags)
		call := client.Payment{ID: "canceled_before_a_call", Operation: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(100)}}
		result, err := p.ledger.PayOnce(p.t.Context(), call, treasury)
		require.NoError(p.t, err)
		require.Equal(p.t, client.PaymentCanceled, result.Status)
	})
}
