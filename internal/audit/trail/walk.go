package trail

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// slowest is the longest that a request can take and still be answered.
// Entries are in the order of their ends, so it bounds how far they are out of the order of their starts.
const slowest = 5 * time.Minute

// A FlawKind says what is wrong with a chain.
type FlawKind int

// The kinds.
const (
	Gap    FlawKind = iota // entries are missing, or may be
	Edit                   // bytes differ from those written, by damage or design
	Unread                 // entries that could not be read may be on a node that did not answer
)

// A Flaw is something wrong with a chain.
type Flaw struct {
	Kind    FlawKind
	Message string
}

// A Source has the copies of one gateway's segments.
type Source interface {
	// Read returns all that the copies have of a segment.
	Read(context.Context, Segment) ([]byte, error)
	// ReadOwn returns the gateway's own copy, which may be empty.
	ReadOwn(context.Context, Segment) ([]byte, error)
	// Unreachable says why the gateway itself could not be asked, or is nil.
	Unreachable() error
}

// A Walk reads the entries that began in a range of time, and checks that
// they are all there and unchanged.
type Walk struct {
	// From and To are inclusive, in microseconds since 1970.
	From, To int64
	// Now ends the windows that have no known end.
	Now int64
	// KeptAfter is the version store's, which tells retention from loss.
	KeptAfter uint64
	Source    Source
	// Anchor, if set, returns the earlier anchor of an entry, or nil. It is asked in order.
	Anchor func(Frame) (*wire.Anchor, error)
	// FreshAnchor asks the store again about a chain, which may have begun or ended since the anchors were read.
	FreshAnchor func(*Chain) (*wire.Anchor, error)
	Entry       func(Frame) error
	Flaw        func(Flaw)
	// Uncertain, if set, hears of the window after each crash. That had no response, unless the gateway's disk also
	// went back and the copies of its last entries were lost too, which nothing can show.
	Uncertain func(message string)
	// Summaries has segments that were whole when they were last read. Those that an anchor follows go to
	// Skipped in place of their entries, if they have any in the range.
	Summaries map[Segment]Summary
	Skipped   func(Segment)
}

// Covers reports whether an entry began within the range.
func (w *Walk) Covers(f Frame) bool { return w.From <= f.Start && f.Start <= w.To }

type walker struct {
	*Walk
	*Chain
	// number and link are what the next frame should follow. linked is false before the first.
	number uint64
	link   Hash
	linked bool
	// junk says that something other than a frame or zeros has been passed since.
	junk bool
	// pending counts the entries in range that the next anchor would vouch for.
	pending, unanchored int
	lastEntry           uint64
	past                bool
	// newest is the latest start of an entry so far, or 0.
	newest int64
	// pastEnd says that an entry has followed the chain's anchored end, and outgrown that the gateway's disk had such a one.
	pastEnd, outgrown bool
	// begun says that an entry in range has been seen.
	begun bool
}

var errEnough = errors.New("the range has been read")

// Run walks one chain, and returns how many of the entries in range no anchor vouches for.
func (w *Walk) Run(ctx context.Context, c *Chain) (unanchored int, err error) {
	closedBefore := c.Latest.GetEnd() == wire.Anchor_END_CLOSED && c.Latest.Newest < w.From
	beganAfter := c.Latest.GetNumber() > 0 && c.Latest.Oldest-slowest.Microseconds() > w.To
	if c.Foreign || c.Expired(w.KeptAfter) || closedBefore || beganAfter {
		return 0, nil
	}
	k := &walker{Walk: w, Chain: c}
	if c.deleted {
		k.flaw(Edit, "its anchor was deleted, and it had responses %s", Window(c.Latest.Oldest, c.Latest.Newest))
	}
	_, segments := c.SplitAged(w.KeptAfter)
	for len(segments) > 1 && segments[1].Newest < w.From {
		segments = segments[1:]
	}
	if len(segments) > 0 && (segments[0].Newest < w.From || segments[0].Revision < w.KeptAfter) {
		k.number, k.newest = segments[0].Before, segments[0].Newest
	}
	for _, s := range segments {
		if err = k.segment(ctx, s); errors.Is(err, errEnough) {
			return k.unanchored + k.pending, nil
		} else if err != nil {
			return 0, err
		}
	}
	k.checkLength()
	return k.unanchored + k.pending, k.checkEnd(ctx)
}

// flaw reports something wrong with the entries so far, unless the whole chain came before the range.
func (k *walker) flaw(kind FlawKind, format string, args ...any) {
	if !k.Ended() || max(k.Latest.Newest, k.newest) >= k.From {
		k.report(kind, format, args...)
	}
}

func (k *walker) report(kind FlawKind, format string, args ...any) {
	k.Flaw(Flaw{kind, fmt.Sprintf("chain %016x: ", k.ID) + fmt.Sprintf(format, args...)})
}

// Window names the time between two moments, in microseconds since 1970.
func Window(from, to int64) string {
	return fmt.Sprintf("between %s and %s", FormatTime(from), FormatTime(to))
}

// AgedOut says that a range begins before the oldest history that is kept.
func AgedOut(keptSince int64) string {
	since := FormatTime(keptSince)
	return fmt.Sprintf("responses before %s have outlived history_keep, or are from before a restore: "+
		"give --from %s or later", since, since)
}

// FormatTime writes microseconds since 1970 as --from and --to take them.
func FormatTime(micros int64) string {
	return time.UnixMicro(micros).UTC().Format("2006-01-02T15:04:05.000Z")
}

// skip follows the chain through a segment by its summary.
func (k *walker) skip(s Segment, summary Summary) {
	k.follow(Frame{Before: summary.Before, Number: summary.Number, Hash: summary.Hash}, s.Before, s.Newest)
	k.newest, k.lastEntry = max(k.newest, s.Newest, summary.Newest), summary.Number
	k.past = k.past || summary.Newest-slowest.Microseconds() > k.To
	if summary.Oldest <= k.To && summary.Newest >= k.From {
		k.Skipped(s)
	}
}

func (k *walker) segment(ctx context.Context, s Segment) error {
	summary, known := k.Summaries[s]
	if known && summary.Number < k.Latest.GetNumber() && k.Latest.End != wire.Anchor_END_UNANCHORED {
		k.skip(s, summary)
		return nil
	}
	data, err := k.Source.Read(ctx, s)
	if err != nil {
		return fmt.Errorf("reading %s: %w", s.Name(), err)
	}
	at, named := min(firstFrame, len(data)), false
	for f := range frames(data) {
		k.junk, at = k.junk || f.offset > at, f.end()
		if f.offset == firstFrame {
			named = string(f.Payload) == s.Name() && bytes.HasPrefix(data, []byte(magic))
			k.follow(f, f.Number, s.Newest)
			k.newest = max(k.newest, s.Newest)
		} else if err := k.entry(f, s, &named); err != nil {
			return err
		}
	}
	k.junk = k.junk || len(bytes.TrimRight(data[at:], "\x00")) > 0
	return ctx.Err()
}

// follow checks that a frame continues the chain, given how many entries it says come before it, and about when
// the last of those began.
func (k *walker) follow(f Frame, before uint64, at int64) {
	if before != k.number || k.linked && f.Before != k.link {
		k.unanchored, k.pending = k.unanchored+k.pending, 0
		switch {
		case k.mayBeTorn():
		case before > k.number:
			k.missing(k.number+1, before, at)
		default:
			k.flaw(Edit, "what comes after entry %d does not follow from it", k.number)
		}
	}
	k.number, k.link, k.linked, k.junk = f.Number, f.Hash, true, false
}

// mayBeTorn reports whether a crash can explain a break here: a power loss keeps any of the pages of its last write.
func (k *walker) mayBeTorn() bool {
	return k.junk && k.Written == nil && k.Latest.GetEnd() != wire.Anchor_END_CLOSED &&
		k.number >= k.Latest.GetNumber() &&
		k.number >= k.Segments[len(k.Segments)-1].Before
}

func (k *walker) missing(first, last uint64, until int64) {
	which := fmt.Sprintf("entries %d to %d are", first, last)
	if first == last {
		which = fmt.Sprintf("entry %d is", first)
	}
	since := cmp.Or(k.newest, k.Latest.GetOldest(), until)
	window := Window(min(since, until), max(since, until))
	switch err := k.Source.Unreachable(); {
	case err != nil:
		k.flaw(Unread, "%s on no node that answers, for responses %s: %v", which, window, err)
	case k.junk:
		k.flaw(Edit, "%s damaged or edited, for responses %s", which, window)
	default:
		k.flaw(Gap, "%s missing, for responses %s", which, window)
	}
}

// due is the last entry that is known to have been on disk.
func (k *walker) due() uint64 {
	if k.Written != nil {
		return max(*k.Written, k.Latest.GetNumber())
	}
	return k.Latest.GetNumber()
}

func (k *walker) entry(f Frame, s Segment, named *bool) error {
	if k.Written != nil && k.lastEntry >= k.due() {
		return errEnough
	}
	if !*named {
		*named = true
		k.flaw(Edit, "%s is damaged at its start, renamed, or of a later format", s.Name())
	}
	k.pastEnd = k.pastEnd || k.Ended() && f.Number == k.Latest.GetNumber()+1 && f.Before == k.link
	k.outgrown = k.outgrown || k.pastEnd && f.synced() > k.Latest.GetNumber()
	k.follow(f, f.Number-1, f.Start)
	k.newest = max(k.newest, f.Start)
	if k.lastEntry = f.Number; k.Covers(f) {
		if err := k.checkKnown(f); err != nil {
			return err
		}
		k.pending++
		if err := k.Entry(f); err != nil {
			return err
		}
	}
	k.past = k.past || f.Start-slowest.Microseconds() > k.To
	return k.checkAnchor(f)
}

// checkKnown checks, at the first entry in range, that the store knew of the chain, as it does before any entry.
func (k *walker) checkKnown(f Frame) (err error) {
	if k.begun || k.Written != nil {
		return nil
	}
	k.begun = true
	known := k.Latest.GetEnd() != wire.Anchor_END_UNANCHORED
	if k.Latest == nil {
		var fresh *wire.Anchor
		fresh, err = k.FreshAnchor(k.Chain)
		known = fresh != nil
	}
	if !known && err == nil {
		k.flaw(
			Edit,
			"the version store has no anchor of it from its time, so nothing vouches for its responses from %s on",
			FormatTime(f.Start),
		)
	}
	return err
}

func (k *walker) checkAnchor(f Frame) (err error) {
	var anchor *wire.Anchor
	switch last := k.Latest.GetNumber(); {
	case f.Number == last:
		anchor = k.Latest
	case f.Number == last+1 && k.Latest.GetEnd() == wire.Anchor_END_CLOSED:
		k.flaw(Edit, "it goes on after entry %d, where it was closed", last)
	case f.Number < last && k.Anchor != nil && (k.pending > 0 || k.past):
		anchor, err = k.Anchor(f)
	}
	switch {
	case anchor == nil:
	case !vouches(anchor, f):
		k.flaw(Edit, "entry %d differs from its anchor, so it or an earlier one was rewritten", f.Number)
		k.unanchored, k.pending = k.unanchored+k.pending, 0
	case k.past:
		k.pending = 0
		return errEnough
	default:
		k.pending = 0
	}
	return err
}

// checkLength reports the entries that are known to have been written, and were not found.
func (k *walker) checkLength() {
	// A segment's name may say that the range begins later, but only an anchor is believed.
	beforeRange := k.Latest.GetNewest() < k.From && (k.Written == nil || k.number >= k.due())
	if k.lastEntry < k.due() && !beforeRange {
		until := k.Latest.GetNewest()
		if k.due() > k.Latest.GetNumber() {
			until = k.Now
		}
		k.missing(min(k.number+1, k.due()), k.due(), until)
	}
}

// checkEnd reports the time in which entries may have followed the last one that is known.
func (k *walker) checkEnd(ctx context.Context) error {
	since, until := cmp.Or(max(k.newest, k.Latest.GetNewest()), k.Latest.GetBegan()), k.Now
	kind, why, intact := Gap, "the gateway's disk was lost or went back", false
	switch end := k.Latest.GetEnd(); {
	case k.Written != nil || end == wire.Anchor_END_CLOSED:
		return nil
	case k.Latest == nil && k.lastEntry == 0: // a chain takes no entry before its first anchor
		return nil
	case end != wire.Anchor_END_OPEN && k.outgrown:
		why = "it goes on after its end, so another process of this name is writing it"
	case end != wire.Anchor_END_OPEN && k.Latest.LostAt == 0 && k.Latest.RecoveredAt == 0: // its writer ended it
		return nil
	case end != wire.Anchor_END_OPEN && k.Latest.LostAt == 0:
		intact, until = true, k.Latest.RecoveredAt
	case end != wire.Anchor_END_OPEN:
		until = k.Latest.LostAt
	case k.Source.Unreachable() != nil:
		kind, why = Unread, k.Source.Unreachable().Error()
	default:
		var err error
		if intact, err = k.keptItsDisk(ctx); err != nil {
			return err
		}
		why += ", or another process of this name is writing it"
	}
	switch window := Window(since, max(since, until)); {
	case since-slowest.Microseconds() > k.To || until < k.From:
	case !intact:
		k.report(kind, "responses sent %s may be missing: %s", window, why)
	case k.Uncertain != nil && k.Latest != nil && k.Latest.Began == 0:
		k.Uncertain("release 0.1.0 didn't record how it stopped, so only its own disk says where that trail ends")
	case k.Uncertain != nil && k.Latest != nil:
		k.Uncertain("it crashed, and only its own disk says that it sent nothing more " + window)
	}
	return nil
}

// keptItsDisk is Intact for a reader. The gateway may have fetched the chain back during the walk, and it anchors the
// loss before it does.
func (k *walker) keptItsDisk(ctx context.Context) (bool, error) {
	if intact, err := k.Intact(ctx, k.Source); err != nil || !intact {
		return false, err
	}
	fresh, err := k.FreshAnchor(k.Chain)
	return fresh.GetLostAt() == 0, err
}
