package wire_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

func buildSamples(tb testing.TB) []wire.Message {
	tb.Helper()
	key := protocol.NewKeyFromSeed([32]byte{1})
	transaction, err := protocol.NewBody(protocol.Hash{}, 1, 2, protocol.Transfer{Amount: protocol.NewAmount(3)}, key.PublicKey()).Sign(key)
	require.NoError(tb, err)
	transactions := protocol.Transactions{transaction}
	// A hint may have either sign, so the sample does not compute it.
	hints, err := hex.DecodeString("e28ea3d14b2ba4d87a04ef141d6fd62808b913d051b0a95cdb05cd893a09045c935ab5202bc60559790f6699b7625e615e3ad06a0d9e4f59098b18803c074d3b")
	require.NoError(tb, err)
	hinted := sigverify.HintedList{{Transaction: transaction, Hints: hints}}
	header := protocol.Header{Version: 1, Height: 5, TransactionCount: 1, PayloadHash: transactions.ComputeHash()}
	block := &protocol.Block{Header: header, Transactions: transactions}
	prevote := protocol.Vote{Ballot: protocol.Ballot{Version: 1, Height: 5, Type: protocol.VotePrevote, BlockHash: header.ComputeHash()}}
	proposal := prevote
	proposal.Type = protocol.VoteProposal
	certificate := protocol.Certificate{Ballot: prevote.Ballot, Signatures: []protocol.CertificateSignature{{ValidatorIndex: 2}}}
	_, shards, err := broadcast.EncodeSegment(protocol.Hash{}, key, broadcast.SegmentHeader{DataShardCount: 1, Relays: []uint16{1, 2}}, broadcast.FormatPlain.EncodePayload(hinted))
	require.NoError(tb, err)
	// The compressor's output depends on the architecture, so this is a block of one literal.
	list := codec.Encode(transactions)
	packed := append([]byte{0, 0, 0, 0, byte(len(list) + 4), byte(len(list)), 1, 60 << 2, byte(len(list) - 1)}, list...)
	packedShard := &broadcast.Shard{Data: packed, Header: broadcast.SegmentHeader{
		Size: uint32(len(packed)), UnpackedSize: uint32(len(list)), DataShardCount: 1, Relays: []uint16{1},
		Root: protocol.NewMerkleTree([]protocol.Hash{protocol.ComputeHash(protocol.DomainShard, packed)}).Root(),
	}}
	reference := wire.Reference{Height: 5, Hash: protocol.Hash{9}}
	validators, err := protocol.NewValidatorSet([]protocol.Validator{{PublicKey: key.PublicKey(), Power: 1, Operator: "a"}})
	require.NoError(tb, err)
	transition := protocol.CertifiedHeader{Header: protocol.Header{Height: 5, NextValidatorsHash: validators.Hash()}, Certificate: certificate}
	route := wire.ArchiveRoute{Archive: wire.ArchiveID{Operator: "a", PublicKey: key.PublicKey()}, Path: []protocol.PublicKey{{2}}, Nonce: protocol.Hash{3}}
	position := wire.Position{Lane: wire.LaneID{Term: 1, Owner: 2, Nonce: 3}, Sequence: 4}
	ranges := wire.Ranges{{Position: position, Count: 2, Tip: protocol.Hash{5}}, {Position: wire.Position{Lane: position.Lane, Sequence: 5}, Count: 1}}
	rangeProposal := wire.Proposal{Vote: proposal, Header: header, Contents: wire.Contents{Ranges: ranges, Excluded: wire.Bitmap{5}}}
	packedList := wire.PackedList{Data: packed, Transactions: transactions, Hints: []sigverify.Hints{nil}}
	batch := wire.NewBatch(wire.BatchHeader{Position: position, Previous: protocol.Hash{6}, Settled: 1, CutAtMs: 2, Limit: wire.LimitWindow, Relays: []uint16{7, 8}}, packedList)
	batch.Signature[0] = 9
	return []wire.Message{
		wire.LaneForward{Term: 1, PackedList: packedList},
		batch,
		wire.BatchRequest{Position: position, Hash: protocol.Hash{5}},
		wire.BatchUnavailable{Position: position},
		wire.BatchAcknowledgement{Position: position, BacklogMs: 5},
		wire.Tips{Height: 5, Positions: []wire.Position{position}},
		wire.Prefix{Height: 5, ParentHash: protocol.Hash{6}, Ranges: ranges},
		rangeProposal,
		wire.Outline{Height: 5, Round: 1, TimeMs: 2, NextVersion: 3, TransactionCount: 4, Contents: rangeProposal.Contents},
		wire.Votes{Votes: []protocol.Vote{prevote}, Proposals: []wire.Proposal{rangeProposal}, Certificate: &certificate},
		wire.AddressRequest{Known: []wire.AddressVersion{{PublicKey: key.PublicKey(), Sequence: 7}}},
		wire.Addresses{Records: []wire.AddressRecord{{Address: "localhost:7400", Signature: protocol.Signature{1}}}},
		wire.LinkStates{States: []wire.LinkState{{Origin: 1, Sequence: 2, ProcessKey: [32]byte{3}, Capabilities: 4, Missing: []wire.NodeID{5, 6}, Signature: protocol.Signature{7}}}},
		wire.TunnelPacket{Path: []wire.NodeID{1, 2, 3}, Sequence: 4, PayloadKind: wire.KindVote, Payload: []byte{5}, Tag: protocol.Hash{6}},
		wire.TunnelPacket{Path: []wire.NodeID{1, 2, 3}, PayloadKind: wire.KindShard, Payload: []byte{5}, Lane: wire.KindShard.Lane()},
		wire.TunnelPacket{Path: []wire.NodeID{1, 2, 3}, PayloadKind: wire.KindBody, Payload: []byte{5}, Lane: wire.KindBody.Lane()},
		wire.Echo{IsReply: true, Nonce: 2, WallTimeMs: 3, ReceivedCount: 4},
		wire.VoteRequest{Height: 5, Round: 1, Held: [...]wire.Bitmap{{1}, {2}, {3}, {4}}},
		wire.Votes{
			Votes: []protocol.Vote{prevote}, Certificate: &certificate,
			Proposals: []wire.Proposal{{Vote: proposal, Header: header, Contents: wire.Contents{Segments: []protocol.Hash{{1}}, Excluded: wire.Bitmap{5}}}},
		},
		wire.Complaint{Height: 5, Round: 1},
		wire.ProposalIntent{Height: 5},
		wire.LinkQuery{IsReply: true, Nodes: []wire.NodeID{7}},
		wire.Vote{Vote: prevote, Acknowledged: wire.Bitmap{5}},
		wire.Bundle{
			Height: 5, Stage: wire.BundleShare, Certificate: &certificate,
			Votes: []wire.Signed[protocol.Ballot]{{Statement: certificate.Ballot, Signatures: certificate.Signatures}},
			Notices: []wire.Signed[wire.Notice]{
				{Statement: wire.Notice{Type: wire.NoticeComplaint, Sequence: 2, Height: 5, Round: 1}, Signatures: certificate.Signatures},
				{Statement: wire.Notice{Type: wire.NoticeAcknowledgement, Sequence: 1, Acknowledged: "\x05"}, Signatures: certificate.Signatures},
			},
		},
		wire.Hello{Nonce: 1},
		wire.FollowerStatus{CanSign: true},
		wire.Build{Commit: "9f37e242+modified"},
		wire.Heartbeat{Height: 7, AcknowledgedHeight: 8},
		wire.Lease{Nonce: 1, Height: 2, DurationMs: 3},
		wire.HelloReply{Nonce: 1, Height: 2, LastVote: &prevote},
		wire.HelloReply{Nonce: 1, Height: 2, LastVote: &prevote, ParentVote: &prevote},
		wire.Status{Height: 1, EarliestHeight: 2, ProposeFrom: 3, ProposeUntil: 4, Release: 5, Versions: []protocol.VersionDigest{{Version: 1}}},
		wire.Vote{Vote: prevote, Certificate: &certificate},
		wire.Proposal{Vote: proposal, Header: header, Contents: wire.Contents{Segments: []protocol.Hash{{1}}, Excluded: wire.Bitmap{5}}},
		wire.Dispute{Reference: reference, StateRoot: protocol.Hash{1}, Causes: wire.Bitmap{1}, Dependents: wire.Bitmap{2}},
		wire.Outline{Height: 5, Round: 1, TimeMs: 2, NextVersion: 3, TransactionCount: 4, Contents: wire.Contents{Segments: []protocol.Hash{{1}}, Excluded: wire.Bitmap{5}}},
		wire.Forward{Height: 5, IsLast: true, RequestedCount: 3, Transactions: hinted},
		wire.Forward{Height: 5, IsLast: true, RequestedCount: 3, Transactions: sigverify.HintedList{{Transaction: transaction}}, Packed: packed},
		wire.Shard{Shard: packedShard},
		wire.Credit{Height: 5, Count: 2},
		wire.Shard{Shard: shards[1]},
		wire.SegmentRequest{Reference: reference},
		wire.BodyRequest{Reference: reference},
		wire.Body{Block: block},
		wire.ResultsRequest{Reference: reference},
		wire.Results{Reference: reference, Results: []protocol.Result{{ID: transaction.ID(), Code: 1}}},
		wire.StateChangesRequest{Reference: reference, Index: 3},
		wire.StateChanges{Reference: reference, Changes: []rules.StateChange{{Key: protocol.Hash{1}, After: []byte{2}}}},
		wire.BlockRequest{Height: 5},
		wire.Block{Block: block, Certificate: certificate},
		wire.BlockUnavailable{Height: 5},
		wire.HeaderRequest{AfterHeight: 4, Height: 5},
		wire.Headers{Headers: []protocol.CertifiedHeader{transition}},
		wire.SnapshotQuery{RequestID: 1, AfterHeight: 2, RetainHeight: new(uint64(3))},
		wire.SnapshotOffer{
			RequestID: 1, Transitions: []protocol.Checkpoint{{CertifiedHeader: transition, NextValidators: validators}},
			Head: transition, EarliestHeight: 2, Snapshots: []protocol.CertifiedHeader{transition},
		},
		wire.ChunkRequest{RequestID: 1, Height: 2, Prefix: trie.Prefix{Depth: 3}, Known: []trie.KnownLeaf{{Hash: protocol.Hash{1}}}},
		wire.Chunk{RequestID: 1, Omitted: wire.Bitmap{1}, Chunk: &trie.Chunk{Prefix: trie.Prefix{Depth: 1}, Siblings: []protocol.Hash{{1}}, Entries: trie.List{2}}},
		wire.RecordRequest{RequestID: 1, Height: 2, IncludesTransactions: true},
		wire.Record{RequestID: 1, Block: transition, Transactions: transactions, Results: []protocol.Result{{Code: 1}}, NextValidators: validators},
		wire.StorageStatus{IsSpaceLow: true, PauseDistance: 2, Archives: []wire.Archive{{ID: route.Archive, EarliestHeight: 3, Height: 4, HopCount: 5}}},
		wire.ArchiveChallenge{ArchiveRoute: route, FirstHeight: 4, LastHeight: 7, SampledHeights: []uint64{5, 6}},
		wire.ArchiveProof{ArchiveRoute: route, Digest: protocol.Hash{4}},
		wire.SnapshotRefusal{RequestID: 1},
	}
}

func TestMessagesRoundTripAndRejectTrailingBytes(t *testing.T) {
	for _, expected := range buildSamples(t) {
		actual, err := wire.Decode(expected.Kind(), codec.Encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = wire.Decode(expected.Kind(), append(codec.Encode(expected), 0))
		require.ErrorIs(t, err, codec.ErrMalformed)
	}
}

func TestUnknownKindIsDistinctFromMalformed(t *testing.T) {
	_, err := wire.Decode(200, nil)
	require.ErrorIs(t, err, wire.ErrUnknownKind)
}

func FuzzDecode(f *testing.F) {
	for _, message := range buildSamples(f) {
		f.Add(uint8(message.Kind()), codec.Encode(message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if message, err := wire.Decode(wire.Kind(kind), payload); err == nil {
			require.Equal(t, payload, codec.Encode(message))
		}
	})
}
