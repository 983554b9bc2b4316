package batch

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const claimantFileName = "claimant"

// claimStore selects the one state directory that reports a transaction of an approval as its payment.
// It decides among the runs of one user on one machine, which take part in the election as one.
//
// Each block has a directory of immutable claims with consecutive numbers. A hard link publishes
// a claim atomically and fails if its number exists, so a paused run blocks no other.
type claimStore struct {
	fs                        vfs.FS
	directory, stateDirectory string
	// isReadOnly applies existing claims without adding any.
	isReadOnly bool
}

type claim struct {
	// Claimant is the random ID of a state directory, which stays valid if that is moved.
	Claimant string `json:"claimant"`
	// Indexes are those of transactions in the block.
	Indexes []uint32 `json:"indexes"`
}

func newClaimStore(options Options) claimStore {
	return claimStore{options.FS, options.ClaimDirectory, options.Paths.StateDirectory, options.IsDryRun || options.Approval == nil}
}

// claimTransactions claims the unclaimed indexes of block, and returns those of other state directories.
// It stops at any I/O error, because a read-only home directory must not prevent a payment.
func (s claimStore) claimTransactions(block protocol.Hash, indexes []uint32) (foreignIndexes map[uint32]bool) {
	if s.directory == "" {
		return nil
	}
	claimant, err := s.loadClaimant()
	if err != nil {
		return nil
	}
	foreignIndexes = map[uint32]bool{}
	for number := 0; len(indexes) > 0; number++ {
		stored, err := s.loadOrAddClaim(filepath.Join(s.directory, block.String(), strconv.Itoa(number)), claim{claimant, indexes})
		if err != nil {
			break
		}
		for _, index := range stored.Indexes {
			foreignIndexes[index] = stored.Claimant != claimant
		}
		indexes = slices.DeleteFunc(indexes, func(index uint32) bool { _, isClaimed := foreignIndexes[index]; return isClaimed })
	}
	return foreignIndexes
}

// loadClaimant returns "" if the store is read-only and the state directory has claimed nothing.
func (s claimStore) loadClaimant() (string, error) {
	path := filepath.Join(s.stateDirectory, claimantFileName)
	if stored, err := vfs.ReadFile(s.fs, path); !errors.Is(err, fs.ErrNotExist) {
		return string(stored), err
	} else if s.isReadOnly {
		return "", nil
	}
	claimant := rand.Text()
	return claimant, vfs.WriteFileAtomically(s.fs, path, []byte(claimant))
}

// loadSharedClaimant returns a random ID that all users of the store share.
func (s claimStore) loadSharedClaimant() (string, error) {
	if s.directory == "" {
		return "", fs.ErrNotExist
	}
	stored, err := s.loadOrAddClaim(filepath.Join(s.directory, claimantFileName), claim{Claimant: rand.Text()})
	return stored.Claimant, err
}

// loadOrAddClaim returns the claim at path, which becomes proposed if there is none.
func (s claimStore) loadOrAddClaim(path string, proposed claim) (stored claim, _ error) {
	encoded, err := vfs.ReadFile(s.fs, path)
	if errors.Is(err, fs.ErrNotExist) && !s.isReadOnly {
		if err = s.addClaim(path, proposed); err == nil || errors.Is(err, fs.ErrExist) {
			encoded, err = vfs.ReadFile(s.fs, path)
		}
	}
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	return stored, err
}

func (s claimStore) addClaim(path string, proposed claim) error {
	directory, temporaryPath := filepath.Dir(path), path+"."+rand.Text()
	encoded, err := json.Marshal(proposed)
	if err != nil {
		return err
	} else if err := s.fs.MkdirAll(directory); err != nil {
		return err
	} else if err := vfs.WriteFileAtomically(s.fs, temporaryPath, encoded); err != nil {
		return err
	}
	return errors.Join(s.fs.Link(temporaryPath, path), s.fs.Remove(temporaryPath), s.fs.SyncDirectory(directory))
}
