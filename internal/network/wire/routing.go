package wire

import (
	"encoding/binary"
	"slices"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// MaxRelayCount bounds the intermediaries of one TunnelPacket.
	MaxRelayCount = 16
	// MaxLinkStateCount keeps the largest LinkStates within its lane's limit.
	MaxLinkStateCount = 32
)

// NodeID abbreviates a public key to its first eight bytes.
type NodeID uint64

// ComputeNodeID returns the NodeID of key.
func ComputeNodeID(key protocol.PublicKey) NodeID { return NodeID(binary.BigEndian.Uint64(key[:])) }

// EncodeTo implements codec.Encoder.
func (id NodeID) EncodeTo(w *codec.Writer) { w.Uint64(uint64(id)) }

func readNodeID(r *codec.Reader) NodeID { return NodeID(r.Uint64()) }

// LinkState is a validator's signed advertisement of whom it does not hear.
type LinkState struct {
	Origin NodeID
	// Sequence orders the advertisements of Origin, across its processes.
	Sequence uint64
	// ProcessKey is the X25519 public key of the running process.
	ProcessKey   [32]byte
	Capabilities transport.Capabilities
	// Missing holds, in ascending order, the validators from which Origin receives nothing directly.
	// Release 5.1 adds the complement of the ID of each peer before release 4, which is no member's ID.
	Missing   []NodeID
	Signature protocol.Signature
}

// PassiveFlag is set in LinkState.Capabilities by a validator that needs no link states. No session offers it.
const PassiveFlag transport.Capabilities = 1 << 63

// IsPassive reports whether PassiveFlag is set.
func (s LinkState) IsPassive() bool { return s.Capabilities.Contains(PassiveFlag) }

// SessionsFlag in LinkState.Capabilities tells release 5.1 that Origin has no session with the peers in Missing. No session offers it.
const SessionsFlag transport.Capabilities = 1 << 62

// ComputeDigest returns what Signature signs.
func (s LinkState) ComputeDigest(genesis protocol.Hash) protocol.Hash {
	return s.BuildStatement(genesis).ComputeDigest()
}

// BuildStatement returns the value whose digest is signed.
func (s LinkState) BuildStatement(genesis protocol.Hash) votingkey.Statement {
	s.Signature = protocol.Signature{}
	return votingkey.Statement{Domain: protocol.DomainLinkState, Value: append(genesis[:], codec.Encode(s)...)}
}

// EncodeTo implements codec.Encoder.
func (s LinkState) EncodeTo(w *codec.Writer) {
	s.Origin.EncodeTo(w)
	w.Uint64(s.Sequence)
	w.Fixed(s.ProcessKey[:])
	w.Uint64(uint64(s.Capabilities))
	codec.WriteList(w, s.Missing)
	w.Fixed(s.Signature[:])
}

func readLinkState(r *codec.Reader) LinkState {
	state := LinkState{Origin: readNodeID(r), Sequence: r.Uint64()}
	r.Fill(state.ProcessKey[:])
	state.Capabilities = transport.Capabilities(r.Uint64())
	state.Missing = codec.ReadList(r, 2*protocol.MaxValidators, 8, readNodeID)
	r.Fill(state.Signature[:])
	if !slices.IsSorted(state.Missing) {
		r.Failf("the missing nodes of origin %016x are not in ascending order", uint64(state.Origin))
	}
	return state
}

// LinkStates carries the sender's own LinkState, and those that cannot reach the recipient directly.
type LinkStates struct{ States []LinkState }

// Kind implements Message.
func (LinkStates) Kind() Kind { return KindLinkStates }

// EncodeTo implements Message.
func (m LinkStates) EncodeTo(w *codec.Writer) { codec.WriteList(w, m.States) }

func readLinkStates(r *codec.Reader) Message {
	return LinkStates{States: codec.ReadList(r, MaxLinkStateCount, protocol.SignatureSize, readLinkState)}
}

// LinkQuery lists the validators with which the sender has no session.
// A reply names one with which the recipient has, and is omitted if there is none.
type LinkQuery struct {
	IsReply bool
	Nodes   []NodeID
}

// Kind implements Message.
func (LinkQuery) Kind() Kind { return KindLinkQuery }

// EncodeTo implements Message.
func (m LinkQuery) EncodeTo(w *codec.Writer) {
	w.Bool(m.IsReply)
	codec.WriteList(w, m.Nodes)
}

func readLinkQuery(r *codec.Reader) Message {
	return LinkQuery{IsReply: r.Bool(), Nodes: codec.ReadList(r, 2*protocol.MaxValidators, 8, readNodeID)}
}

// packetKinds keeps a relayed message on the lane of its own kind.
var packetKinds = [transport.LaneCount]Kind{KindConsensusPacket, KindBulkPacket, KindSyncPacket}

// TunnelPacket carries a message from the first node of Path to the last, through the others.
type TunnelPacket struct {
	Path []NodeID
	// Sequence increases with each TunnelPacket of the origin's process.
	Sequence    uint64
	PayloadKind Kind
	Payload     []byte
	// Tag authenticates the other fields under a key that only the two ends know.
	Tag protocol.Hash
	// Lane is implied by the TunnelPacket's kind, so a relay need not know PayloadKind.
	Lane transport.Lane
}

// Kind implements Message.
func (m TunnelPacket) Kind() Kind { return packetKinds[m.Lane] }

// EncodeTo implements Message.
func (m TunnelPacket) EncodeTo(w *codec.Writer) {
	codec.WriteList(w, m.Path)
	w.Uint64(m.Sequence)
	w.Uint8(uint8(m.PayloadKind))
	w.Bytes(m.Payload)
	m.Tag.EncodeTo(w)
}

func definePacket(lane transport.Lane) definition {
	return definition{lane, func(r *codec.Reader) Message {
		return TunnelPacket{
			Path: codec.ReadList(r, MaxRelayCount+2, 8, readNodeID), Sequence: r.Uint64(),
			PayloadKind: Kind(r.Uint8()), Payload: r.Bytes(lane.MaxPayloadBytes()), Tag: protocol.ReadHash(r), Lane: lane,
		}
	}}
}

// Echo tests and measures the path of its TunnelPacket. The reply returns along that path.
type Echo struct {
	IsReply bool
	// Nonce is copied from the request to the reply.
	Nonce uint64
	// WallTimeMs is the sender's Unix time. It and ReceivedCount are zero in a request.
	WallTimeMs uint64
	// ReceivedCount is how many packets the sender has accepted from the recipient's process.
	ReceivedCount uint64
}

// Kind implements Message.
func (Echo) Kind() Kind { return KindEcho }

// EncodeTo implements Message.
func (m Echo) EncodeTo(w *codec.Writer) {
	w.Bool(m.IsReply)
	w.Uint64(m.Nonce)
	w.Uint64(m.WallTimeMs)
	w.Uint64(m.ReceivedCount)
}

func readEcho(r *codec.Reader) Message {
	return Echo{IsReply: r.Bool(), Nonce: r.Uint64(), WallTimeMs: r.Uint64(), ReceivedCount: r.Uint64()}
}
