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
	writeMutex    sync.Mutex
	writtenLane   Lane
}

// writeBatch may be called concurrently for different lanes.
func (c *connection) writeBatch(lane Lane, batch []frame) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isMultiplexed && lane != c.writtenLane {
		c.writtenLane, batch = lane, append([]frame{newControlFrame(frameLane, lane)}, batch...)
	}
	return c.writeFrames(batch...)
}

// writeFrames packs frames into full TLS records, and the records into few
// system calls. Calls must not overlap.
func (c *connection) writeFrames(frames ...frame) error {
	record := recordBuffers.Get().(*bufio.Writer)
	defer recordBuffers.Put(record)
	record.Reset(c.tls)
	c.socket.beginBatch()
	for _, f := range frames {
		f.writeTo(record)
	}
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
