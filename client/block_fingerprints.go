package client

import (
	"hash/maphash"

	"nerova.example/ledger/protocol"
)

const fingerprintsPerPage = 64

// blockFingerprints holds four bytes of the block hash of each verified height. The seed
// is secret, so another block matches with a probability of 2^-31, whoever chooses it.
type blockFingerprints struct {
	seed  maphash.Seed
	pages map[uint64]*[fingerprintsPerPage]uint32
}

// addHash records hash, and reports false if height already has another.
func (f *blockFingerprints) addHash(height uint64, hash protocol.Hash) (isConsistent bool) {
	if f.pages == nil {
		f.seed, f.pages = maphash.MakeSeed(), map[uint64]*[fingerprintsPerPage]uint32{}
	}
	page := f.pages[height/fingerprintsPerPage]
	if page == nil {
		page = new([fingerprintsPerPage]uint32)
		f.pages[height/fingerprintsPerPage] = page
	}
	stored, fingerprint := &page[height%fingerprintsPerPage], uint32(maphash.Bytes(f.seed, hash[:]))|1
	if *stored == 0 {
		*stored = fingerprint
	}
	return *stored == fingerprint
}
