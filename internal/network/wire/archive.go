package wire

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Limits of the messages about archives.
const (
	MaxAnnouncedArchives = 64
	MaxArchiveHops       = 8
	MaxSampledHeights    = 16
)

// ArchiveMessage is a message about disk space and archives, which is handled outside the replica.
type ArchiveMessage interface {
	Message
	isArchiveMessage()
}

// ArchiveID names a node that keeps every block, and the operator that it counts for.
type ArchiveID struct {
	Operator  string
	PublicKey protocol.PublicKey
}

// EncodeTo implements codec.Encoder.
func (id ArchiveID) EncodeTo(w *codec.Writer) {
	w.ShortBytes([]byte(id.Operator))
	id.PublicKey.EncodeTo(w)
}

func readArchiveID(r *codec.Reader) ArchiveID {
	return ArchiveID{Operator: string(r.ShortBytes()), PublicKey: protocol.ReadPublicKey(r)}
}

// Archive is an archive's claim to hold the blocks from EarliestHeight to Height.
type Archive struct {
	ID                     ArchiveID
	EarliestHeight, Height uint64
	// HopCount is the number of links between the sender and the archive.
	HopCount uint8
}

// EncodeTo implements codec.Encoder.
func (a Archive) EncodeTo(w *codec.Writer) {
	a.ID.EncodeTo(w)
	w.Uint64(a.EarliestHeight)
	w.Uint64(a.Height)
	w.Uint8(a.HopCount)
}

func readArchive(r *codec.Reader) Archive {
	return Archive{ID: readArchiveID(r), EarliestHeight: r.Uint64(), Height: r.Uint64(), HopCount: r.Uint8()}
}

// RelayedObserverOffset plus a validator's index is the PauseDistance with which one validator tells another
// that it has received distance 1 from that validator. No follower adopts it, because it exceeds MaxArchiveHops.
const RelayedObserverOffset = 128

// StorageStatus replaces the sender's previous one.
type StorageStatus struct {
	// IsSpaceLow means that the sender writes into its reserved disk space.
	IsSpaceLow bool
	// PauseDistance is 0 unless that holds for more than a third of the power. It is then 1 from a
	// validator that observes it, and one more from each node that adopts it.
	PauseDistance uint8
	// Archives are those to which the sender relays an ArchiveChallenge.
	Archives []Archive
}

func (StorageStatus) isArchiveMessage() {}

// Kind implements Message.
func (StorageStatus) Kind() Kind { return KindStorageStatus }

// EncodeTo implements Message.
func (m StorageStatus) EncodeTo(w *codec.Writer) {
	w.Bool(m.IsSpaceLow)
	w.Uint8(m.PauseDistance)
	codec.WriteList(w, m.Archives)
}

func readStorageStatus(r *codec.Reader) Message {
	return StorageStatus{IsSpaceLow: r.Bool(), PauseDistance: r.Uint8(), Archives: codec.ReadList(r, MaxAnnouncedArchives, protocol.HashSize, readArchive)}
}

// ArchiveRoute is the part of an ArchiveChallenge that its ArchiveProof repeats.
type ArchiveRoute struct {
	Archive ArchiveID
	// Path holds the nodes that precede the sender of a challenge, starting with the challenger.
	Path  []protocol.PublicKey
	Nonce protocol.Hash
}

func (a ArchiveRoute) encodeRoute(w *codec.Writer) {
	a.Archive.EncodeTo(w)
	codec.WriteList(w, a.Path)
	a.Nonce.EncodeTo(w)
}

func (ArchiveRoute) isArchiveMessage() {}

func readArchiveRoute(r *codec.Reader) ArchiveRoute {
	return ArchiveRoute{Archive: readArchiveID(r), Path: codec.ReadList(r, MaxArchiveHops, protocol.HashSize, protocol.ReadPublicKey), Nonce: protocol.ReadHash(r)}
}

// ArchiveChallenge asks an archive to show that it holds the blocks from FirstHeight to LastHeight.
type ArchiveChallenge struct {
	ArchiveRoute
	FirstHeight, LastHeight uint64
	SampledHeights          []uint64
}

// Kind implements Message.
func (ArchiveChallenge) Kind() Kind { return KindArchiveChallenge }

// EncodeTo implements Message.
func (m ArchiveChallenge) EncodeTo(w *codec.Writer) {
	m.encodeRoute(w)
	w.Uint64(m.FirstHeight)
	w.Uint64(m.LastHeight)
	w.Uint32(uint32(len(m.SampledHeights)))
	for _, height := range m.SampledHeights {
		w.Uint64(height)
	}
}

func readArchiveChallenge(r *codec.Reader) Message {
	return ArchiveChallenge{
		ArchiveRoute: readArchiveRoute(r), FirstHeight: r.Uint64(), LastHeight: r.Uint64(),
		SampledHeights: codec.ReadList(r, MaxSampledHeights, 8, (*codec.Reader).Uint64),
	}
}

// ArchiveProof answers ArchiveChallenge.
type ArchiveProof struct {
	ArchiveRoute
	// Digest is the SHA-256 of the nonce, and the header, transactions and results of each sampled height.
	Digest protocol.Hash
}

// Kind implements Message.
func (ArchiveProof) Kind() Kind { return KindArchiveProof }

// EncodeTo implements Message.
func (m ArchiveProof) EncodeTo(w *codec.Writer) {
	m.encodeRoute(w)
	m.Digest.EncodeTo(w)
}

func readArchiveProof(r *codec.Reader) Message {
	return ArchiveProof{ArchiveRoute: readArchiveRoute(r), Digest: protocol.ReadHash(r)}
}
