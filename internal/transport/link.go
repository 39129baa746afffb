// Package transport carries calls between nodes: many at once on one mutually
// authenticated TLS connection, with frames that wait together sent in one write.
package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
)

// Method names a call.
type Method = wire.Method

// Message is a protobuf message of package wire.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

const (
	// protocol is negotiated by ALPN, and versions the frames.
	protocol = "picket/1"
	// maxBody bounds one frame.
	maxBody = 256 << 20
	// maxBacklog bounds what may wait for a peer that isn't reading.
	maxBacklog = 96 << 20
	// keptBuffer is the largest write buffer that a link holds on to.
	keptBuffer = 1 << 20
	// A link that hears nothing for silentBeats heartbeats is dead. Beats are
	// counted, not timed, so waking from a pause doesn't blame the peer.
	heartbeat   = time.Second
	silentBeats = 5
)

type kind uint8

const (
	kindCall kind = iota + 1
	kindOneWay
	kindReply
	kindError
	kindBeat
)

// A frame is a header of body length (4), kind (1), method (1) and id (8), then the body.
type frame struct {
	kind   kind
	method Method
	id     uint64
	body   []byte
}

const headerSize = 14

func (f frame) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(f.body)))
	b = append(b, byte(f.kind), byte(f.method))
	b = binary.LittleEndian.AppendUint64(b, f.id)
	return append(b, f.body...)
}

func readFrame(r *bufio.Reader) (frame, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(header)
	f := frame{kind: kind(header[4]), method: Method(header[5]), id: binary.LittleEndian.Uint64(header[6:])}
	if size > maxBody || f.kind < kindCall || f.kind > kindBeat {
		return frame{}, fmt.Errorf("malformed frame of kind %d and %d bytes", f.kind, size)
	}
	if _, err := r.Discard(headerSize); err != nil {
		return frame{}, err
	}
	f.body = make([]byte, size)
	_, err = io.ReadFull(r, f.body)
	return f, err
}

// An error's body is its code (1), the length of its reason (1), the reason and the message.
func encodeError(err error) []byte {
	reason := refusal.ReasonOf(err)
	body := append([]byte{byte(connect.CodeOf(err)), byte(len(reason))}, reason...)
	return append(body, refusal.Message(err)...)
}

func decodeError(body []byte) error {
	if len(body) < 2 || len(body) < 2+int(body[1]) {
		return errors.New("malformed error frame")
	}
	end := 2 + int(body[1])
	return refusal.New(connect.Code(body[0]), refusal.Reason(body[2:end]), "%s", body[end:])
}

// A link is one connection, at either end. Frames may be queued before it runs.
type link struct {
	mu      sync.Mutex
	backlog []byte
	wake    chan struct{}
	heard   atomic.Bool
}

func newLink() *link { return &link{wake: make(chan struct{}, 1)} }

// send never blocks.
func (l *link) send(f frame) error {
	defer l.flush()
	return l.queue(f)
}

// flush has the writer send all that is queued.
func (l *link) flush() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// queue leaves the frame for the next flush.
func (l *link) queue(f frame) error {
	if len(f.body) > maxBody {
		return refusal.Invalid("a message of %d bytes is over the limit of %d", len(f.body), maxBody)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.backlog) >= maxBacklog {
		return refusal.Unavailable(refusal.Unreachable, "the peer is %d MiB behind in reading", len(l.backlog)>>20)
	}
	l.backlog = f.appendTo(l.backlog)
	return nil
}

// run hands each frame to receive until the connection fails. raw is the
// socket under conn: closing it never waits for the peer.
func (l *link) run(raw net.Conn, conn io.ReadWriter, receive func(frame)) error {
	done := make(chan struct{})
	defer close(done)
	defer raw.Close()
	go l.write(raw, conn, done)
	go l.watch(raw, done)
	reader := bufio.NewReaderSize(listener{conn, &l.heard}, 32<<10)
	for {
		f, err := readFrame(reader)
		if err != nil {
			return err
		}
		if f.kind != kindBeat {
			receive(f)
		}
	}
}

func (l *link) write(raw net.Conn, conn io.Writer, done <-chan struct{}) {
	defer raw.Close()
	var out []byte
	for {
		select {
		case <-l.wake:
		case <-done:
			return
		}
		l.mu.Lock()
		out, l.backlog = l.backlog, out[:0]
		l.mu.Unlock()
		if _, err := conn.Write(out); err != nil {
			return
		}
		if cap(out) > keptBuffer {
			out = nil
		}
	}
}

func (l *link) watch(raw net.Conn, done <-chan struct{}) {
	defer raw.Close()
	beats := time.NewTicker(heartbeat)
	defer beats.Stop()
	for silent := 0; silent < silentBeats; silent++ {
		select {
		case <-beats.C:
		case <-done:
			return
		}
		_ = l.send(frame{kind: kindBeat}) // a full backlog speaks for itself
		if l.heard.Swap(false) {
			silent = -1
		}
	}
}

// listener notes every byte heard, so that a long frame on a slow link counts as life.
type listener struct {
	io.Reader
	heard *atomic.Bool
}

func (l listener) Read(b []byte) (int, error) {
	n, err := l.Reader.Read(b)
	l.heard.Store(true)
	return n, err
}
