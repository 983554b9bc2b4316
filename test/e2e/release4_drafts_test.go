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
	shared, oldBinary := startPayer(t, latestRelease), getReleasePath(4)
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
}
