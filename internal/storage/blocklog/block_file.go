package blocklog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol/codec"
)

const (
	formatVersion       = 1
	blockFileMagic      = "NRVBLOCK"
	blockFileExtension  = ".blocks"
	blockFileHeaderSize = int64(len(blockFileMagic) + 2 + 4*8 + checksum.Size)
	footerTrailerSize   = 4 + checksum.Size
)

// blockFileName holds both search keys of a block file, so a directory listing is enough to find the
// file of any height or expiry bucket.
type blockFileName struct {
	firstHeight uint64
	// firstPendingBucket is that of the record before this block file.
	firstPendingBucket uint64
}

func (n blockFileName) String() string {
	return fmt.Sprintf("%020d-%d%s", n.firstHeight, n.firstPendingBucket, blockFileExtension)
}

func parseBlockFileName(fileName string) (name blockFileName, isValid bool) {
	height, bucket, _ := strings.Cut(strings.TrimSuffix(fileName, blockFileExtension), "-")
	// The comparison below detects a parsing failure.
	name.firstHeight, _ = strconv.ParseUint(height, 10, 64)
	name.firstPendingBucket, _ = strconv.ParseUint(bucket, 10, 64)
	return name, name.String() == fileName
}

type blockFileHeader struct {
	// marker starts every record of the block file. It is secret, so the bytes of a transaction
	// cannot be mistaken for a record during recovery.
	marker uint64
	// previousHeight is the last height of the previous block file. It reveals a missing file.
	previousHeight uint64
	bounds
}

// bounds says from which heights a log is complete, unless it was pruned.
type bounds struct {
	// firstContiguousHeight is the first height after the most recent gap.
	firstContiguousHeight uint64
	// firstBodyHeight is the first height after the most recent snapshot.
	firstBodyHeight uint64
}

func (h blockFileHeader) encodeHeader() []byte {
	w := codec.Writer(blockFileMagic)
	w.Uint16(formatVersion)
	for _, field := range [...]uint64{h.marker, h.previousHeight, h.firstContiguousHeight, h.firstBodyHeight} {
		w.Uint64(field)
	}
	return checksum.Append(w)
}

func readFormatVersion(r *codec.Reader) {
	if version := r.Uint16(); version != formatVersion {
		r.Failf("format version is %d, this release supports %d", version, formatVersion)
	}
}

// blockFile is the immutable metadata of one file. Every stored block file has at least one record.
type blockFile struct {
	blockFileHeader
	path      string
	summaries []summary
}

// getLastSummary returns the zero summary if the block file has no record.
func (s *blockFile) getLastSummary() summary {
	if len(s.summaries) == 0 {
		return summary{}
	}
	return s.summaries[len(s.summaries)-1]
}

func (s *blockFile) computeEndOffset() int64 {
	if len(s.summaries) == 0 {
		return blockFileHeaderSize
	}
	return s.summaries[len(s.summaries)-1].computeEndOffset()
}

// withSummary shares the receiver's array, whose readers never look beyond their own length.
func (s *blockFile) withSummary(added summary) *blockFile {
	return &blockFile{s.blockFileHeader, s.path, append(s.summaries, added)}
}

func (s *blockFile) encodeFooter() []byte {
	w := make(codec.Writer, 0, len(s.summaries)*summarySize+footerTrailerSize)
	for index := range s.summaries {
		s.summaries[index].EncodeTo(&w)
	}
	w.Uint32(uint32(len(s.summaries)))
	return checksum.Append(w)
}

// blockFileReader is a block file that is open for reading.
type blockFileReader struct {
	vfs.File
	path string
}

// readBlockFile opens path for one call of read. Opening costs microseconds, and in exchange no
// descriptor outlives a read: none needs reference counting, and pruning frees space at once.
func readBlockFile[T any](fs vfs.FS, path string, read func(blockFileReader) (T, error)) (value T, err error) {
	file, err := fs.Open(path, vfs.ReadOnly)
	if err != nil {
		return value, classifyReadError(path, err)
	}
	value, err = read(blockFileReader{file, path})
	return value, errors.Join(err, file.Close())
}

func (f blockFileReader) readRange(offset, size int64) ([]byte, error) {
	data, err := vfs.ReadRange(f, offset, size)
	if errors.Is(err, io.EOF) {
		return nil, newCorruptionError(f.path, "file ends before offset %d", offset+size)
	}
	return data, classifyReadError(f.path, err)
}

// readSections returns the verified bytes of the sections first through last.
func (f blockFileReader) readSections(record *summary, first, last section) ([]byte, error) {
	if record.isLost {
		return nil, newCorruptionError(f.path, "block %d is unreadable", record.height)
	}
	offset := record.computeSectionOffset(first)
	data, err := f.readRange(offset, record.computeSectionOffset(last+1)-offset)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(data)
	for index := first; index <= last; index++ {
		if extent := record.sections[index]; checksum.Compute(r.Fixed(int(extent.size))) != extent.checksum {
			return nil, newCorruptionError(f.path, "checksum mismatch in the %s of block %d", sectionNames[index], record.height)
		}
	}
	return data, nil
}

// readHeader returns a block file without summaries.
func (f blockFileReader) readHeader() (*blockFile, error) {
	encoded, err := f.readRange(0, blockFileHeaderSize)
	if err != nil {
		return nil, err
	}
	fields, isValid := checksum.Strip(encoded)
	r := codec.NewReader(fields)
	if !isValid || string(r.Fixed(len(blockFileMagic))) != blockFileMagic {
		return nil, newCorruptionError(f.path, "invalid block file header")
	}
	if readFormatVersion(r); r.Err() != nil {
		return nil, fmt.Errorf("%s: %w", f.path, r.Err())
	}
	return &blockFile{blockFileHeader: blockFileHeader{r.Uint64(), r.Uint64(), bounds{r.Uint64(), r.Uint64()}}, path: f.path}, nil
}

// readSealedBlockFile loads the summaries from the footer.
func (f blockFileReader) readSealedBlockFile(firstHeight uint64) (*blockFile, error) {
	sealed, err := f.readHeader()
	if err != nil {
		return nil, err
	}
	footer, footerOffset, err := f.readFooter()
	if err != nil {
		return nil, err
	}
	sealed.summaries = make([]summary, 0, len(footer)/summarySize)
	for r := codec.NewReader(footer); r.Len() >= summarySize; {
		if err := sealed.addSummary(readSummary(r, sealed.computeEndOffset()), firstHeight); err != nil {
			return nil, err
		}
	}
	if len(sealed.summaries) == 0 || sealed.computeEndOffset() != footerOffset {
		return nil, newCorruptionError(f.path, "footer at offset %d does not describe the preceding records", footerOffset)
	}
	return sealed, nil
}

func (f blockFileReader) readFooter() (footer []byte, offset int64, err error) {
	fileSize, err := f.Size()
	if err != nil {
		return nil, 0, err
	}
	trailer, err := f.readRange(fileSize-footerTrailerSize, footerTrailerSize)
	if err != nil {
		return nil, 0, err
	}
	size := min(int64(binary.BigEndian.Uint32(trailer))*int64(summarySize)+footerTrailerSize, fileSize, maxRecordSize)
	encoded, err := f.readRange(fileSize-size, size)
	if err != nil {
		return nil, 0, err
	}
	footer, isValid := checksum.Strip(encoded)
	if !isValid {
		return nil, 0, newCorruptionError(f.path, "checksum mismatch in the footer")
	}
	return footer, fileSize - size, nil
}

// addSummary extends a block file that is being loaded.
func (s *blockFile) addSummary(added summary, firstHeight uint64) error {
	if expected := firstHeight + uint64(len(s.summaries)); added.height != expected {
		return newCorruptionError(s.path, "record at offset %d has height %d, expected %d", added.offset, added.height, expected)
	}
	s.summaries = append(s.summaries, added)
	return nil
}
