package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/batch"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/protocol"
)

// cliDriver starts one process per call.
type cliDriver struct {
	*benchmark
	proof *client.ChainProof
}

func (b *benchmark) runCommand(output io.Writer, arguments ...string) (*os.ProcessState, error) {
	command := exec.CommandContext(b.ctx, b.binary, append(arguments, "--json", "--home", b.getHome())...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "NEROVA_TOKEN_FILE="+b.getPath("token")), output, os.Stderr
	err := command.Run()
	return command.ProcessState, err
}

func (d cliDriver) countInOutput(text string, arguments ...string) (int, error) {
	var output bytes.Buffer
	_, err := d.runCommand(&output, arguments...)
	return bytes.Count(output.Bytes(), []byte(text)), err
}

func (d cliDriver) requireOutput(text string, arguments ...string) error {
	count, err := d.countInOutput(text, arguments...)
	return cmp.Or(err, requireEqual("count of "+text, 1, count))
}

const successText = `"result_code": "succeeded"`

func (d cliDriver) readStatus() error { return d.requireOutput(`"mode": "voting"`, "status") }

func (d cliDriver) readBalance(address protocol.Address, expected protocol.Amount) error {
	return d.requireOutput(fmt.Sprintf(`"units": "%s"`, expected), "balance", address.String())
}

func (d cliDriver) readStatement(address protocol.Address, pageSize int) (entryCount int, err error) {
	return d.countInOutput(successText, "statement", address.String(), "--limit", strconv.Itoa(pageSize))
}

func (d cliDriver) submitOne(transaction *protocol.Transaction) error {
	if transaction.Format().Kind == protocol.KindTransfer {
		return d.requireOutput(successText, "transfer", "--key", d.getKeyPath(), "--to", recipient.String(), "--amount", "0.01")
	}
	draft, err := offline.NewDraft(transaction.Body(), d.proof)
	for index := 0; index < transaction.SignerCount() && err == nil; index++ {
		err = draft.Sign(d.keys[index])
	}
	if err != nil {
		return err
	}
	path := d.getPath(transaction.ID().String())
	contents, err := draft.Encode()
	return cmp.Or(err, os.WriteFile(path, contents, 0o600), d.requireOutput(successText, "transaction", "submit", path))
}

func (b *benchmark) getKeyPath() string { return devnet.GetAccountKeyPath(b.network.Directory, 0) }

// measurePaymentFile pays each row to a new account.
func (b *benchmark) measurePaymentFile() {
	path, contents := b.getPath("payments.csv"), []byte("payment_id,to,amount,reference\n")
	for row := range uint64(b.rowCount) {
		var address protocol.Address
		binary.BigEndian.PutUint64(address[:], row)
		contents = fmt.Appendf(contents, "%d,%s,0.01,INV-%[1]d\n", row, address)
	}
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		b.fail(err)
	}
	var peakKiB []int64
	measureCommand := func(feature string, output io.Writer, check func() error, arguments ...string) {
		b.measureCalls(fmt.Sprintf(feature, b.rowCount), "CLI", schedule{callCount: 1}, func(int) error {
			state, err := b.runCommand(output, arguments...)
			if err != nil {
				return err
			}
			peakKiB = append(peakKiB, state.SysUsage().(*syscall.Rusage).Maxrss)
			return check()
		})
	}
	for _, feature := range []string{"pay %d rows", "repeat %d paid rows"} {
		var output bytes.Buffer
		measureCommand(feature, &output, func() error {
			var summary batch.Summary
			err := json.Unmarshal(output.Bytes(), &summary)
			return errors.Join(err, requireEqual("paid_count", b.rowCount, summary.PaidCount),
				sdkDriver{b}.readBalance(b.keys[0].PublicKey().Address(), protocol.NewAmount(initialBalance-uint64(b.rowCount))))
		}, "transfer", "--key", b.getKeyPath(), "--file", path)
	}
	var lineCount lineCounter
	measureCommand("verify %d receipts", &lineCount, func() error { return requireEqual("receipt count", b.rowCount, int(lineCount)) },
		"receipt", "verify", batch.NewPaths(path, "").Receipts)
	fmt.Printf("# peak KiB of these commands: %d\n", peakKiB)
}

type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte{'\n'}))
	return len(data), nil
}
