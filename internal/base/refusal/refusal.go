// Package refusal makes the errors that clients see: a Connect code, a
// machine-readable reason and a message.
package refusal

import (
	"errors"
	"fmt"
	"maps"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
)

// Reason says why a request was refused. It travels as a google.rpc.ErrorInfo
// detail and in the Header.
type Reason string

// Header is the response header or trailer that holds the Reason.
const Header = "Picket-Reason"

// The reasons that several packages give.
const (
	BadRequest       Reason = "BAD_REQUEST"
	BadToken         Reason = "BAD_TOKEN"
	Unknown          Reason = "UNKNOWN_NAME"
	Conflict         Reason = "CONFLICT"
	NoMajority       Reason = "NO_MAJORITY"
	ClockUncertainty Reason = "CLOCK_UNCERTAINTY"
	CatchingUp       Reason = "CATCHING_UP"
	Incomplete       Reason = "INCOMPLETE"
	Unreachable      Reason = "UNREACHABLE"
	Overload         Reason = "OVERLOAD"
	EpochClosed      Reason = "EPOCH_CLOSED"
	Held             Reason = "HELD"
	NoCredential     Reason = "NO_CREDENTIAL"
	NoTrail          Reason = "NO_TRAIL"
	HistoryGone      Reason = "HISTORY_GONE"
	WrongSecret      Reason = "WRONG_SECRET"
	NoRight          Reason = "NO_RIGHT"
	StaleBasis       Reason = "STALE_BASIS"
	TooManyWalls     Reason = "TOO_MANY_WALLS"
	Overtaken        Reason = "OVERTAKEN"
	NamesUnchecked   Reason = "NAMES_UNCHECKED"
	NotUpgraded      Reason = "NOT_UPGRADED"
	EmbeddingFailed  Reason = "EMBEDDING_FAILED"
)

// New returns a *connect.Error that carries the reason.
func New(code connect.Code, reason Reason, format string, args ...any) error {
	err := connect.NewError(code, errors.New(strings.ToValidUTF8(fmt.Sprintf(format, args...), "\uFFFD"))) // gRPC can send no other
	err.Meta().Set(Header, string(reason))
	if detail, detailErr := connect.NewErrorDetail(&errdetails.ErrorInfo{Reason: string(reason), Domain: "picket"}); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}

// Shorten cuts the middle out of a refusal's message, if that has more than limit bytes.
func Shorten(err error, limit int) error {
	const gap = " ... "
	message := Message(err)
	if len(message) <= limit {
		return err
	}
	kept := (limit - len(gap)) / 2
	start, end := message[:kept], message[len(message)-kept:]
	short := New(connect.CodeOf(err), ReasonOf(err), "%s", strings.ToValidUTF8(start+gap+end, ""))
	if long, ok := errors.AsType[*connect.Error](err); ok {
		maps.Copy(short.(*connect.Error).Meta(), long.Meta()) //nolint:errorlint // New made it
	}
	return short
}

// Invalid refuses a malformed request.
func Invalid(format string, args ...any) error {
	return New(connect.CodeInvalidArgument, BadRequest, format, args...)
}

// Unavailable refuses a request that may succeed later.
func Unavailable(reason Reason, format string, args ...any) error {
	return New(connect.CodeUnavailable, reason, format, args...)
}

// Overloaded refuses a request for want of room.
func Overloaded(format string, args ...any) error {
	return New(connect.CodeResourceExhausted, Overload, format, args...)
}

// MayPass reports whether the same request may succeed later: the error is an unavailable or a resource_exhausted.
func MayPass(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeResourceExhausted
}

// ReasonOf returns the reason of a refusal, or "" for any other error.
func ReasonOf(err error) Reason {
	if refused, ok := errors.AsType[*connect.Error](err); ok {
		return Reason(refused.Meta().Get(Header))
	}
	return ""
}

// Message returns an error's text without its code.
func Message(err error) string {
	if refused, ok := errors.AsType[*connect.Error](err); ok {
		return refused.Message()
	}
	return err.Error()
}
