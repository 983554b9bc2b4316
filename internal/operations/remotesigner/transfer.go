package remotesigner

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// replacedKeySuffix names the key that a home had before it was connected to the signer of another key.
const replacedKeySuffix = ".replaced"

// OpenClient returns the Client of the node in home. It refuses a home in which a transfer of the record was interrupted.
func OpenClient(home string, genesis protocol.Hash) (*Client, error) {
	credential, err := LoadCredential(GetCredentialPath(home))
	if err != nil {
		return nil, err
	}
	if record, err := signer.ReadRecord(vfs.OS, config.SignerDirectory(home)); pathExists(config.KeyPath(home)) || (err == nil && !record.IsStale) {
		return nil, fmt.Errorf("%s holds %s beside node.key or an intact signing record: repeat the interrupted 'nerova signer connect' or 'nerova signer disconnect'",
			home, GetCredentialPath(home))
	}
	return NewClient(credential, genesis)
}

// transfer is the stopped node whose record moves to or from a signer.
type transfer struct {
	home   string
	local  *signer.Signer
	client *Client
}

func runTransfer(home string, credential Credential, listSteps func(*transfer) []func() error) error {
	settings, configErr := config.Load(home)
	document, err := genesis.Load(config.GenesisPath(home))
	if err = cmp.Or(configErr, err); err != nil {
		return err
	}
	t := &transfer{home: home}
	if t.client, err = NewClient(credential, document.Hash()); err != nil {
		return err
	}
	defer t.client.Close()
	if t.local, err = signer.Open(vfs.OS, config.SignerDirectory(home), settings.SigningMarkPath(home), signer.PublicKey(credential.VotingKey), document.Hash()); err != nil {
		return explainLock(err)
	}
	return errors.Join(runSteps(listSteps(t)...), t.local.Close())
}

func explainLock(err error) error {
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("stop the node first: %w", err)
	}
	return err
}

// ConnectNode makes the stopped node in home use the signer of credential. If the home has the same voting key, its
// record moves to the signer, which must be running, and the key file is deleted. It can be repeated after a crash.
func ConnectNode(home string, credential Credential) error {
	key, err := keyfile.Load(config.KeyPath(home))
	if err == nil && key.PublicKey() != credential.VotingKey {
		return replaceUnusedKey(home, credential)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := signer.ReadRecord(vfs.OS, config.SignerDirectory(home)); key == nil && errors.Is(err, fs.ErrNotExist) {
		return replaceUnusedKey(home, credential)
	}
	return runTransfer(home, credential, func(t *transfer) []func() error { return t.listConnectSteps(credential) })
}

// listConnectSteps never lets two intact records sign. No release starts without node.key, so the local record
// is final before the import. OpenClient refuses the home until that record is stale, so a repeated import is still current.
func (t *transfer) listConnectSteps(credential Credential) []func() error {
	return []func() error{
		t.checkSignerHasKey,
		func() error { return credential.Save(GetCredentialPath(t.home)) },
		func() error { return removeDurably(config.KeyPath(t.home)) },
		func() (err error) {
			if exported := t.local.ExportRecord(); exported != nil {
				_, err = sendRequest[struct{}](t.client, t.client.recordTransport, callImport, exported)
			}
			return err
		},
		t.local.MarkStale,
	}
}

// checkSignerHasKey precedes the deletion of what may be the only other copy.
func (t *transfer) checkSignerHasKey() error {
	// No valid descriptor is empty.
	signature, err := t.client.SignValue(protocol.DomainDescriptor, nil)
	if err == nil && !t.client.PublicKey().Verify(protocol.ComputeHash(protocol.DomainDescriptor, nil), signature) {
		return fmt.Errorf("the signer at %s does not hold key %s", t.client.credential.Address, t.client.PublicKey())
	}
	return err
}

// replaceUnusedKey connects a home that has never voted, such as a new standby's.
func replaceUnusedKey(home string, credential Credential) error {
	settings, err := config.Load(home)
	if err != nil {
		return err
	}
	directory, keyPath := config.SignerDirectory(home), config.KeyPath(home)
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return err
	}
	lock, err := vfs.OS.LockDirectory(directory)
	if err != nil {
		return explainLock(err)
	}
	defer lock.Close()
	if record, err := signer.ReadRecord(vfs.OS, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(record.Ballots) > 0 {
		return fmt.Errorf("the key in %s has voted, and is not the signer's key %s; connect another home", home, credential.VotingKey)
	}
	if !pathExists(keyPath) {
		return credential.Save(GetCredentialPath(home))
	} else if pathExists(keyPath + replacedKeySuffix) {
		return fmt.Errorf("keep %s under another name first: %w", keyPath+replacedKeySuffix, fs.ErrExist)
	}
	return runSteps(
		func() error { return credential.Save(GetCredentialPath(home)) },
		func() error { return signer.DeleteRecord(vfs.OS, directory, settings.SigningMarkPath(home)) },
		func() error { return os.Rename(keyPath, keyPath+replacedKeySuffix) },
		func() error { return vfs.OS.SyncDirectory(home) },
	)
}

// DisconnectNode revokes the signer of the stopped node in home, and makes the node sign with key and that signer's record.
// If isSignerLost, the signer must not answer, and the node needs a fence. It can be repeated after a crash.
func DisconnectNode(home string, key *protocol.PrivateKey, isSignerLost bool) error {
	if !HasCredential(home) {
		return fmt.Errorf("the node in %s has no remote signer", home)
	}
	credential, err := LoadCredential(GetCredentialPath(home))
	if err != nil {
		return err
	} else if key.PublicKey() != credential.VotingKey {
		return fmt.Errorf("the key file has public key %s, expected the signer's key %s", key.PublicKey(), credential.VotingKey)
	}
	return runTransfer(home, credential, func(t *transfer) []func() error { return t.listDisconnectSteps(key, isSignerLost) })
}

// listDisconnectSteps writes node.key only once the signer has forgotten the exported record, which the first vote outdates.
func (t *transfer) listDisconnectSteps(key *protocol.PrivateKey, isSignerLost bool) []func() error {
	revokeSigner := func(isRecordStored bool) ([]byte, error) {
		return sendRequest[[]byte](t.client, t.client.recordTransport, callRevoke, isRecordStored)
	}
	steps := []func() error{
		func() error {
			exported, err := revokeSigner(false)
			if err != nil || exported == nil {
				return err
			}
			return t.local.ImportRecord(exported, true)
		},
		func() error {
			_, err := revokeSigner(true)
			return err
		},
	}
	if isSignerLost {
		steps = []func() error{t.checkSignerIsLost, t.local.MarkStale}
	}
	return append(steps,
		func() error { return keyfile.Replace(config.KeyPath(t.home), key) },
		func() error { return removeDurably(GetCredentialPath(t.home)) })
}

// checkSignerIsLost keeps a mistaken flag from leaving the key with two signers.
func (t *transfer) checkSignerIsLost() error {
	if _, err := t.client.Execute(signer.Request{}); err != nil {
		return nil
	}
	return fmt.Errorf("the signer at %s answers, and would keep signing: omit --signer-is-lost", t.client.credential.Address)
}
