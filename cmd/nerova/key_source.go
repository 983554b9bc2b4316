package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"nerova.example/ledger/internal/payments/external"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/protocol"
)

const passphraseFileVariable = "NEROVA_PASSPHRASE_FILE"

// loadSigner resolves a value of --key: exec:PROGRAM, or a plaintext or encrypted key file.
func loadSigner(ctx context.Context, source string) (protocol.Signer, error) {
	if program, isExternal := strings.CutPrefix(source, "exec:"); isExternal {
		return external.StartSigner(ctx, program)
	}
	return keyfile.LoadWithPassphrases(source, func(path string) ([]string, error) { return readPassphrases("Passphrase of " + path) })
}

func createEncryptedKey(path string, key *protocol.PrivateKey) error {
	passphrases, err := readPassphrases("New passphrase", "Repeat the passphrase")
	if err != nil {
		return err
	} else if len(passphrases) != 1 {
		return newUsageError("$%s has %d passphrases, expected 1 for a new key", passphraseFileVariable, len(passphrases))
	}
	return keyfile.CreateEncrypted(path, key, passphrases[0])
}

// readPassphrases returns the lines of the passphrase file, or else the passphrase that is typed at every prompt.
func readPassphrases(prompts ...string) (passphrases []string, err error) {
	if path := os.Getenv(passphraseFileVariable); path != "" {
		text, err := readTextFile(path)
		if passphrases = strings.FieldsFunc(text, func(r rune) bool { return r == '\r' || r == '\n' }); err == nil && len(passphrases) == 0 {
			err = fmt.Errorf("passphrase file %s is empty", path)
		}
		return passphrases, err
	}
	terminal, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("a passphrase is required: run in a terminal, or set $%s", passphraseFileVariable)
	}
	defer terminal.Close()
	// In raw mode Ctrl-C ends the read, so the terminal is restored.
	previousState, err := term.MakeRaw(int(terminal.Fd()))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, term.Restore(int(terminal.Fd()), previousState)) }()
	editor := term.NewTerminal(terminal, "")
	for _, prompt := range prompts {
		passphrase, err := editor.ReadPassword(escapeControlCharacters(prompt) + ": ")
		if err != nil {
			return nil, fmt.Errorf("read passphrase: %w", err)
		} else if passphrases != nil && passphrases[0] != passphrase {
			return nil, errors.New("the passphrases differ")
		}
		passphrases = []string{passphrase}
	}
	return passphrases, nil
}
