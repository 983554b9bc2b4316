package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"sync"

	"nerova.example/ledger/protocol/codec"
)

const tlsRecordBytes = 16 << 10

var recordBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordBytes) }}

// connection carries the frames of one lane, or of all.
type connection struct {
	socket *socket
	tls    *tls.Conn
	// remotePreface arrived at prefaceReceivedAt.
	remotePreface     preface
	prefaceReceivedAt timestamp
	// isMultiplexed means that the connection carries every lane.
	isMultiplexed bool
	// isLocalStandby is the isStandby of the sent preface.
	isLocalStandby bool
	// isRemoteDelegated means that the other end presented a delegation, which ends at delegationExpiresAtMs.
	isRemoteDelegated     bool
	delegationExpiresAtMs uint64
	writtenLane           Lane
}

// writeChunks packs chunks into full TLS records, and the records into few
// system calls. Calls must not overlap.
func (c *connection) writeChunks(chunks []frameChunk) error {
	return c.writeRecords(func(record *bufio.Writer) {
		for _, chunk := range chunks {
			if lane := chunk.Value.lane; c.isMultiplexed && lane != c.writtenLane {
				newControlFrame(frameLane, lane).writeTo(record)
				c.writtenLane = lane
			}
			chunk.Value.writePartTo(record, chunk.Start, chunk.End)
		}
	})
}

// writeFrames is writeChunks for a connection that has no writer yet.
func (c *connection) writeFrames(frames ...frame) error {
	return c.writeRecords(func(record *bufio.Writer) {
		for _, f := range frames {
			f.writeTo(record)
		}
	})
}

func (c *connection) writeRecords(fill func(record *bufio.Writer)) error {
	record := recordBuffers.Get().(*bufio.Writer)
	defer recordBuffers.Put(record)
	record.Reset(c.tls)
	c.socket.beginBatch()
	fill(record)
	return cmp.Or(record.Flush(), c.socket.flushBatch())
}

// readHandshakeFrame returns the payload of the next frame, which must have the expected type.
func (c *connection) readHandshakeFrame(expected frameType) ([]byte, error) {
	f, err := readFrame(c.tls, 0)
	if err == nil && f.frameType != expected {
		err = fmt.Errorf("handshake frame has type %d, expected %d", f.frameType, expected)
	}
	return f.payload, err
}

func newControlFrame(frameType frameType, value codec.Encoder) frame {
	return frame{frameType: frameType, payload: codec.Encode(value)}
}
