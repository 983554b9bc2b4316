package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// isRemoteAlert recognizes a received TLS alert, for which crypto/tls exports no type.
func isRemoteAlert(err error) bool {
	operationErr, isOperationErr := errors.AsType[*net.OpError](err)
	return isOperationErr && operationErr.Op == "remote error"
}

// isKeyRefusal reports whether either side of a dial refused the other's key.
func isKeyRefusal(err error) bool { return isRemoteAlert(err) || errors.Is(err, errUnexpectedKey) }

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
