// Package nodeinfo defines the values that a node reports to its API.
package nodeinfo

import (
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// MaxSharedRequestSize is the number of signatures up to which a request joins a shared batch.
	MaxSharedRequestSize = 16
	// FullSharedBatchSize is the number of signatures at which a shared batch starts without delay.
	FullSharedBatchSize = 48
)

// SubmitOptions modifies the admission of a batch.
type SubmitOptions struct {
	// HasPriority is described at mempool.Pool.AddWithPriority.
	HasPriority bool
	// IsOwn means that the node itself has built the batch, which may then have expiries of holds.
	IsOwn bool
	// SharesSignatures lets the node verify a small batch together with those of other callers.
	SharesSignatures bool
	// MaxBlockTimeMs, unless 0, is the time of the last block whose state may admit the batch.
	MaxBlockTimeMs uint64
	// ChargeUsage, unless nil, may refuse the entry at index before ChargeGrowth. It is not called for a copy of a pending transaction.
	ChargeUsage func(index int, usage Usage) *protocol.Refusal
	// ChargeGrowth, unless nil, may refuse a transaction for the state entries that
	// it would create. rules.Growth defines the counts.
	ChargeGrowth func(fundedCount, unfundedCount int) *protocol.Refusal
	// IsFundedGrowthCharged means that the caller has charged a bound on the funded entries. No refusal
	// then depends on whether a recipient's balance exists: unfunded entries are of the debited accounts.
	IsFundedGrowthCharged bool
	AllowBlockLoad        BlockLoadLimit
	// ChargeCopy, unless nil, is called before Submit returns for each admitted transaction that was already pending.
	ChargeCopy func(signatureCount int)
	// Sequencer, unless nil, orders this batch among concurrent ones.
	Sequencer AdmissionSequencer
}

// Usage is what admission expects of a transaction.
type Usage struct {
	Transaction *protocol.Transaction
	// ExpectedResult is that of rules.Admission.
	ExpectedResult protocol.ResultCode
	// NewEntryCount is the number of permanent state entries that a success would create.
	NewEntryCount int
}

// AdmissionSequencer lets the state reads of consecutive batches overlap, which may wait for the disk.
// An admission calls each method at most once, in this order.
type AdmissionSequencer interface {
	// FinishVerification reports that the work that needs CPU time is done.
	FinishVerification()
	// WaitForEarlierBatches precedes the charging of growth and the additions to the mempool.
	WaitForEarlierBatches()
}

// BlockLoadLimit reports whether a client may have an old block with resultCount results and
// signatures loaded for a receipt, and charges it. nil allows every load.
type BlockLoadLimit func(resultCount int) bool

// Outcome is the answer for one transaction of a submitted or watched batch.
// Exactly one of Receipt, Refusal and IsDisputed is set.
type Outcome struct {
	// Index is the position of the transaction in the batch.
	Index   int
	Receipt *protocol.Receipt
	Refusal *protocol.Refusal
	// WasAdmitted means that Refusal ends the wait for an admitted entry. Unless
	// it is "expired", a forwarded copy of the transaction may still commit.
	WasAdmitted bool
	// IsDisputed means that validators disagree on the transaction's result.
	// It is not final: a receipt or a refusal follows.
	IsDisputed bool
	// CheckedSignatureCount is the number of signatures that admission checked before it gave this outcome at once.
	CheckedSignatureCount int
}

// Health tells clients whether to use a node. submission.proto describes its fields under Heartbeat.
type Health struct {
	// Height is that of the latest receipts.
	Height                            uint64
	UnavailableReason, DegradedReason string
	IsForwardingUncertain             bool
}

// Mode states whether a node votes, or why it does not.
type Mode string

// The modes of a node.
const (
	// ModeStarting waits for the restart handshake.
	ModeStarting   Mode = "starting"
	ModeCatchingUp Mode = "catching_up"
	ModeVoting     Mode = "voting"
	// ModeFollowing is a current node whose key is not in the validator set.
	ModeFollowing Mode = "following"
	// ModeStandby follows the active node of its signer.
	ModeStandby Mode = "standby"
	// ModeFenced signs nothing until the fence height is committed.
	ModeFenced   Mode = "fenced"
	ModeDraining Mode = "draining"
	// ModeDuplicateKey has seen another process that uses the same key.
	ModeDuplicateKey Mode = "duplicate_key"
	// ModeDiverged has computed another result for a committed block.
	ModeDiverged Mode = "diverged"
	// ModeUnsupportedVersion lacks the active rules or computes another digest for them.
	ModeUnsupportedVersion Mode = "unsupported_version"
)

// Status is a node's view of itself and its peers.
type Status struct {
	PublicKey protocol.PublicKey
	// ValidatorIndex is -1 for a follower.
	ValidatorIndex int
	Release        int
	Build          string
	// Attendance and ClockOrigin, like Storage, are added by the node. ClockOrigin is the wall time of the zero of the process's clock.
	ClockOrigin time.Time
	Attendance  map[protocol.PublicKey]Attendance
	// Slip is nil unless this process has seen the next version postponed.
	Slip      *Slip
	Supported []protocol.Version
	Mode      Mode
	// Reason explains any mode other than ModeVoting.
	Reason string
	// IsCurrent is false while the node is behind or cut off from a quorum.
	IsCurrent bool
	// CanSign means that the node is a follower whose signing record would let it vote as a validator.
	CanSign bool
	// Header is the last committed header.
	Header protocol.Header
	Round  uint32
	// NetworkHeight is the highest height that peers are known to have committed.
	NetworkHeight uint64
	PendingCount  int
	// ClockSkew is the local clock minus the median of the peers' clocks.
	ClockSkew     time.Duration
	EvidenceCount int
	Peers         []Peer
	// Progress is nil unless the node is catching up.
	Progress *Progress
	// Divergence is the latest report, or nil.
	Divergence *Divergence
	// Storage is nil in the status of a replica, to which the node adds it.
	Storage *Storage
	// Pair is nil if the signer is embedded.
	Pair *Pair
}

// Peer is a node's view of another node.
type Peer struct {
	PublicKey protocol.PublicKey
	// IsConnected also holds for a validator that is reached through Relays.
	IsConnected bool
	// IsLive means connected, not draining and recently seen voting.
	IsLive    bool
	Release   int
	Height    uint64
	RoundTrip time.Duration
	// Build is the commit that the peer last claimed, or empty.
	Build string
	// LastMessageAt is the time of the peer's last message on the process's clock, or 0.
	LastMessageAt time.Duration
	// EarliestHeight is the first block that the peer claims to hold.
	EarliestHeight uint64
	// CanSign means that the peer is a follower that reports Status.CanSign.
	CanSign bool
	// CanRelay means that the peer is a reachable validator that reports its links.
	CanRelay bool
	// Relays are the validators on the path to the peer. There are none while its direct link works.
	Relays []protocol.PublicKey
	// MissingLinks holds the indexes in Status.Peers of the online validators that the peer does not hear directly.
	MissingLinks []int
}

// Divergence reports a block for which the local result differs from the header.
type Divergence struct {
	Height    uint64        `json:"height"`
	BlockHash protocol.Hash `json:"block_hash"`
	// IsCommitted means that the block has a commit certificate, so the local
	// result is the wrong one. For a mere proposal, either side may be wrong.
	IsCommitted bool `json:"is_committed"`
	// Error is why this node rejected the block, or empty if only others did.
	Error string `json:"error,omitempty"`
	// Transaction is the first one whose result differs, or nil if none
	// explains the difference or the other side's results are not known yet.
	Transaction *DivergentTransaction `json:"transaction,omitempty"`
	Sides       []DivergenceSide      `json:"sides"`
}

// DivergentTransaction describes one transaction under both executions.
type DivergentTransaction struct {
	ID         protocol.TransactionID `json:"id"`
	Index      int                    `json:"index"`
	LocalCode  string                 `json:"local_code"`
	RemoteCode string                 `json:"remote_code"`
	// Key is the first state key whose value differs after the transaction.
	Key            protocol.Hash `json:"key,omitzero"`
	KeyDescription string        `json:"key_description,omitempty"`
	// LocalValue and RemoteValue are hexadecimal.
	LocalValue  string `json:"local_value,omitempty"`
	RemoteValue string `json:"remote_value,omitempty"`
}

// DivergenceSide is a group of validators that computed the same result.
type DivergenceSide struct {
	StateRoot    protocol.Hash `json:"state_root"`
	ReceiptsRoot protocol.Hash `json:"receipts_root"`
	IsLocal      bool          `json:"is_local"`
	Releases     []int         `json:"releases"`
	Power        uint64        `json:"power"`
}
