package signer

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// signUntilFailure signs two heights of three rounds. It returns the last ballot signed and the
// one that failed, if any.
func signUntilFailure(signer *Signer) (signed, failed protocol.Ballot, err error) {
	for step := range 24 {
		ballot := newBallot(uint64(1+step/12), uint32(step/4%3), protocol.VoteType(1+step%4), 1)
		if err := signBallot(signer, ballot); err != nil {
			return signed, ballot, err
		}
		signed = ballot
	}
	return signed, protocol.Ballot{}, nil
}

func TestCrashAtEveryOperationKeepsReleasedBallots(t *testing.T) {
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(20) {
			fs, signer := createSigner(t)
			fs.FailAfter(operationCount)
			signed, failed, err := signUntilFailure(signer)
			if isComplete = err == nil; !isComplete {
				require.ErrorIs(t, err, memfs.ErrInjected)
			}
			fs.Crash(seed * uint64(operationCount+1))
			recovered := openSigner(t, fs)
			require.True(t, recovered.HasRecord(), "a torn write must not need a fence")
			require.NoError(t, recovered.Defect())
			require.True(t, recovered.Record().Covers(signed))
			if isComplete || recovered.Record().GetLastBallot() != failed {
				require.Equal(t, signer.Record(), recovered.Record())
			}
		}
	}
}

func TestRandomFaultsNeverLoseReleasedBallot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, signer := createSigner(t)
		released := map[int]protocol.Ballot{}
		step := 0
		t.Repeat(map[string]func(*rapid.T){
			"sign": func(t *rapid.T) {
				step = max(step+rapid.IntRange(-1, 3).Draw(t, "advance"), 0)
				ballot := newBallot(uint64(1+step/12), uint32(step/4%3), protocol.VoteType(1+step%4), rapid.ByteMax(1).Draw(t, "block"))
				fs.FailAfter(rapid.IntRange(0, 6).Draw(t, "operation count"))
				if signBallot(signer, ballot) != nil {
					return
				}
				if earlier, isSigned := released[step]; isSigned {
					require.Equal(t, earlier, ballot)
				}
				released[step] = ballot
			},
			"restart": func(t *rapid.T) {
				if fs.Kill(); rapid.Bool().Draw(t, "is power loss") {
					fs.Crash(rapid.Uint64().Draw(t, "seed"))
				}
				signer = openSigner(t, fs)
				require.True(t, signer.HasRecord())
				require.NoError(t, signer.Defect())
				for _, ballot := range released {
					require.True(t, signer.Record().Covers(ballot))
				}
			},
		})
	})
}

// A failed ballot may be on the disk, so signing an earlier one lowers the record.
func TestInterruptedLoweringNeverLeavesTheMarkAhead(t *testing.T) {
	for operationCounts := range 6 * 6 * 6 * 6 {
		fs, signer := createSigner(t)
		for _, voteType := range []protocol.VoteType{3, 2, 1, 1} {
			fs.FailAfter(operationCounts % 6)
			operationCounts /= 6
			_ = signBallot(signer, newBallot(1, 0, voteType, 0)) // Most calls fail.
		}
		fs.Crash(0)
		require.NoError(t, openSigner(t, fs).Defect())
	}
}

func TestWriteTornAtEveryByteIsNotCorruption(t *testing.T) {
	// The values have the largest size that the slot accepts.
	const valueSize = (minSlotSize/sectorSize-1)*sectorPayloadSize - 4 - bindingSize
	require.Equal(t, minSlotSize, computeSlotSize(valueSize))
	require.Greater(t, computeSlotSize(valueSize+1), minSlotSize)
	var values, slots [3][]byte
	for sequence := range values {
		values[sequence] = bytes.Repeat([]byte{byte(sequence)}, valueSize)
		slots[sequence] = encodeSlot(values[sequence], fileBinding{stepFile: vfs.FileIdentity{Generation: 1}}, uint64(sequence), minSlotSize)
	}
	for writtenSize := range minSlotSize {
		actual, _, err := decodeSlotFile(slices.Concat(slots[2][:writtenSize], slots[0][writtenSize:], slots[1]))
		require.NoError(t, err)
		require.Contains(t, values[1:], actual)
	}
}

func TestCorruptionNeverRevertsRecordSilently(t *testing.T) {
	initial, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newBallot(1, 0, protocol.VotePrevote, 1)))
	require.NoError(t, signBallot(signer, newBallot(1, 0, protocol.VotePrecommit, 1)))
	contents, err := vfs.ReadFile(initial, recordPath)
	require.NoError(t, err)
	requireCurrentOrFenced := func(damaged []byte) {
		fs := initial.CloneImage()
		file, err := fs.Open(recordPath, vfs.CreateOrTruncate)
		require.NoError(t, err)
		vfs.Preallocate(file) // Damage to the medium frees no block, unlike the truncation above.
		require.NoError(t, vfs.WriteDurably(file, damaged, 0))
		recovered := openSigner(t, fs)
		if recovered.HasRecord() {
			require.Equal(t, signer.Record(), recovered.Record())
			return
		}
		require.ErrorIs(t, recovered.Defect(), ErrCorrupt)
		require.ErrorIs(t, signBallot(recovered, newBallot(1, 0, protocol.VotePrecommit, 2)), ErrFenced)
		require.NoError(t, errors.Join(recovered.setFence(3), signBallot(recovered, newBallot(4, 0, protocol.VotePrevote, 1))))
	}
	for offset := range contents {
		damaged := slices.Clone(contents)
		damaged[offset] ^= 1 << (offset % 8)
		requireCurrentOrFenced(damaged)
	}
	for start := 0; start < len(contents); start += sectorSize {
		requireCurrentOrFenced(contents[:start])
		for end := start + sectorSize; end <= len(contents); end += sectorSize {
			requireCurrentOrFenced(slices.Concat(contents[:start], make([]byte, end-start), contents[end:]))
		}
	}
}

func TestFullDiskReleasesNoSignature(t *testing.T) {
	fs, signer := createSigner(t)
	fs.SetCapacity(fs.UsedSize())
	precommit := newBallot(1, 0, protocol.VotePrecommit, 1)
	signature, err := signer.signBallot(precommit, newLock(precommit, protocol.MaxValidators))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorContains(t, err, recordPath)
	require.Zero(t, signature)
	require.Empty(t, signer.Record().Ballots)

	fs.SetCapacity(memfs.Unlimited)
	_, err = signer.signBallot(precommit, newLock(precommit, protocol.MaxValidators))
	require.NoError(t, err)
	fs.Crash(0)
	require.Equal(t, signer.Record(), openSigner(t, fs).Record())
}

func FuzzSlotFile(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(minSlotSize), make([]byte, sectorSize))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		contents := slices.Concat(encodeSlot([]byte("old"), fileBinding{}, 4, minSlotSize), encodeSlot([]byte("new"), fileBinding{}, 5, minSlotSize))
		copy(contents[int(offset)%len(contents):], damage)
		if value, _, err := decodeSlotFile(contents); string(value) != "new" {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		if value, _, err := decodeSlotFile(damage); value == nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func FuzzStoredRecord(f *testing.F) {
	ballot := newBallot(1, 0, protocol.VotePrecommit, 1)
	f.Add(codec.Encode(storedRecord{Record: Record{Ballots: []protocol.Ballot{ballot}, Lock: newLock(ballot, 1)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := codec.Decode(data, readStoredRecord); err == nil {
			require.Equal(t, data, codec.Encode(record))
		}
	})
}
