package gateway

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/validate"
)

// A gRPC message comes after a prefix: flags (1) and length (4).
const (
	prefixSize     = 5
	flagCompressed = 1
)

// plainBody returns a request's body without compression, metered. Left to
// Connect, a small body could inflate unseen by its lane, and one past the
// limit would be read to its end and then refused as overload.
func plainBody(ticket *admission.Ticket, r *http.Request) (io.Reader, error) {
	if r.ContentLength > validate.MaxRequestBytes+prefixSize {
		return nil, errTooLarge()
	}
	if strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
		return plainEnvelope(ticket, r)
	}
	if takeGzip(r.Header, "Content-Encoding") && r.ContentLength != 0 {
		return inflate(ticket, r.Body)
	}
	return &meter{r.Body, ticket, 0}, nil
}

func plainEnvelope(ticket *admission.Ticket, r *http.Request) (io.Reader, error) {
	prefix, gzipped := make([]byte, prefixSize), takeGzip(r.Header, "Grpc-Encoding")
	if _, err := io.ReadFull(r.Body, prefix); err != nil {
		return nil, errUnreadable(err)
	}
	size, rest := int64(binary.BigEndian.Uint32(prefix[1:])), &meter{r.Body, ticket, 0}
	if size > validate.MaxRequestBytes {
		return nil, errTooLarge()
	}
	if size == 0 {
		prefix[0] &^= flagCompressed
	}
	if !gzipped || prefix[0] != flagCompressed {
		return io.MultiReader(bytes.NewReader(prefix), rest), nil
	}
	inflated, err := inflate(ticket, io.LimitReader(r.Body, size))
	if err != nil {
		return nil, err
	}
	message, err := io.ReadAll(inflated)
	return io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))), bytes.NewReader(message), rest), err
}

// takeGzip removes a header if it says gzip. Connect refuses any other encoding.
func takeGzip(header http.Header, name string) bool {
	gzipped := header.Get(name) == "gzip"
	if gzipped {
		header.Del(name)
	}
	return gzipped
}

func inflate(ticket *admission.Ticket, body io.Reader) (io.Reader, error) {
	inflated, err := gzip.NewReader(body)
	if err != nil {
		return nil, errUnreadable(err)
	}
	return &meter{inflated, ticket, 0}, nil
}

// A meter charges what is read to a request's ticket.
type meter struct {
	from io.Reader
	to   *admission.Ticket
	read int64
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.from.Read(p)
	if m.read += int64(n); m.read > validate.MaxRequestBytes {
		return 0, errTooLarge()
	}
	if full := m.to.Charge(n); full != nil {
		return 0, full
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = errUnreadable(err)
	}
	return n, err
}

func errTooLarge() error {
	return refusal.Invalid("the request is over the limit of %d MiB", validate.MaxRequestBytes>>20)
}

// errUnreadable tells a damaged body from a connection that failed, after which the same request may succeed.
func errUnreadable(err error) error {
	_, corrupt := errors.AsType[flate.CorruptInputError](err)
	if corrupt || errors.Is(err, gzip.ErrHeader) || errors.Is(err, gzip.ErrChecksum) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return refusal.Invalid("the request's body is damaged or cut short: %v", err)
	}
	return refusal.Unavailable(refusal.Unreachable, "the request's body did not arrive: %v", err)
}
