package state

import (
	"bytes"
	"encoding/binary"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// receiptPeriod is a span of a store's age. Receipts last for the rest of their
// period and all of the next.
const receiptPeriod = uint64(90 * time.Minute / time.Millisecond)

func receiptKey(period uint64, name string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{spaceReceipts}, period), name...)
}

// receiptName gives each author request ids of its own. No id holds the separator,
// which isn't UTF-8. Protocol 1 named a receipt by the id alone.
func receiptName(protocol uint32, author, requestID string) string {
	if protocol == 0 {
		return requestID
	}
	return requestID + "\xff" + author
}

// isAnonymousReceipt reports whether a key of the database is that of a receipt of protocol 1.
func isAnonymousReceipt(key []byte) bool {
	return key[0] == spaceReceipts && bytes.IndexByte(key[len(receiptKey(0, "")):], 0xff) < 0
}

// findReceipt returns nil if the author has not used the request id.
func findReceipt(r pebble.Reader, ageMs uint64, protocol uint32, author, requestID string) (*wire.Receipt, error) {
	receipt, err := readReceipt(r, ageMs, receiptName(protocol, author, requestID))
	if receipt != nil || err != nil || protocol == 0 {
		return receipt, err
	}
	// The history tells whose a receipt of protocol 1 is. A rejection left no change there, and counts for everyone.
	if receipt, err = readReceipt(r, ageMs, requestID); receipt == nil {
		return nil, err
	}
	var change wire.Change
	found, err := decode(r, historyKey(receipt.Revision), &change)
	if err != nil || found && change.Author != author {
		return nil, err
	}
	return receipt, nil
}

func readReceipt(r pebble.Reader, ageMs uint64, name string) (*wire.Receipt, error) {
	receipt, period := new(wire.Receipt), ageMs/receiptPeriod
	found, err := decode(r, receiptKey(period, name), receipt)
	if !found && err == nil && period > 0 {
		found, err = decode(r, receiptKey(period-1, name), receipt)
	}
	if !found {
		return nil, err
	}
	return receipt, nil
}

// RequestIDIsNew reports true only if the store remembers no request under the id. It never waits for the disk.
func (s *State) RequestIDIsNew(requestID string) bool { return !s.ids.mayHave(requestID) }

// RequestIDUsed reports whether the store remembers a request of the author's under the id.
func (s *State) RequestIDUsed(author, requestID string) (used bool, err error) {
	err = s.use(func() error {
		receipt, err := findReceipt(s.db, s.ageMs.Load(), s.Protocol(), author, requestID)
		used = receipt != nil
		return err
	})
	return used, err
}

// RequestIDUsed is State.RequestIDUsed at the view's revision.
func (v *View) RequestIDUsed(author, requestID string) (used bool, err error) {
	err = v.state.use(func() error {
		receipt, err := findReceipt(v.snapshot, v.ageMs, v.Position.ProtocolInForce(), author, requestID)
		used = receipt != nil
		return err
	})
	return used, err
}

// remember keeps the answer for repeats. That goes for rejections too, or an
// attempt that was held up could take effect after its writer was told no.
// Only those that say to try again are forgotten.
func (s *State) remember(batch *pebble.Batch, entry *wire.LogEntry, command *wire.Command, effect Effect) error {
	receipt := &wire.Receipt{
		Fingerprint: command.Fingerprint, Revision: effect.Outcome.GetPoint().GetRevision(),
		Result: effect.Outcome.GetResult(), Signer: effect.Outcome.GetSigner(),
	}
	if err := effect.Rejection; err != nil {
		receipt.Code, receipt.Reason = uint32(connect.CodeOf(err)), string(refusal.ReasonOf(err))
		receipt.Message = strings.ToValidUTF8(refusal.Message(err), "\uFFFD")
	}
	again := connect.Code(receipt.Code) == connect.CodeUnavailable || refusal.Reason(receipt.Reason) == refusal.StaleBasis
	if command.RequestId == "" || again {
		return nil
	}
	key := receiptKey(s.header.AgeMs/receiptPeriod, receiptName(entry.Protocol, command.Author, command.RequestId))
	s.ids.add(key)
	return encode(batch, key, receipt)
}

// repeat answers a command whose request id has been served.
func (s *State) repeat(entry *wire.LogEntry, command *wire.Command) (effect Effect, found bool, err error) {
	if command.RequestId == "" || !s.ids.mayHave(command.RequestId) {
		return effect, false, nil
	}
	receipt, err := findReceipt(s.db, s.header.AgeMs, entry.Protocol, command.Author, command.RequestId)
	if receipt == nil {
		return effect, false, err
	}
	return replay(receipt, command, s.header.Position.Point.History), true, err
}

// Repeat returns the answer that a command would get in the log of a history, if its request id has been served.
// It doesn't wait for the entry that is being applied.
func (s *State) Repeat(command *wire.Command, history uint64) (effect Effect, found bool, err error) {
	err = s.use(func() error {
		receipt, err := findReceipt(s.db, s.ageMs.Load(), s.Protocol(), command.Author, command.RequestId)
		if found = receipt != nil; found {
			effect = replay(receipt, command, history)
		}
		return err
	})
	return effect, found, err
}

// replay turns a receipt into the answer to a repeat.
func replay(receipt *wire.Receipt, command *wire.Command, history uint64) (effect Effect) {
	switch {
	case !bytes.Equal(receipt.Fingerprint, command.Fingerprint):
		effect.Rejection = ErrRequestIDUsed(command.RequestId)
	case receipt.Code != 0:
		effect.Rejection = refusal.New(connect.Code(receipt.Code), refusal.Reason(receipt.Reason), "%s", receipt.Message)
	default:
		point := &wire.Point{History: history, Revision: receipt.Revision}
		effect.Outcome = &wire.Outcome{Point: point, Result: receipt.Result, Signer: receipt.Signer}
	}
	return effect
}

// ErrRequestIDUsed refuses a request whose id belongs to another.
func ErrRequestIDUsed(requestID string) error {
	return refusal.Invalid("request_id %q was already used for a different request", requestID)
}
