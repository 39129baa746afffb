package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// A socket lies under TLS, and never makes a writer wait: what the kernel won't
// take at once is kept for drain. So any goroutine can write its own frame,
// which saves waking another to do it.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn

	mu sync.Mutex
	// While backedUp, every write goes behind unsent, and only drain touches the kernel.
	backedUp bool
	unsent   []byte
	// records is set while writeThrough collects what TLS writes.
	records *[]byte

	// TLS makes one Read at a time, and writing needs mu. So neither allocates.
	reading, writing attempt
}

// An attempt is one system call on a socket, in the form that syscall.RawConn takes.
type attempt struct {
	run    func(fd uintptr) (done bool)
	buffer []byte
	n      int
	err    error
}

func (a *attempt) read(fd uintptr) (done bool) {
	a.n, a.err = readNow(fd, a.buffer)
	return !errors.Is(a.err, syscall.EAGAIN)
}

func (a *attempt) write(fd uintptr) (done bool) {
	a.n, a.err = writeNow(fd, a.buffer)
	return true
}

// on returns the error of the wait for the socket. That of the system call is in a.err.
func (a *attempt) on(buffer []byte, wait func(func(fd uintptr) bool) error) error {
	a.buffer = buffer
	defer func() { a.buffer = nil }()
	return wait(a.run)
}

// recordSize is the most that TLS puts in one record. It writes each record by itself.
const recordSize = 16 << 10

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeThrough writes to the TLS connection above the socket, and gives the kernel all of the records in one call.
func (s *socket) writeThrough(secured io.Writer, b []byte) error {
	if len(b) <= recordSize {
		_, err := secured.Write(b)
		return err
	}
	records := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(records)
	*records = (*records)[:0]
	s.mu.Lock()
	s.records = records
	s.mu.Unlock()
	_, err := secured.Write(b)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records = nil
	return errors.Join(err, s.writeOrKeep(*records))
}

// secure shakes hands as one end of a TCP connection, and closes it on failure.
func secure(
	ctx context.Context, tcp net.Conn, end func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) (_ *socket, _ *tls.Conn, err error) {
	s := &socket{TCPConn: tcp.(*net.TCPConn)}
	s.reading.run, s.writing.run = s.reading.read, s.writing.write
	conn := end(s, config)
	if s.raw, err = s.SyscallConn(); err == nil {
		err = conn.HandshakeContext(ctx)
	}
	if err != nil {
		_ = tcp.Close() // err says more
	}
	return s, conn, err
}

// Read is TCPConn.Read, with a cheaper system call.
func (s *socket) Read(b []byte) (int, error) {
	if err := s.reading.on(b, s.raw.Read); err != nil {
		return 0, err
	}
	if s.reading.n == 0 && len(b) > 0 {
		return 0, io.EOF
	}
	return max(s.reading.n, 0), s.reading.err
}

// Write leaves the kernel's errors for drain to meet.
func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records != nil {
		*s.records = append(*s.records, b...)
	} else if err := s.writeOrKeep(b); err != nil {
		return 0, err
	}
	return len(b), nil
}

// writeOrKeep needs s.mu.
func (s *socket) writeOrKeep(b []byte) error {
	sent := 0
	if !s.backedUp {
		if err := s.writing.on(b, s.raw.Write); err != nil {
			return err
		}
		sent = s.writing.n
	}
	if sent < len(b) {
		s.backedUp, s.unsent = true, append(s.unsent, b[max(sent, 0):]...)
	}
	return nil
}

func (s *socket) needsDrain() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backedUp
}

// drain returns once the kernel has all that was written. One goroutine calls it at a time.
func (s *socket) drain() error {
	for {
		s.mu.Lock()
		unsent := s.unsent
		s.unsent, s.backedUp = nil, len(unsent) > 0
		s.mu.Unlock()
		if len(unsent) == 0 {
			return nil
		}
		if _, err := s.TCPConn.Write(unsent); err != nil {
			return err
		}
	}
}
