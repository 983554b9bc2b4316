package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

type frameType uint8

// Frame types. Values are part of the wire format.
const (
	frameMessage frameType = 0
	framePreface frameType = 1
	frameVerdict frameType = 2
	framePing    frameType = 3
	framePong    frameType = 4
	// frameLane names the lane of the messages that follow it on a multiplexed connection.
	frameLane frameType = 5
	// frameActivation says that its sender is no longer a standby. framePartner holds the address of the other node with its key.
	frameActivation frameType = 6
	framePartner    frameType = 7
	// framePadding is queued and limited like a message, and its receiver discards it.
	framePadding frameType = 8
)

func (t frameType) isControl() bool { return t != frameMessage && t != framePadding }

const (
	frameHeaderBytes = 6
	// maxControlBytes limits the payload of a control frame.
	maxControlBytes = 256

	// A declared length reserves at most initialPayloadBytes. The buffer grows
	// by payloadGrowthFactor whenever the sender has filled it.
	initialPayloadBytes = 128 << 10
	payloadGrowthFactor = 4
)

type frame struct {
	frameType frameType
	kind      uint8
	payload   []byte
}

func (f frame) getSize() int { return frameHeaderBytes + len(f.payload) }

func (f frame) writeTo(writer *bufio.Writer) { f.writePartTo(writer, 0, f.getSize()) }

// writePartTo writes the bytes of the frame from start to end. It leaves error reporting to writer.Flush: bufio errors are sticky.
func (f frame) writePartTo(writer *bufio.Writer, start, end int) {
	if start < frameHeaderBytes {
		header := binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), byte(f.frameType), f.kind), uint32(len(f.payload)))
		_, _ = writer.Write(header[start:min(end, frameHeaderBytes)])
	}
	_, _ = writer.Write(f.payload[max(start-frameHeaderBytes, 0):max(end-frameHeaderBytes, 0)])
}

// readFrame returns io.EOF only at a frame boundary.
func readFrame(reader io.Reader, maxMessageBytes int) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	maxLength := maxControlBytes
	if !frameType(header[0]).isControl() {
		maxLength = maxMessageBytes
	}
	length := binary.BigEndian.Uint32(header[2:])
	if length > uint32(maxLength) {
		return frame{}, fmt.Errorf("frame of type %d has %d bytes, maximum is %d", header[0], length, maxLength)
	}
	payload, err := readPayload(reader, int(length))
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return frame{frameType: frameType(header[0]), kind: header[1], payload: payload}, err
}

func readPayload(reader io.Reader, length int) ([]byte, error) {
	var payload []byte
	for len(payload) < length {
		grown := make([]byte, min(length, max(initialPayloadBytes, payloadGrowthFactor*len(payload))))
		if _, err := io.ReadFull(reader, grown[copy(grown, payload):]); err != nil {
			return nil, err
		}
		payload = grown
	}
	return payload, nil
}
