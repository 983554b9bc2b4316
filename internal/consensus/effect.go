package consensus

import "nerova.example/ledger/protocol"

// CastVote asks the caller to sign Ballot durably, send the vote to every
// validator and pass it to AddVote. Any other events may precede that.
type CastVote struct {
	Ballot protocol.Ballot
	// Lock is set for a precommit, and must be durable before the vote is sent.
	Lock *protocol.VerifiedCertificate
}

// EnterRound asks the caller to start the timers of Round.
type EnterRound struct{ Round uint32 }

// Commit reports the certificate that decides the height. It occurs once.
type Commit struct{ Certificate *protocol.VerifiedCertificate }

// ReportEvidence reports conflicting votes, once per validator and height.
type ReportEvidence struct{ Evidence protocol.Evidence }
