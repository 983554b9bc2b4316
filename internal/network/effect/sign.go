package effect

import (
	"fmt"
	"time"

	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// Sign passes the signature of statement to done, and never blocks. With a key in this process, it calls done at once and
// returns its effects. With a votingkey.Remote, it returns a Run: done is called later, in any order with other
// signatures and possibly at another height, and isSigned is false if the signer was unavailable or refused.
func Sign(now time.Duration, key votingkey.Key, statement votingkey.Statement, done func(now time.Duration, signature protocol.Signature, isSigned bool) List) List {
	if _, isRemote := key.(votingkey.Remote); !isRemote {
		signature, err := votingkey.Sign(key, statement)
		if err != nil {
			panic(fmt.Sprintf("effect: own statement is malformed: %v", err))
		}
		return done(now, signature, true)
	}
	var signature protocol.Signature
	var err error
	return List{Run{
		Name: "sign statement",
		Work: func() error {
			signature, err = votingkey.Sign(key, statement)
			return nil // The key reports its own failures, and none stops the node.
		},
		Done: func(now time.Duration) List { return done(now, signature, err == nil) },
	}}
}

// SignTransaction is Sign for a body whose only signer is key. It calls done only with a signed transaction.
func SignTransaction(key votingkey.Key, body protocol.Body, done func(*protocol.Transaction)) List {
	return Sign(0, key, votingkey.NewTransactionStatement(body), func(_ time.Duration, signature protocol.Signature, isSigned bool) List {
		if isSigned {
			transaction, err := body.AttachSignatures(signature)
			if err != nil {
				panic(fmt.Sprintf("effect: own transaction is malformed: %v", err))
			}
			done(transaction)
		}
		return nil
	})
}
