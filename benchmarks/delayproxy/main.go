// Command delayproxy forwards TCP connections to a Unix socket, and delays each direction.
package main

import (
	"flag"
	"log"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

type chunk struct {
	data  []byte
	dueAt time.Time
}

func main() {
	listenAddress := flag.String("listen", "", "host:port to listen on")
	targetPath := flag.String("target", "", "path of the Unix socket")
	delay := flag.Duration("delay", time.Millisecond, "one-way delay")
	flag.Parse()
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	for {
		source, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		if target, err := net.Dial("unix", *targetPath); err != nil {
			source.Close()
		} else {
			go forwardStream(target, source, *delay)
			go forwardStream(source, target, *delay)
		}
	}
}

// sleepUntil avoids Go's timers, which can be a millisecond late in an idle process.
func sleepUntil(deadline time.Time) {
	for time.Now().Before(deadline) {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(max(time.Until(deadline), 0).Nanoseconds())))
	}
}

func forwardStream(destination, source net.Conn, delay time.Duration) {
	chunks := make(chan chunk, 1024)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			sleepUntil(next.dueAt)
			_, _ = destination.Write(next.data) // The other direction notices a closed connection.
		}
	}()
	for buffer := make([]byte, 64<<10); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
	}
}
