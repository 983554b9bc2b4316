package datadir

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// signerOverrideAdvice has the flags that differ as its argument. No node can override a remote signer,
	// because whoever controlled the node could then make the key sign twice.
	signerOverrideAdvice = "the signing record is at the remote signer: stop that, run 'nerova fence override --accept-double-signing-risk %s' on its home, and start it"
	// recordlessMoveCode is the destination ID and the move code of a node with a remote signer.
	recordlessMoveCode = "remote-signer"
)

// OverrideSignerFence is OverrideFence for the home of a stopped signer, whose node has the blocks up to nodeHeight.
func OverrideSignerFence(home string, nodeHeight uint64) (protocol.PublicKey, error) {
	return editSigningRecord(home, func(opened *signer.Signer) error {
		if err := opened.CheckOverride(signer.BlockLog{Home: home, ReadHeight: func() (uint64, error) { return nodeHeight, nil }}); err != nil {
			return err
		}
		return opened.OverrideFence()
	})
}

// useRemoteRecord calls use with the state of the remote signer, while the node in home cannot run.
func useRemoteRecord(home string, use func(signer.State) error) (protocol.PublicKey, error) {
	service, key, closer, err := openService(home)
	if err != nil {
		return key, err
	}
	reply, err := service.Execute(signer.Request{})
	if err == nil {
		err = use(reply.State)
	}
	return key, errors.Join(err, closer.Close())
}

// checkRemoteOverride succeeds once the operator has overridden the signer, and otherwise names that command.
func checkRemoteOverride(home string) (protocol.PublicKey, error) {
	return useRemoteRecord(home, func(state signer.State) error {
		height, err := readLogHeight(home)
		if err != nil || state.IsOverridden {
			return err
		}
		return fmt.Errorf(signerOverrideAdvice, fmt.Sprint("--node-height ", height))
	})
}

// abandonBlocksAfterSigner requires that the signer has discarded its votes, because a lock needs its body.
func abandonBlocksAfterSigner(home string, lastHeight uint64) (protocol.PublicKey, error) {
	return useRemoteRecord(home, func(state signer.State) error {
		if err := checkLogHeight(home, lastHeight); err != nil {
			return err
		} else if !state.IsOverridden || len(state.Ballots) > 0 {
			return fmt.Errorf(signerOverrideAdvice+"; then repeat this command", fmt.Sprint("--abandon-blocks-after ", lastHeight))
		}
		return discardAbandonedBlocks(home, lastHeight)
	})
}

// moveWithoutRecord is each step of a move of a node with a remote signer, which serves any copy of its home.
func moveWithoutRecord(home, code string) (protocol.PublicKey, error) {
	key, err := LoadKey(home)
	if err != nil {
		return protocol.PublicKey{}, err
	} else if code != recordlessMoveCode {
		return protocol.PublicKey{}, fmt.Errorf("%s has a remote signer, so the argument is %q, expected %q", home, code, recordlessMoveCode)
	}
	lock, err := lockHome(home)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	return key.PublicKey(), lock.Close()
}
