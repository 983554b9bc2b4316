package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// socketBufferBytes is the most that one system call reads or writes.
	socketBufferBytes = 128 << 10
	// maxHandshakeBytes limits the input of an unauthenticated connection.
	// A handshake needs about 2 KiB.
	maxHandshakeBytes = 16 << 10
	// keepAliveIdleTime keeps idle lanes in the tables of firewalls and NATs.
	keepAliveIdleTime = time.Minute
	// congestionControl keeps its window across idle periods and random losses. With 1% loss and
	// a round trip of 200 ms, CUBIC carries under 100 kB/s, whatever the rate of the link.
	congestionControl = "bbr"
)

var errHandshakeTooLarge = fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)

// A socket holds a buffer only while the buffer holds data, so an idle one has none.
var (
	readBuffers  = sync.Pool{New: func() any { return new([socketBufferBytes]byte) }}
	writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketBufferBytes) }}
)

// socket buffers a TCP connection beneath TLS, which would otherwise make a
// system call for each record of 16 KiB.
type socket struct {
	*net.TCPConn
	raw       syscall.RawConn
	createdAt timestamp

	// Only the reading goroutine uses these fields.
	readBuffer      *[socketBufferBytes]byte
	unread          []byte
	records         recordSplitter
	handshakeBytes  int
	isAuthenticated bool

	// progress is the last result of getProgress. Only Transport.runSampler uses it.
	progress tcpProgress

	// TLS also writes alerts and key updates from the reading goroutine.
	writeMutex  sync.Mutex
	writeBuffer *bufio.Writer // non-nil between beginBatch and flushBatch
}

// CheckCongestionControl returns why this process cannot use BBR, or nil.
func CheckCongestionControl() error { return checkCongestionControl(congestionControl) }

func newSocket(conn net.Conn, timeScale int) (*socket, error) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("connection has type %T, expected *net.TCPConn", conn)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	tuneSocket(raw, timeScale)
	// Without lingering, a closed socket neither retransmits stale data nor
	// occupies a port. A graceful shutdown waits for the peer to close instead.
	err = errors.Join(tcp.SetLinger(0), tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime}))
	return &socket{TCPConn: tcp, raw: raw, createdAt: getTimestamp(), progress: tcpProgress{isIdle: true}}, err
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fillBuffer(); err != nil {
			return 0, err
		}
	}
	count := copy(destination, s.records.takePrefix(s.unread[:min(len(s.unread), len(destination))]))
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		readBuffers.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	if !s.isAuthenticated {
		if s.handshakeBytes += count; s.handshakeBytes > maxHandshakeBytes {
			return 0, errHandshakeTooLarge
		}
	}
	return count, nil
}

// fillBuffer waits for input without holding a buffer, which net.Conn.Read cannot do.
func (s *socket) fillBuffer() error {
	var readErr error
	waitErr := s.raw.Read(func(descriptor uintptr) bool {
		for {
			if readErr = s.readAvailable(int(descriptor)); !errors.Is(readErr, syscall.EINTR) {
				return !errors.Is(readErr, syscall.EAGAIN)
			}
		}
	})
	switch {
	case waitErr != nil:
		return waitErr
	case readErr == nil && len(s.unread) == 0:
		return io.EOF
	default:
		return os.NewSyscallError("read", readErr)
	}
}

func (s *socket) readAvailable(descriptor int) error {
	buffer := readBuffers.Get().(*[socketBufferBytes]byte)
	count, err := syscall.Read(descriptor, buffer[:])
	if count <= 0 {
		readBuffers.Put(buffer)
		return err
	}
	s.readBuffer, s.unread = buffer, buffer[:count]
	return nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeBuffer != nil {
		return s.writeBuffer.Write(data)
	}
	return s.TCPConn.Write(data)
}

func (s *socket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writeBuffer = writeBuffers.Get().(*bufio.Writer)
	s.writeBuffer.Reset(s.TCPConn)
}

func (s *socket) flushBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.writeBuffer.Flush()
	writeBuffers.Put(s.writeBuffer)
	s.writeBuffer = nil
	return err
}

// recordSplitter keeps reads from crossing the end of a TLS record. When
// crypto/tls reads ahead, its input buffer doubles and never shrinks.
type recordSplitter struct {
	header       [5]byte // content type, version, body length
	headerLength int
	bodyLength   int // what remains of the current record
}

// takePrefix returns the prefix of data that belongs to the current header or body.
func (r *recordSplitter) takePrefix(data []byte) []byte {
	if r.bodyLength > 0 {
		count := min(len(data), r.bodyLength)
		r.bodyLength -= count
		return data[:count]
	}
	count := copy(r.header[r.headerLength:], data)
	if r.headerLength += count; r.headerLength == len(r.header) {
		r.headerLength, r.bodyLength = 0, int(binary.BigEndian.Uint16(r.header[3:]))
	}
	return data[:count]
}

// tcpStatus is the kernel's view of a connection. The zero value means that no
// problem is known.
type tcpStatus struct {
	isClosedByPeer bool
	// retransmissionCount counts consecutive timeouts of the oldest unacknowledged segment.
	retransmissionCount int
}
