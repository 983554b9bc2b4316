package discovery

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	bookFormatVersion = 1
	// maxRecordCount exceeds the number of admitted keys: three validator sets and
	// the configured nodes. A full book drops the records of all other keys.
	maxRecordCount = 4*protocol.MaxValidators + config.MaxPeerNodes
)

// book holds the latest verified record of each key.
type book map[protocol.PublicKey]wire.AddressRecord

// EncodeTo implements codec.Encoder.
func (b book) EncodeTo(w *codec.Writer) {
	w.Uint8(bookFormatVersion)
	codec.WriteList(w, slices.Collect(maps.Values(b)))
}

func readBook(r *codec.Reader) book {
	if version := r.Uint8(); version != bookFormatVersion {
		r.Failf("format version is %d, expected %d", version, bookFormatVersion)
	}
	records := book{}
	for _, record := range codec.ReadList(r, maxRecordCount, protocol.SignatureSize, wire.ReadAddressRecord) {
		records[record.PublicKey] = record
	}
	return records
}

// loadBook returns an empty book for a missing file. The signatures were
// verified before the file was written, so only its checksum is checked.
func loadBook(fileSystem vfs.FS, path string) (book, error) {
	contents, err := vfs.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return book{}, nil
	} else if err != nil {
		return nil, err
	}
	encoded, isValid := checksum.Strip(contents)
	if !isValid {
		return nil, errors.New("checksum mismatch")
	}
	return codec.Decode(encoded, readBook)
}

// HasSavedRecord reports whether the book at path is readable and holds a record that key has signed.
func HasSavedRecord(fileSystem vfs.FS, path string, key protocol.PublicKey) bool {
	records, _ := loadBook(fileSystem, path) // A damaged book has no records.
	_, isFound := records[key]
	return isFound
}

func verifyRecord(genesis protocol.Hash, record wire.AddressRecord) error {
	if !record.PublicKey.Verify(record.ComputeDigest(genesis), record.Signature) {
		return fmt.Errorf("address record of %s has an invalid signature", record.PublicKey)
	}
	return config.ValidateAdvertisedAddress("address", record.Address)
}
