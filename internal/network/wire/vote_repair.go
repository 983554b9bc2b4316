package wire

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// MaxRepairedProposalCount bounds the proposals in one Votes.
const MaxRepairedProposalCount = 3

// VoteRequest asks for the votes of Round and of later rounds that the sender lacks.
type VoteRequest struct {
	Height uint64
	Round  uint32
	// Held has the indexes of the validators whose vote the sender holds, for each
	// vote type from protocol.VoteProposal to protocol.VoteTimeout.
	Held [protocol.VoteTimeout - protocol.VoteProposal + 1]Bitmap
}

// Kind implements Message.
func (VoteRequest) Kind() Kind { return KindVoteRequest }

// EncodeTo implements Message.
func (m VoteRequest) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	w.Uint32(m.Round)
	for _, held := range m.Held {
		w.Bytes(held)
	}
}

func readVoteRequest(r *codec.Reader) Message {
	request := VoteRequest{Height: r.Uint64(), Round: r.Uint32()}
	for index := range request.Held {
		request.Held[index] = readBitmap(r)
	}
	return request
}

// Votes answers VoteRequest with unverified votes of any validators.
type Votes struct {
	Votes     []protocol.Vote
	Proposals []Proposal
	// Certificate accompanies timeouts: the sender's highest prevote certificate.
	Certificate *protocol.Certificate
}

// Kind implements Message.
func (m Votes) Kind() Kind {
	if slices.ContainsFunc(m.Proposals, Proposal.hasRanges) {
		return KindRangeVotes
	}
	return KindVotes
}

// EncodeTo implements Message.
func (m Votes) EncodeTo(w *codec.Writer) {
	codec.WriteList(w, m.Votes)
	w.Uint32(uint32(len(m.Proposals)))
	for _, proposal := range m.Proposals {
		writeProposal(w, proposal, m.Kind() == KindRangeVotes)
	}
	writeOptional(w, m.Certificate)
}

func readVotes(r *codec.Reader, usesRanges bool) Votes {
	return Votes{
		Votes: codec.ReadList(r, 3*protocol.MaxValidators, protocol.SignatureSize, protocol.ReadVote),
		Proposals: codec.ReadList(r, MaxRepairedProposalCount, protocol.SignatureSize, func(r *codec.Reader) Proposal {
			return readProposal(r, usesRanges)
		}),
		Certificate: readOptional(r, protocol.ReadCertificate),
	}
}
