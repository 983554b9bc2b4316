package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

const receiptFlag = "receipt"

func addReceiptFlag(command *cobra.Command) {
	command.Flags().String(receiptFlag, "", "new `file` for the receipt, which 'nerova receipt verify' checks offline")
}

func getReceiptPath(command *cobra.Command) string { return command.Flag(receiptFlag).Value.String() }

// reserveReceiptPath makes other commands with the same --receipt wait, so they find the file before they pay.
func reserveReceiptPath(command *cobra.Command) (release func()) {
	if command.Flag(receiptFlag) == nil || getReceiptPath(command) == "" {
		return func() {}
	}
	directory, name := filepath.Split(getReceiptPath(command))
	lockPath := directory + "." + name + ".nerova-lock"
	unlock := lockFile(command.Context(), lockPath, os.O_RDWR|os.O_CREATE)
	if command.Context().Err() != nil {
		return unlock // Another command may hold the file.
	}
	return func() {
		_ = os.Remove(lockPath) // A file that remains holds no lock.
		unlock()
	}
}

// checkReceiptFlag finds an unusable path before anything is paid.
func checkReceiptFlag(command *cobra.Command) error {
	if path := getReceiptPath(command); path != "" {
		return checkNewFile(receiptFlag, path)
	}
	return nil
}

// receiptFileState is what the file of --receipt holds about a transaction with an idempotency key.
type receiptFileState int

const (
	// receiptUnrelated covers a missing file too.
	receiptUnrelated receiptFileState = iota
	// receiptReplaceable is a file with only failures of the same contents, or the empty file of an interrupted write.
	receiptReplaceable
	receiptSucceeded
	// receiptSucceededAtOtherTime is a success with another creation time, whose record the ledger may have dropped.
	receiptSucceededAtOtherTime
)

func inspectReceiptFile(command *cobra.Command, ledger *client.Client, contents payment.Payment) receiptFileState {
	path := getReceiptPath(command)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || contents.Key.IsZero() {
		return receiptUnrelated
	}
	state := receiptReplaceable
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		state = receiptUnrelated // A rename would replace the symbolic link.
	} else if info.Size() == 0 {
		return state
	}
	input, err := os.Open(path)
	if err != nil {
		return receiptUnrelated
	}
	defer input.Close()
	file, err := client.OpenReceiptFile(input, ledger.GetGenesisHash())
	if err != nil {
		return receiptUnrelated
	}
	for committed, err := range file.VerifyReceipts() {
		if err != nil {
			return receiptUnrelated
		}
		switch saved := decodeContents(committed.Body); {
		case saved.Account != contents.Account || saved.Key != contents.Key || !saved.HasSameContents(contents):
			state = receiptUnrelated
		case committed.Receipt.Result.Code != protocol.ResultSucceeded:
		case saved.CreatedMs != 0 && saved.CreatedMs != contents.CreatedMs:
			return receiptSucceededAtOtherTime
		default:
			return receiptSucceeded
		}
	}
	return state
}

// checkReceiptFlagFor is checkReceiptFlag, and lets a command with an idempotency key be repeated.
func checkReceiptFlagFor(command *cobra.Command, ledger *client.Client, contents payment.Payment) error {
	switch inspectReceiptFile(command, ledger, contents) {
	case receiptUnrelated:
		return checkReceiptFlag(command)
	case receiptSucceededAtOtherTime:
		return &exitError{code: exitKeyConsumed, cause: errors.New("nothing was submitted, because --receipt proves that this payment succeeded with another creation time")}
	default:
		return nil
	}
}

// checkNewFile requires that path can be created without replacing a file.
func checkNewFile(flagName, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return newUsageError("--%s: %w", flagName, err)
	}
	return errors.Join(file.Close(), os.Remove(path))
}

// writeNewFile fails if another command has created path since checkNewFile.
func writeNewFile(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), vfs.WriteFileAtomically(vfs.OS, path, contents)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// saveReceipt writes the file that --receipt names, if any.
func saveReceipt(command *cobra.Command, ledger *client.Client, committed client.CommittedTransaction) error {
	path, state := getReceiptPath(command), inspectReceiptFile(command, ledger, decodeContents(committed.Body))
	if path == "" || state == receiptSucceeded {
		return nil
	}
	proof, err := fetchChainProof(command, ledger, committed.Body)
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal && refusal.Code == protocol.RefusalUnavailable {
		// Nodes without a quorum prove no state, but the receipt verifies without it.
		printNotice(command, "The receipt file omits the assets' codes and decimals, because no node can prove them now")
		proof, err = ledger.GetChainProof(command.Context(), nil)
	}
	if err != nil {
		return err
	}
	var contents bytes.Buffer
	groups := func(yield func(client.ReceiptGroup, error) bool) { yield(client.ReceiptGroup{committed}, nil) }
	if err := client.WriteReceiptFile(&contents, proof, groups); err != nil {
		return err
	}
	if state == receiptReplaceable {
		return vfs.WriteFileAtomically(vfs.OS, path, contents.Bytes())
	}
	return writeNewFile(path, contents.Bytes())
}

// fetchAndSaveReceipt takes the transaction of receipt from its block.
func fetchAndSaveReceipt(command *cobra.Command, ledger *client.Client, receipt *protocol.Receipt) error {
	committed, height := client.CommittedTransaction{Receipt: receipt}, receipt.Block.Header.Height
	for block, err := range ledger.StreamBlocks(command.Context(), client.BlockRange{From: height, To: height}) {
		if err != nil {
			return err
		}
		committed.Body = block.Transactions[receipt.Index].Body()
	}
	return saveReceipt(command, ledger, committed)
}

// fetchChainProof returns what a file needs for body to be verified and shown offline.
func fetchChainProof(command *cobra.Command, ledger *client.Client, body protocol.Body) (*client.ChainProof, error) {
	decoded, err := payment.Decode(body)
	if err != nil {
		return nil, err
	}
	return ledger.GetChainProof(command.Context(), decoded.ListAssets())
}
