package api

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"nerova.example/ledger/protocol"
)

const (
	// messagePrefixSize is that of a message's prefix in a stream: one byte of flags and a big-endian 32-bit length.
	messagePrefixSize = 5
	// minBodyStep is the first reservation for a body of unknown length. Each later one doubles it, up to exactly maxRequestSize.
	minBodyStep = 4 << 10
)

// meteredBody reserves the memory of each message before the message is read.
type meteredBody struct {
	io.Closer
	reader *bufio.Reader
	call   *call
	// hasPrefixes is false if the whole body is one message, of contentLength bytes unless that is -1.
	hasPrefixes   bool
	contentLength int64

	// reservedSize bytes of the current message are paid for, and unreadSize of them remain.
	reservedSize, unreadSize int
}

func newMeteredBody(request *http.Request, c *call) *meteredBody {
	return &meteredBody{
		Closer: request.Body, reader: bufio.NewReaderSize(request.Body, messagePrefixSize), call: c, contentLength: request.ContentLength,
		hasPrefixes: c.isGRPC || hasContentType(request, "application/connect+"),
	}
}

func hasContentType(request *http.Request, prefix string) bool {
	return strings.HasPrefix(strings.ToLower(request.Header.Get("Content-Type")), prefix)
}

func (b *meteredBody) Read(destination []byte) (int, error) {
	if b.unreadSize == 0 {
		if err := b.reserveNext(); err != nil {
			return 0, err
		}
	}
	count, err := b.reader.Read(destination[:min(len(destination), b.unreadSize)])
	b.unreadSize -= count
	b.call.unproductiveSize += count
	return count, err
}

func (b *meteredBody) reserveNext() error {
	if _, err := b.reader.Peek(1); err != nil {
		return err
	}
	previousSize, addedSize, maxSize := b.reservedSize, max(minBodyStep, b.reservedSize), maxRequestSize
	if b.hasPrefixes {
		previousSize, addedSize, maxSize = 0, messagePrefixSize, messagePrefixSize+maxRequestSize
		if prefix, err := b.reader.Peek(messagePrefixSize); err == nil { // Connect reports an incomplete prefix.
			addedSize += int(min(binary.BigEndian.Uint32(prefix[1:]), maxRequestSize+1))
		}
	} else if b.contentLength > 0 {
		addedSize = int(min(b.contentLength, maxRequestSize+1))
	}
	// Connect's own limit would answer with the status of an overloaded node.
	if previousSize+addedSize > maxSize {
		return newRefusalError(protocol.NewRefusal(protocol.RefusalOversized, "request message exceeds %d bytes", maxRequestSize))
	}
	size := requestSizeFactor * min(previousSize+addedSize, maxRequestSize)
	if err := b.call.request.resize(size); err != nil {
		return err
	}
	b.reservedSize, b.unreadSize = previousSize+addedSize, addedSize
	return nil
}

// bufferBody reads up to maxSize bytes of a body and discards the rest. A call does
// so before it waits for anything, or HTTP/2 would fill a receive window that no budget covers.
func bufferBody(body io.ReadCloser, maxSize int64) (io.ReadCloser, error) {
	contents, err := io.ReadAll(io.LimitReader(body, maxSize))
	if _, isRefused := errors.AsType[*connect.Error](err); isRefused {
		return body, err
	} else if err != nil {
		return body, connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("read request: %w", err))
	}
	_ = body.Close() // It only discards input.
	return io.NopCloser(bytes.NewReader(contents)), nil
}
