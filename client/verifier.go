package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// headerCacheSize is the number of verified headers that are retained. A header
// replaces the one whose height is equal modulo this size.
const headerCacheSize = 256

// verifier turns the bytes that nodes send into verified values.
type verifier struct {
	ctx       context.Context // ends when the client closes
	config    *Config
	endpoints []*endpoint
	history   history
	ancestors ancestors
	clock     blockClock

	// fetchSlot is held while missing transitions are fetched.
	fetchSlot chan struct{}

	pollMutex sync.Mutex
	// polledAt is when a poll for transitions last succeeded.
	polledAt time.Time
	// pollDone is closed when the running poll ends. It is nil if none runs.
	pollDone chan struct{}

	// cacheMutex is held during signature checks, so that the streams that
	// receive a block at the same time wait for a single check.
	cacheMutex sync.Mutex
	cache      [headerCacheSize]*protocol.CertifiedHeader
}

func newVerifier(ctx context.Context, config *Config, endpoints []*endpoint) *verifier {
	v := &verifier{ctx: ctx, config: config, endpoints: endpoints, fetchSlot: make(chan struct{}, 1)}
	v.history.chain = protocol.NewTransitionChain(config.Genesis)
	if config.Checkpoint != nil {
		v.history.checkpointHeight = config.Checkpoint.Header.Height
		v.history.addTrustedCheckpoint(*config.Checkpoint)
	}
	return v
}

// verifyHeader decodes a certified header from source and checks that it is
// committed. The result holds the certificate that was verified, which may have
// come from another node.
func (v *verifier) verifyHeader(ctx context.Context, source *endpoint, encoded []byte) (*protocol.CertifiedHeader, error) {
	block, err := codec.Decode(encoded, protocol.ReadCertifiedHeader)
	if err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	if block.Header.Height == 0 {
		if err = v.checkGenesis(block.Header.ComputeHash().String()); err == nil {
			v.history.setGenesisVersion(block.Header.Version)
		}
		return &block, err
	}
	if err := v.waitForRecentPoll(ctx); err != nil {
		return nil, err
	}
	if height := v.history.getUnlinkedHeight(); height != 0 {
		_ = v.fetchTransitions(ctx, source, height) // A failure leaves the inconsistency, which is returned.
	}
	if err := v.history.getInconsistency(); err != nil {
		return nil, err
	}
	validators, err := v.history.getChain().FindValidators(block.Header)
	if errors.Is(err, protocol.ErrIneligible) {
		validators, err = v.fetchValidators(ctx, source, block.Header)
	}
	// addHeader reports any other error, which may be a conflict if the certificate is valid.
	if validators == nil || errors.Is(err, protocol.ErrIneligible) {
		return nil, err
	}
	// This precedes addHeader, where an abandoned block would count as a conflict.
	if err := v.checkAncestry(ctx, source, block.Header); err != nil {
		return nil, err
	}
	verified, err := v.verifyCertificate(&block, validators)
	if err == nil {
		err = v.history.addHeader(verified, validators)
	}
	if err != nil {
		return nil, err
	}
	v.clock.raiseEstimate(time.UnixMilli(int64(verified.Header.TimeMs)), time.Now())
	return verified, nil
}

func (v *verifier) checkGenesis(hash string) error {
	if hash != v.config.Genesis.String() {
		return fmt.Errorf("%w: genesis is %.64q, expected %s", ErrWrongNetwork, hash, v.config.Genesis)
	}
	return nil
}

// verifyCertificate requires that the caller has checked the eligibility of
// validators and of the header's version.
func (v *verifier) verifyCertificate(block *protocol.CertifiedHeader, validators *protocol.ValidatorSet) (*protocol.CertifiedHeader, error) {
	v.cacheMutex.Lock()
	defer v.cacheMutex.Unlock()
	height := block.Header.Height
	cached := v.cache[height%headerCacheSize]
	if cached != nil && cached.Certificate.BlockHash == block.Header.ComputeHash() {
		return cached, nil
	}
	if _, err := block.Verify(v.config.Genesis, block.Header.Version, validators); err != nil {
		return nil, err
	}
	v.cache[height%headerCacheSize] = block
	return block, nil
}

// verifyState returns the value of key at a height of at least minHeight. A nil
// value is proven absent.
func (v *verifier) verifyState(
	ctx context.Context, source *endpoint, message *nerovav1.StateProof, key protocol.Hash, minHeight uint64,
) ([]byte, *protocol.CertifiedHeader, error) {
	block, err := v.verifyStateHeader(ctx, source, message.GetCertifiedHeader(), minHeight)
	if err != nil {
		return nil, nil, err
	}
	value, _, _, err := v.verifyStateProof(message.GetProof(), block, key)
	return value, block, err
}

func (v *verifier) verifyStateHeader(ctx context.Context, source *endpoint, encoded []byte, minHeight uint64) (*protocol.CertifiedHeader, error) {
	block, err := v.verifyHeader(ctx, source, encoded)
	if err == nil && block.Header.Height < minHeight {
		return nil, fmt.Errorf("state proof has height %d, expected at least %d", block.Header.Height, minHeight)
	}
	return block, err
}

var errUnprovenState = errors.New("the node sent a bare value, as it does if the token is limited to accounts; --trust-node-state or Config.TrustsNodeState accepts it")

// verifyStateProof returns the value of key after block, which the caller has verified.
// verified is nil unless the proof holds.
func (v *verifier) verifyStateProof(encoded []byte, block *protocol.CertifiedHeader, key protocol.Hash) (value []byte, verified *trie.Proof, isBare bool, _ error) {
	proof, err := codec.Decode(encoded, trie.ReadProof)
	if err != nil {
		return nil, nil, false, fmt.Errorf("decode state proof: %w", err)
	}
	switch value, err = proof.Verify(block.Header.StateRoot, key); {
	case err == nil:
		return value, proof, false, nil
	case len(proof.Siblings) > 0 || proof.Leaf.Validate() != nil:
		return nil, nil, false, err
	case key == (protocol.Hash{}):
		return nil, nil, false, nil // No entry has this key, which serves to fetch a header.
	case !v.config.TrustsNodeState:
		return nil, nil, false, fmt.Errorf("%w: %w", trie.ErrInvalidProof, errUnprovenState)
	default:
		return proof.Leaf.FindValue(&key), nil, true, nil
	}
}

// verifyReceipt decodes a receipt of block, which the caller has verified.
func verifyReceipt(message *nerovav1.Receipt, block *protocol.CertifiedHeader, cache *protocol.PathCache) (*protocol.Receipt, error) {
	result, err := codec.Decode(message.GetResult(), protocol.ReadResult)
	if err != nil {
		return nil, fmt.Errorf("decode result: %w", err)
	}
	path := message.GetPath()
	if len(path)%protocol.HashSize != 0 || len(path) > protocol.MaxMerklePathLength*protocol.HashSize {
		return nil, fmt.Errorf("receipt path has %d bytes, expected up to %d hashes", len(path), protocol.MaxMerklePathLength)
	}
	receipt := &protocol.Receipt{Result: result, Index: message.GetIndex(), Block: block}
	receipt.Path = make([]protocol.Hash, len(path)/protocol.HashSize)
	for index := range receipt.Path {
		receipt.Path[index] = protocol.Hash(path[index*protocol.HashSize:])
	}
	return receipt, checkReceipt(receipt, cache)
}

// checkReceipt checks everything but the certificate of the receipt's block.
func checkReceipt(receipt *protocol.Receipt, cache *protocol.PathCache) error {
	// Otherwise a retired set could certify a new transaction at one of its old heights.
	id, timeMs := receipt.Result.ID, receipt.Block.Header.TimeMs
	if id.ExpiryMs() < timeMs || id.ExpiryMs()-timeMs > protocol.MaxValidityMs {
		return fmt.Errorf("transaction %s cannot execute at block time %d", id, timeMs)
	}
	return receipt.VerifyInclusionWithCache(cache)
}
