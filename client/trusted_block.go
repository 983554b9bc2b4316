package client

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"nerova.example/ledger/protocol"
)

var (
	// ErrAbandonedBlock means that a block is not in the chain of the TrustedBlock.
	ErrAbandonedBlock = errors.New("block belongs to an abandoned chain")
	// ErrAncestryUnknown means that the headers between a block and the TrustedBlock are missing.
	ErrAncestryUnknown = errors.New("block cannot be linked to the checkpoint")
)

// TrustedBlock is a checkpoint that selects one chain after a fork, in which both chains have
// valid certificates. Each block after CommonHeight and up to Height must be an ancestor of it.
type TrustedBlock struct {
	// Height must be at least the last height of the abandoned chain.
	Height uint64
	Hash   protocol.Hash
	// CommonHeight is the last height that both chains share, or any lower one.
	CommonHeight uint64
}

// ParseTrustedBlock reads HEIGHT:HASH or HEIGHT:HASH:COMMON_HEIGHT.
func ParseTrustedBlock(text string) (*TrustedBlock, error) {
	heightText, remainder, _ := strings.Cut(strings.TrimSpace(text), ":")
	hashText, commonText, hasCommonHeight := strings.Cut(remainder, ":")
	var block TrustedBlock
	var heightErr, commonErr error
	block.Height, heightErr = strconv.ParseUint(heightText, 10, 64)
	if hasCommonHeight {
		block.CommonHeight, commonErr = strconv.ParseUint(commonText, 10, 64)
	}
	if errors.Join(heightErr, commonErr, block.Hash.UnmarshalText([]byte(hashText))) != nil || block.CommonHeight >= block.Height {
		return nil, fmt.Errorf("checkpoint is %q, expected HEIGHT:HASH or HEIGHT:HASH:COMMON_HEIGHT, "+
			"with 64 hexadecimal digits in HASH and HEIGHT above COMMON_HEIGHT", text)
	}
	return &block, nil
}

// String returns the text that ParseTrustedBlock reads.
func (b TrustedBlock) String() string {
	return fmt.Sprintf("%d:%s:%d", b.Height, b.Hash, b.CommonHeight)
}

// CheckHeader decides without a node whether a certified header is in the kept chain. After
// ErrAncestryUnknown, Client.CheckAncestry can decide.
func (b TrustedBlock) CheckHeader(header protocol.Header) error {
	return b.compareWithAncestors(header, nil)
}

// compareWithAncestors takes the hashes of the block's parent, grandparent and so on.
func (b TrustedBlock) compareWithAncestors(header protocol.Header, ancestors []protocol.Hash) error {
	if header.Height <= b.CommonHeight || header.Height > b.Height {
		return nil
	}
	distance, expected := b.Height-header.Height, b.Hash
	if distance > uint64(len(ancestors)) {
		return fmt.Errorf("%w: the headers of heights %d to %d are required", ErrAncestryUnknown, header.Height+1, b.Height)
	} else if distance > 0 {
		expected = ancestors[distance-1]
	}
	if actual := header.ComputeHash(); actual != expected {
		return fmt.Errorf("%w: height %d is block %s, but the checkpoint's chain has %s", ErrAbandonedBlock, header.Height, actual, expected)
	}
	return nil
}
