package main

import (
	"crypto/sha256"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

type messageType uint8

// The votes come first, so that they index slot.voteCounts.
const (
	typePrevote messageType = iota
	typePrecommit
	typeTimeout
	typeBlock
	typeForward
)

// transferSize is the size of a compressed transfer on the wire, in bytes.
const transferSize = 156

// message is a vote, a block or a forwarded batch. Proposers do not equivocate, so a slot number identifies a block.
type message struct {
	messageType              messageType
	slotNumber, parentNumber int
	// cutoffMicroseconds is the proposer's wall time.
	cutoffMicroseconds int64
	// transferCounts has, for each origin, the length of the prefix of its transfers that the
	// block and its ancestors hold. A forwarded batch has only its sender's count.
	transferCounts []uint32
	signature      protocol.Signature
	// payloadSize bytes stand for the transfers.
	payloadSize int
	// senderIndex is not encoded.
	senderIndex int
}

func (m *message) computeDigest() protocol.Hash {
	return sha256.Sum256(fmt.Append(nil, m.messageType, m.slotNumber, m.parentNumber, m.transferCounts))
}

// EncodeTo implements codec.Encoder.
func (m *message) EncodeTo(w *codec.Writer) {
	w.Uint8(uint8(m.messageType))
	w.Uint32(uint32(m.slotNumber))
	w.Uint32(uint32(m.parentNumber))
	w.Uint64(uint64(m.cutoffMicroseconds))
	w.Uint32(uint32(len(m.transferCounts)))
	for _, count := range m.transferCounts {
		w.Uint32(count)
	}
	w.Fixed(m.signature[:])
	w.Fixed(make([]byte, m.payloadSize))
}

func decodeMessage(senderIndex int, data []byte) (*message, error) {
	r := codec.NewReader(data)
	m := &message{
		senderIndex: senderIndex, messageType: messageType(r.Uint8()), slotNumber: int(r.Uint32()), parentNumber: int(r.Uint32()),
		cutoffMicroseconds: int64(r.Uint64()), transferCounts: codec.ReadList(r, protocol.MaxValidators, 4, (*codec.Reader).Uint32),
	}
	r.Fill(m.signature[:])
	return m, r.Err()
}
