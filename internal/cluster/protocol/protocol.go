// Package protocol is the gate of rolling upgrades: it says what this process may use yet.
//
// A binary speaks a range of protocols. The cluster's protocol is the lower of its two stores', each of which is
// raised by a logged write. It only rises, and only after every node has promised not to go back.
package protocol

import (
	"errors"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Range is the protocols that a binary speaks, both ends included.
type Range struct{ Oldest, Newest uint32 }

// Own is this binary's range.
var Own = Range{wire.OldestProtocol, wire.Protocol}

// ErrUnspoken is in every error of Range.Check.
var ErrUnspoken = errors.New("this binary doesn't speak the cluster's protocol")

func (r Range) String() string { return fmt.Sprintf("%d to %d", r.Oldest, r.Newest) }

// Has reports whether a protocol is in the range.
func (r Range) Has(protocol uint32) bool { return r.Oldest <= protocol && protocol <= r.Newest }

// Check returns an error that says what to do, unless the cluster's protocol is in the range.
func (r Range) Check(protocol uint32) error {
	if r.Has(protocol) {
		return nil
	}
	advice := "install the newer release, since there is no way back once picket upgrade finalize has begun"
	if protocol < r.Oldest {
		advice = "stop every node, and start them all with this release"
	}
	return fmt.Errorf("%w, which is %d (it speaks %v): %s", ErrUnspoken, protocol, r, advice)
}

// current belongs to the process, as the binary's range does. Only a Record raises it.
var current atomic.Uint32

// Current returns the cluster's protocol as far as this process knows, which is never too high. In a command, which
// has no Record, it is the binary's oldest.
func Current() uint32 { return max(current.Load(), Own.Oldest) }

// IsKnownAndSpoken reports whether this process has learnt that both stores have reached the binary's oldest protocol.
func IsKnownAndSpoken() bool { return current.Load() >= Own.Oldest }

// InForce reports whether what a protocol has brought may be sent or stored yet. Once true it stays true. Other nodes
// may learn of it sooner, so read the new form whatever this says. A state machine asks its transaction instead.
func InForce(protocol uint32) bool { return protocol <= Current() }

// Require refuses a request for some features, unless the protocol that brought them is in force.
func Require(protocol uint32, features string) error {
	if InForce(protocol) {
		return nil
	}
	if current.Load() == 0 {
		return refusal.Unavailable(refusal.CatchingUp, "this node has yet to learn the cluster's protocol, on which %s depend", features)
	}
	return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%s need every node to be upgraded: run picket upgrade finalize", features)
}
