package endpoint

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
)

// longestPause bounds what a Retry-After is believed for.
const longestPause = 5 * time.Minute

type failureKind int

const (
	// passing may go away by itself.
	passing failureKind = iota
	// limited is a rate limit.
	limited
	// tooLarge may go away with fewer or shorter texts.
	tooLarge
	// unexplained is a refusal in words that aren't known, or a bad vector. It may be about the call's size, or one text.
	unexplained
	// lasting needs an operator.
	lasting
)

// A callError says what the service did.
type callError struct {
	kind failureKind
	what string
}

func (e *callError) Error() string { return "the embedding endpoint " + e.what }

// failureOf returns nil unless an error is the service's.
func failureOf(err error) *callError {
	failure, _ := errors.AsType[*callError](err)
	return failure
}

// isRefusal reports whether other texts might fare better. e may be nil.
func (e *callError) isRefusal() bool {
	return e != nil && (e.kind == tooLarge || e.kind == unexplained)
}

// isCrash reports whether the service failed within. That passes, unless one text always causes it.
func (e *callError) isCrash() bool { return e == errCrashed || e == errModelFailed }

var (
	errModelFailed = &callError{passing, "answered that the process which runs its model has failed"}
	errCrashed     = &callError{passing, "answered 500 Internal Server Error"}
	errTooSlow     = &callError{passing, "didn't answer in time"}
	errUnfinished  = &callError{limited, "made only some of the vectors in time, and a repeat goes on from those"}
)

// refusalOf gives an error the code that tells a client whether to try again.
func refusalOf(err error) error {
	failure, ok := errors.AsType[*callError](err)
	if errors.Is(err, context.DeadlineExceeded) {
		failure, ok = errTooSlow, true
	}
	if !ok {
		return err
	}
	codes := [...]connect.Code{
		passing: connect.CodeUnavailable, limited: connect.CodeResourceExhausted,
		tooLarge: connect.CodeFailedPrecondition, unexplained: connect.CodeFailedPrecondition, lasting: connect.CodeFailedPrecondition,
	}
	return refusal.New(codes[failure.kind], refusal.EmbeddingFailed, "%v; nothing was done", failure)
}

// transportFailure names only the kind of error, since one about a malformed answer would quote it.
func transportFailure(err error) *callError {
	if certificate, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return &callError{lasting, "has a certificate that the gateway doesn't trust: " + certificate.Err.Error()}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return errTooSlow
	}
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return &callError{passing, "can't be reached: " + network.Err.Error()}
	}
	return &callError{passing, "broke off, or didn't answer in HTTP"}
}

// Services agree on the statuses, but tell the causes of one status apart only in words.
var (
	aboutQuota      = regexp.MustCompile(`insufficient_quota`)
	aboutDimensions = regexp.MustCompile(`(?i)\bdimensions\b|matryoshka`)
	aboutEncoding   = regexp.MustCompile(`(?i)encoding_format|base64`)
	aboutSize       = regexp.MustCompile(`(?i)too (long|large|many (inputs|tokens))|context.(length|size)|batch size|` +
		`max(imum)?.{0,30}(tokens|length|inputs|items)|less than \d+ tokens`)
	// surelyAboutSize is for statuses that usually pass: a throttle says "too many tokens", and a proxy "too long".
	surelyAboutSize = regexp.MustCompile(`(?i)too large (for|to process)|exceeds.{0,20}context.(length|size)`)
	// aboutRunner is how Ollama, which answers 400 to whatever goes wrong in a call, words the loss of its model's process.
	aboutRunner = regexp.MustCompile(`(Get|Post) \\?"http://127\.0\.0\.1:\d+/|unexpected server status|no slots available after|` +
		`error reading embed response|(runner|server) process (has terminated|no longer running)`)
)

// statusCancelled is Ollama's answer when it drops the load of a model.
const statusCancelled = 499

// statusFailure sorts an answer other than 200, and returns the optional parameters that it mentions.
func statusFailure(status int, body []byte) (failure *callError, objected uint32) {
	failed := func(kind failureKind, advice string) *callError {
		return &callError{kind, fmt.Sprintf("answered %d %s%s", status, http.StatusText(status), advice)}
	}
	mayPass := status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || status == http.StatusConflict || status >= statusCancelled
	switch {
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return failed(lasting, ": check the gateways' embedding key"), 0
	case status == http.StatusNotFound, status/100 == 3:
		return failed(lasting, ": check the embedding's url and model in cluster.json"), 0
	case status == http.StatusNotImplemented:
		return failed(lasting, ": start it so that it serves embeddings"), 0
	case status == http.StatusPaymentRequired, aboutQuota.Match(body):
		return failed(lasting, ": the account has used up its quota"), 0
	case status == http.StatusRequestEntityTooLarge, surelyAboutSize.Match(body), !mayPass && aboutSize.Match(body):
		return failed(tooLarge, ": it takes less text than was sent"), 0
	case status == http.StatusTooManyRequests:
		return failed(limited, ""), 0
	case status == http.StatusInternalServerError:
		return errCrashed, 0
	case status == http.StatusFailedDependency, status == http.StatusBadRequest && aboutRunner.Match(body):
		return errModelFailed, 0
	case mayPass:
		return failed(passing, ""), 0
	}
	if aboutDimensions.Match(body) {
		objected |= dimensionsParameter
	}
	if aboutEncoding.Match(body) {
		objected |= encodingParameter
	}
	return failed(unexplained, ": check that it serves the model, at these dimensions"), objected
}

// retryAfter returns the pause that an answer asks for, or 0.
func retryAfter(header http.Header) time.Duration {
	var seconds float64
	if millis, err := strconv.ParseFloat(header.Get("Retry-After-Ms"), 64); err == nil {
		seconds = millis / 1000
	} else if date, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		seconds = time.Until(date).Seconds()
	} else {
		seconds, _ = strconv.ParseFloat(header.Get("Retry-After"), 64) // anything else asks for nothing
	}
	if !(seconds > 0) { // also NaN
		return 0
	}
	return time.Duration(min(seconds, longestPause.Seconds()) * float64(time.Second))
}
