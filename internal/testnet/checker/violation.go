package checker

import "fmt"

// Kind names the promise or invariant that a Violation breaks.
type Kind string

// The kinds of violations. docs/checker.md defines each.
const (
	KindInvalidCertificate Kind = "invalid_certificate"
	KindInvalidBlock       Kind = "invalid_block"
	KindFork               Kind = "fork"
	KindConflictingVotes   Kind = "conflicting_votes"
	KindLostTransaction    Kind = "lost_transaction"
	KindLostBlock          Kind = "lost_block"
	KindReadGap            Kind = "read_gap"
	KindStaleRead          Kind = "stale_read"
	KindLiveness           Kind = "liveness"
	KindFeatureGate        Kind = "feature_gate"
	KindEarlyActivation    Kind = "early_activation"
	KindDivergence         Kind = "divergence"
	KindDuplicateExecution Kind = "duplicate_execution"
	KindDoublePayment      Kind = "double_payment"
	KindUnsentTransaction  Kind = "unsent_transaction"
	KindInvalidTransaction Kind = "invalid_transaction"
	KindWrongResult        Kind = "wrong_result"
	KindWrongRefusal       Kind = "wrong_refusal"
	KindWrongBalance       Kind = "wrong_balance"
	KindCrash              Kind = "crash"
	KindUnreadableData     Kind = "unreadable_data"
	KindIncompleteCheck    Kind = "incomplete_check"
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
