package checker

import "fmt"

// Kind names the promise or invariant that a Violation breaks.
type Kind string

// The kinds of violations.
const (
	// KindInvalidCertificate means that any node stores a certificate with a bad signature, too little
	// power, or a version or validator set that the parent does not name.
	KindInvalidCertificate Kind = "invalid_certificate"
	// KindInvalidBlock means that transactions or results do not match the header, time does not
	// increase, or the version falls.
	KindInvalidBlock Kind = "invalid_block"
	// KindFork means that two nodes, receipts or reads differ at one height, or a header does not name
	// its parent.
	KindFork Kind = "fork"
	// KindConflictingVotes means that certificates of one round name two blocks, or a node has an
	// entry in evidence.jsonl.
	KindConflictingVotes Kind = "conflicting_votes"
	// KindLostTransaction means that a receipt's transaction is not at that height and index. This
	// covers resubmissions.
	KindLostTransaction Kind = "lost_transaction"
	// KindLostBlock means that a block that a client saw is on no node at the end, or a node's state
	// is ahead of its log.
	KindLostBlock Kind = "lost_block"
	// KindReadGap means that a block stream skips or repeats a height, also across nodes.
	KindReadGap Kind = "read_gap"
	// KindStaleRead means that a balance is older than a receipt, block or balance that the same
	// client returned before the read began.
	KindStaleRead Kind = "stale_read"
	// KindLiveness means that a connected quorum of online validators commits nothing within
	// commitDelayLimits.
	KindLiveness Kind = "liveness"
	// KindFeatureGate means that a block has a format above its version, or a line outside the
	// activationWindow gets the wrong answer for its format.
	KindFeatureGate Kind = "feature_gate"
	// KindEarlyActivation means that a version is confirmed before the threshold of power has signaled
	// it for the whole delay.
	KindEarlyActivation Kind = "early_activation"
	// KindDivergence means that a node reports a divergence, or stores a state root other than its
	// header's.
	KindDivergence Kind = "divergence"
	// KindDuplicateExecution means that an ID is committed twice, whatever its results.
	KindDuplicateExecution Kind = "duplicate_execution"
	// KindDoublePayment means that two signed copies of one keyed payment succeed, even if different
	// machines sent them or no client got an answer. Copies are related by trace line, not by key.
	// It also means that calls of PayOnce with one payer and ID paid twice, or that a hold began or ended twice.
	KindDoublePayment Kind = "double_payment"
	// KindLateRelease means that the funds of a hold are still held maxReleaseDelayMs after its deadline.
	KindLateRelease Kind = "late_release"
	// KindUnsentTransaction means that a block has a client transaction that no history lists. Blocks
	// that were on disk before the run are exempt.
	KindUnsentTransaction Kind = "unsent_transaction"
	// KindInvalidTransaction means that a committed transaction is malformed, expired, wrongly signed
	// or for another network.
	KindInvalidTransaction Kind = "invalid_transaction"
	// KindWrongResult means that a committed result differs from the model's, or a client's from the
	// committed one, or that PayOnce paid other contents or reported a false status.
	KindWrongResult Kind = "wrong_result"
	// KindWrongRefusal means that a valid line is refused for its content, or a transaction executes
	// despite a final refusal such as expired, or despite any refusal of the only line that sent it.
	KindWrongRefusal Kind = "wrong_refusal"
	// KindWrongBalance means that a balance that a client read, or any stored balance, cumulative
	// debit or supply, differs from the model's.
	KindWrongBalance Kind = "wrong_balance"
	// KindCrash means that a node exits without being told to.
	KindCrash Kind = "crash"
	// KindUnreadableData means that a block log, state store or report is damaged.
	KindUnreadableData Kind = "unreadable_data"
	// KindIncompleteCheck means that a node's summary or timeline, a history, a signature shard or
	// the model is missing, or that a client machine did not read every block with answers or client transactions.
	KindIncompleteCheck Kind = "incomplete_check"
)

// Violation is one breach of a promise.
type Violation struct {
	Kind    Kind   `json:"kind"`
	Message string `json:"message"`
	// OmittedCount is the number of further violations of this kind that are not listed.
	OmittedCount uint64 `json:"omitted_count,omitempty"`
}

func (v Violation) String() string {
	if v.OmittedCount > 0 {
		return fmt.Sprintf("%s: %s (and %d more)", v.Kind, v.Message, v.OmittedCount)
	}
	return fmt.Sprintf("%s: %s", v.Kind, v.Message)
}

// maxViolationsPerKind keeps summaries small when one defect repeats millions of times.
const maxViolationsPerKind = 10

// Violations lists at most maxViolationsPerKind of each kind and counts the rest.
type Violations []Violation

func (list *Violations) addf(kind Kind, format string, arguments ...any) {
	list.merge(Violation{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
}

func (list *Violations) merge(violations ...Violation) {
	for _, violation := range violations {
		var count, lastIndex int
		for index, listed := range *list {
			if listed.Kind == violation.Kind {
				count, lastIndex = count+1, index
			}
		}
		if count < maxViolationsPerKind {
			*list = append(*list, violation)
		} else {
			(*list)[lastIndex].OmittedCount += 1 + violation.OmittedCount
		}
	}
}
