package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/armor"

	"nerova.example/ledger/protocol"
)

const binaryAgeHeader = "age-encryption.org/"

// PassphraseSource returns the passphrases to try on the encrypted key file at path.
type PassphraseSource func(path string) ([]string, error)

// CreateEncrypted is Create in the format of `age --passphrase`.
func CreateEncrypted(path string, key *protocol.PrivateKey, passphrase string) error {
	plaintext, encodeErr := encodeKey(key)
	recipient, err := age.NewScryptRecipient(passphrase)
	if err := errors.Join(encodeErr, err); err != nil {
		return err
	}
	var ciphertext bytes.Buffer
	writer, err := age.Encrypt(&ciphertext, recipient)
	if err != nil {
		return err
	}
	_, err = writer.Write(plaintext)
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return createFile(path, ciphertext.Bytes())
}

// decryptContents returns contents unchanged unless they are an age file.
func decryptContents(path string, contents []byte, readPassphrases PassphraseSource) ([]byte, error) {
	var ciphertext io.Reader = bytes.NewReader(contents)
	if bytes.HasPrefix(bytes.TrimSpace(contents), []byte(armor.Header)) {
		ciphertext = armor.NewReader(ciphertext)
	} else if !bytes.HasPrefix(contents, []byte(binaryAgeHeader)) {
		return contents, nil
	}
	passphrases, err := readPassphrases(path)
	if err != nil {
		return nil, err
	}
	identities := make([]age.Identity, len(passphrases))
	for index, passphrase := range passphrases {
		if identities[index], err = age.NewScryptIdentity(passphrase); err != nil {
			return nil, err
		}
	}
	plaintext, err := age.Decrypt(ciphertext, identities...)
	if err != nil {
		return nil, fmt.Errorf("decrypt with a passphrase: %w", err)
	}
	return io.ReadAll(plaintext)
}
